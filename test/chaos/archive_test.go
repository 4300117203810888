//go:build linux

package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/test/rig"
)

// TestAnArchiveInStorms has the bucket ail during each storm, while a title that was just saved is being uploaded. That
// title is then deleted. The deletion must end soon, and no write that the bucket has held back may undo it.
func TestAnArchiveInStorms(t *testing.T) {
	var b *bucket
	eachSeed(t, func(x *trial) {
		x.fragile = pick(x, x.Nodes...)
		for range *rounds / 2 {
			id := string(x.NewTitle().Title)
			b.ail(pick(x, holdingWrites, holdingWrites, refusing, hanging))
			for index := range uint32(4) {
				x.Nodes[0].Segment(media.Key{Title: media.TitleID(id), Index: index}).Whole(x.t)
			}
			x.storm(x.operator.draw())
			x.Coordinator()
			b.ail(sound)

			x.Wick("catalog", "delete", id, "--yes")
			rig.Await(x.t, "the last copy of "+id+" is gone", func() bool {
				left, err := x.Nodes[0].API.Deletions(x.t.Context())
				return err == nil && left.Revisions == 0 && !left.Archive
			})
			b.deliver()
			require.Less(x.t, b.largestOf(id), len("WEBVTT"), "the bucket has more of %s than placeholders", id)
		}
		x.checkCalm()
		for key := range x.saved {
			rig.Await(x.t, key.String()+" is in the bucket", func() bool { return b.largestOf(string(key.Title)) >= x.Nodes[0].Record(key).Size })
		}
		x.audience.JudgeAnswers("--has-archive")
	}, func(x *trial, o *rig.Options) {
		b = &bucket{objects: map[string][]byte{}}
		for name, value := range map[string]string{
			"AWS_ENDPOINT_URL_S3": rig.Serve(x.t, b).URL, "AWS_REGION": "us-east-1",
			"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_SESSION_TOKEN": "",
		} {
			x.t.Setenv(name, value)
		}
		o.Catalog, o.BytesScale, o.Prewarm = rig.Titles(10, 40), rig.PackScale, false
		o.Flags = append(o.Flags, "--archive", "s3://segments/wick")
	})
}
