package archive

import (
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/ledger"
)

func TestAnErasureLeavesNoVersionOrSaysSo(t *testing.T) {
	server := buckettest.Start(t)
	require.NoError(t, server.Client.EnableVersioning(t.Context(), buckettest.Bucket))
	for name, store := range map[string]struct {
		fault     buckettest.Fault
		listsThem bool
	}{
		"amazon":    {buckettest.Healthy, true},
		"google":    {buckettest.Google, true},
		"secretive": {buckettest.Secretive, false},
		"suspended": {buckettest.Suspended, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, key := range []string{"film/a", "film/a", "film/b", "film/b", "film/c", "other/a"} {
				_, err := server.Client.PutObject(t.Context(), buckettest.Bucket, name+"/"+key, strings.NewReader("x"), 1, minio.PutObjectOptions{})
				require.NoError(t, err)
			}
			versionsOf := func(id string) (count int) {
				options := minio.ListObjectsOptions{Prefix: name + "/" + id + "/", Recursive: true, WithVersions: true}
				for found := range server.Client.ListObjectsIter(t.Context(), buckettest.Bucket, options) {
					require.NoError(t, found.Err)
					if !found.IsDeleteMarker {
						count++
					}
				}
				return count
			}
			front := server.Front(t, 0)
			front.Fail(store.fault)
			a := New(Config{Connect: front.Connect, Net: peertest.New(t, 1).Net(1)})

			left := a.Erase(t.Context(), ledger.Archive{Folder: "s3://" + buckettest.Bucket + "/" + name + "/"}, []Erasure{{ID: "film"}})
			if store.listsThem {
				require.Empty(t, left.Reason)
				require.Zero(t, versionsOf("film"))
			} else {
				require.Contains(t, left.Reason, "may keep old versions")
			}
			require.Empty(t, server.List(name+"/film/"))
			require.Equal(t, 1, versionsOf("other"))
		})
	}
}

func TestAGatewaysOwn404DoesNotCountAsAnErasure(t *testing.T) {
	front := buckettest.Start(t).Front(t, 0)
	front.Put("first", []byte("x")) // which can take a new server longer than a probe waits
	earlier := ledger.Archive{Folder: "s3://" + buckettest.Bucket + "/earlier/"}
	for _, folder := range []ledger.Archive{earlier, {Folder: "s3://another-bucket/earlier/"}} {
		a := New(Config{History: func() member.History { return 1 }, Connect: front.Connect, Net: peertest.New(t, 1).Net(1)})
		a.cfg.Location = func() string { return "s3://" + buckettest.Bucket + "/present" } // which New would want a disk for
		front.Fail(buckettest.Unrouted)
		require.NoError(t, a.Try(t.Context()))
		require.NotEmpty(t, a.Erase(t.Context(), folder, []Erasure{{ID: "film"}}).Reason, folder.Folder)
	}
}
