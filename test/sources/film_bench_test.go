//go:build linux

package sources_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/test/rig"
)

// BenchmarkFilmPlays times one film from the start of its import to its first segment at 1080p, on three nodes
// of 8 slots. Give it the film as -source, and run it with -benchtime 1x.
func BenchmarkFilmPlays(b *testing.B) {
	info, err := os.Stat(*benchSource)
	require.NoError(b, err, "give a film as -source")
	server, store := newBucket(b, 0, nil)
	for range 5 { // it turns writes away while it adds volumes
		_, err = server.Client.FPutObject(b.Context(), buckettest.Bucket, "film.mp4", *benchSource, minio.PutObjectOptions{NumThreads: 1})
		if err == nil {
			break
		}
	}
	require.NoError(b, err)
	for name, location := range map[string]string{"path": *benchSource, "bucket": "s3://" + buckettest.Bucket + "/film.mp4"} {
		b.Run(name, func(b *testing.B) {
			c := rig.Up(b, rig.Options{Slots: 8, Env: through(store)})
			sentBefore := store.Sent.Load()
			for i := 0; b.Loop(); i++ {
				id := fmt.Sprint("film", i)
				said, err := c.Try("catalog", "import", catalogue(c, map[string]string{id: location}))
				require.NoError(b, err, said)
				c.Nodes[1].Get("/titles/" + id + "/1080p/0.m4s").Whole(b)
			}
			b.ReportMetric(float64(store.Sent.Load()-sentBefore)/float64(info.Size()), "downloads")
		})
	}
}
