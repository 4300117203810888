package ledger

import (
	"flag"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

var largeRecords = flag.Int("ledger.records", 2_000_000, "records in the ledger of BenchmarkLargeLedger; at most 200 million, of 130 bytes of disk each")

// BenchmarkLargeLedger times what a large ledger makes slow: claims, a backup, and the copy that a new member takes.
// Run it with -benchtime 1x. The claims are a minute of the big night.
func BenchmarkLargeLedger(b *testing.B) {
	const titles, batch, claims = 5 * fleetTitles, 250, 3_000_000
	f := onDisk(b, vfs.Default, b.TempDir())
	f.raw(Command{Boots: boots(fleetNodes), Titles: catalogue(titles)}.Encode())
	// Every title gets its share, from its end, so that the claims below fall between the records and are new.
	for n := range titles {
		var some []Claim
		for i := range min(*largeRecords/titles, 4*250) {
			key := media.Key{Title: numbered(n), Rendition: media.Rendition(i % 4), Index: uint32(1349 - i/4)}
			some = append(some, claim(key, key.String(), member.ID(1+n%(fleetNodes-1)), fleetNodes))
		}
		f.raw(Command{Claims: some}.Encode())
	}

	a, entries := newAudience(5), make([][]byte, claims/batch)
	for i := range entries {
		entries[i] = a.batch(batch)
	}
	began, before, slowest := time.Now(), cpuTime(), time.Duration(0)
	for _, data := range entries {
		at := time.Now()
		f.raw(data)
		slowest = max(slowest, time.Since(at))
	}
	b.ReportMetric(claims/time.Since(began).Seconds(), "claims/s")
	b.ReportMetric(float64(cpuTime()-before)/claims, "cpu-ns/claim")
	b.ReportMetric(slowest.Seconds()*1000, "slowest-entry-ms")
	b.ReportMetric(float64(f.Records()), "records")

	began = time.Now()
	backup, err := f.Backup(Origin{}, func(_ media.TitleID, location string) (string, []byte) { return location, nil },
		func(_ string, value []byte) []byte { return value })
	require.NoError(b, err)
	size, err := io.Copy(io.Discard, backup)
	require.NoError(b, err)
	require.NoError(b, backup.Close())
	b.ReportMetric(time.Since(began).Seconds(), "backup-s")
	b.ReportMetric(float64(size)/1e9, "backup-GB")

	began = time.Now()
	joiner := onDisk(b, vfs.Default, b.TempDir())
	_, snapshot, err := f.Snapshot()
	require.NoError(b, err)
	_, err = joiner.Restore(snapshot)
	require.NoError(b, err)
	require.NoError(b, snapshot.Close())
	require.Equal(b, f.Records(), joiner.Records())
	b.ReportMetric(time.Since(began).Seconds(), "join-s")
}
