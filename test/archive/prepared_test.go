//go:build linux

package archive_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

func TestAPreparedLadderOutlivesItsHoldersInTheArchive(t *testing.T) {
	bucket := newBucket(t, 0)
	c := rig.Up(t, rig.Options{
		Nodes: 5, BytesScale: rig.PackScale, Catalog: rig.Titles(2, 8), Flags: []string{"--archive", "s3://" + buckettest.Bucket + "/wick"}, Env: bucket.Env(),
	})
	archived := func() (count int) {
		for name := range bucket.List("wick/") {
			count += strings.Count(name, "p-h264")
		}
		return count
	}
	c.Wick("warm", "t00001", "t00002", "--prepared", "--wait")
	const ofOneTitle = 2 * media.Tiers
	rig.Await(t, "every segment is in the bucket", func() bool { return archived() == 2*ofOneTitle })
	c.Wick("catalog", "delete", "t00002", "--yes")
	rig.Await(t, "the bucket has none of the deleted title", func() bool { return archived() == ofOneTitle })

	key := media.Key{Title: "t00001", Rendition: media.R720.In(media.SlowH264)}
	digest, holders := c.Nodes[0].Record(key).SHA256, c.Nodes[0].Holders(key)
	left := c.Except(holders...)
	rig.Kill(holders...)
	n, _ := c.Coordinator(left...)
	rig.Await(t, "the holders are seen to be down", func() bool { return !slices.ContainsFunc(holders, func(h *rig.Node) bool { return n.Sees(h).Up }) })
	assert.Contains(t, string(n.Get("/titles/t00001/master.m3u8").Body), "/720p-h264/")
	rig.Await(t, "the segment is served", func() bool { return n.Segment(key).Digest.String() == digest })
}
