//go:build linux

package operate

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/bucket/buckettest"
	"github.com/wick-cluster/wick/test/rig"
)

// A real bucket needs real processes.
func TestAClusterComesBackFromItsScheduledBackups(t *testing.T) {
	bucket := buckettest.Start(t)
	bucket.Setenv()
	const place = "s3://" + buckettest.Bucket + "/backups"
	c := rig.Up(t, rig.Options{BytesScale: 0.01, Catalog: rig.Titles(2, 4), Env: bucket.Env()})
	c.Unbundle(nil)
	c.Wick("warm", "t00001", "--wait")
	c.Wick("catalog", "withdraw", "t00002")
	statusHas := func(text string) {
		rig.Await(t, "the status says: "+text, func() bool { return strings.Contains(c.Wick("status"), text) })
	}
	c.Wick("config", "set", "archive", "s3://"+buckettest.Bucket+"/archive")
	rig.Await(t, "every node can evict", func() bool { return c.Metric("wick_archive_writable") == 3 })
	c.Wick("config", "set", "backup", "s3://no-such-bucket/backups")
	statusHas("The scheduled backup fails on n")
	require.Zero(t, c.Metric("wick_backup_timestamp_seconds"))
	c.Wick("config", "set", "backup", place)
	statusHas("Backup       0 minutes ago")
	require.NotContains(t, c.Wick("status"), "backup fails")
	require.Len(t, bucket.List("backups/"), 1)

	require.Contains(t, c.Operate("ledger", "backup", place+"/by-hand"), "2 titles, 4 segments")
	require.Contains(t, c.Refuses("ledger", "backup", place+"/by-hand"), "exists, and was kept")
	require.Contains(t, c.Operate("ledger", "restore", place+"/by-hand"), "4 segments were there already")

	bucket.Put("films/Harbour.mp4", []byte("a scan opens no video"))
	scanned, _ := rig.Run(t, rig.Binary(t), "catalog", "scan", "s3://"+buckettest.Bucket+"/films")
	require.Contains(t, scanned, "harbour,Harbour,s3://"+buckettest.Bucket+"/films/Harbour.mp4")

	rig.Kill(c.Nodes...)
	for _, n := range c.Nodes {
		n.Wipe()
		n.Start()
	}
	for _, n := range c.Nodes {
		rig.Await(t, n.ID+" answers", func() bool { return n.Get("/readyz").Err == nil })
	}
	c.Operate("recover", "--accept-loss")
	require.Contains(t, c.Operate("ledger", "restore", place), "Restored 2 titles and 4 segments")
	c.Operate("recover", "--serve")
	rig.Await(t, "the cluster serves", func() bool { return c.Nodes[0].Get(master).Status == http.StatusOK })
	require.Equal(t, http.StatusNotFound, c.Nodes[0].Get("/titles/t00002/master.m3u8").Status)
	c.Token = strings.TrimSpace(c.Operate("token", "show"))
	statusHas("Backup       0 minutes ago")
	require.Len(t, bucket.List("backups/wick-"), 2, "the schedule came back, and the lost ledger's backup stays")
	require.Contains(t, c.Operate("ledger", "restore", place), "2 backups come from ledgers that parted")
}
