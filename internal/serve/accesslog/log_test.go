package accesslog

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newLog(t testing.TB, limit int64, free uint64) *Log {
	return New(Config{Dir: t.TempDir(), Node: "n1", Bytes: limit, Free: func() uint64 { return free }})
}

func warmRequest(viewer string, index int) *Entry {
	return &Entry{
		Time: time.Now(), Viewer: viewer, Address: "192.0.2.1", Method: "GET", Path: fmt.Sprintf("/titles/harbour~k3v7q2m4x6b5n7rt/720p/%d.m4s", index),
		Status: 200, Bytes: 1400000, Start: "warm", Wait: 0.4, Send: 1.3, Fetch: 0.2,
	}
}

func find(t testing.TB, l *Log, terms ...Term) Found {
	found, err := l.Search(t.Context(), Query{Terms: terms, Bytes: 10_000})
	require.NoError(t, err)
	return found
}

func sizeOnDisk(l *Log) (size int64) {
	for _, name := range []string{FileName, olderFileName} {
		if info, err := os.Stat(l.path(name)); err == nil {
			size += info.Size()
		}
	}
	return size
}

func TestEntriesAreWrittenSoonAndWhenTheNodeStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLog(t, DefaultBytes, 1<<40)
		ctx, stop := context.WithCancel(t.Context())
		go l.Run(ctx)
		written := func() string {
			synctest.Wait()
			text, err := os.ReadFile(l.path(FileName))
			require.NoError(t, err)
			return string(text)
		}
		l.Add(warmRequest("a", 0))
		time.Sleep(writeAfter)
		require.JSONEq(t, `{"v":1,"time":"2000-01-01T00:00:00Z","node":"n1","viewer":"a","address":"192.0.2.1","method":"GET",
			"path":"/titles/harbour~k3v7q2m4x6b5n7rt/720p/0.m4s","status":200,"bytes":1400000,"start":"warm","wait_ms":0.4,"send_ms":1.3,"fetch_ms":0.2}`, written())
		l.Add(warmRequest("a", 1))
		stop()
		require.Equal(t, 2, strings.Count(written(), "\n"))
	})
}

func TestTheLogKeepsWithinItsLimitAndTheDisksRoom(t *testing.T) {
	for _, l := range []*Log{newLog(t, 400_000, 1<<40), newLog(t, DefaultBytes, 20_000_000)} {
		for i := range 10_000 {
			l.Add(warmRequest("a", i))
			if i%10 == 0 {
				l.writeQueue()
				require.Less(t, sizeOnDisk(l), int64(410_000))
			}
		}
		found := find(t, l, OfViewer("a"))
		entries := found.Entries()
		require.Contains(t, entries[len(entries)-1].Path, "/9999.m4s")
		require.True(t, found.More)
		require.NotZero(t, found.Since)
	}
}

func TestADiskThatHangsOrFailsCostsOnlyEntries(t *testing.T) {
	l := newLog(t, DefaultBytes, 1<<40)
	require.NoError(t, l.files.Acquire(t.Context(), 1)) // as a write that does not return
	for i := range maxQueued + 7 {
		l.Add(warmRequest("a", i))
	}
	require.EqualValues(t, 7, l.Dropped())

	require.NoError(t, os.Remove(l.cfg.Dir))
	l.writeQueue()
	l.files.Release(1)
	require.EqualValues(t, maxQueued+7, l.Dropped())

	require.NoError(t, os.Mkdir(l.cfg.Dir, 0o700))
	l.Add(warmRequest("b", 0))
	require.Len(t, find(t, l, OfViewer("b")).Entries(), 1)
}

func TestATornLineCostsNoOther(t *testing.T) {
	l := newLog(t, DefaultBytes, 1<<40)
	require.NoError(t, os.WriteFile(l.path(FileName), append(make([]byte, 1<<20), `{"v":1,"viewer":"a","sta`...), 0o600))
	l.Add(warmRequest("a", 0))
	require.Len(t, find(t, l, OfViewer("a")).Entries(), 1)
}

func TestAClientsTextPassesForNoField(t *testing.T) {
	l := newLog(t, DefaultBytes, 1<<40)
	const session = "x\",\"viewer\":\"a\",\"late\":true}\n<é>"
	l.Add(&Entry{Session: session})
	require.Empty(t, find(t, l, OfViewer("a"), Late, OfSession("x")).Lines)
	require.Equal(t, session, find(t, l, OfSession(session)).Entries()[0].Session)
}

// BenchmarkLog counts all the work for one entry, down to the file.
func BenchmarkLog(b *testing.B) {
	l, e := newLog(b, 8<<20, 1<<40), warmRequest("3f9c01d27a44", 7)
	for i := 0; b.Loop(); i++ {
		l.Add(e)
		if i%100 == 0 {
			l.writeQueue()
		}
	}
}

func BenchmarkSearch(b *testing.B) {
	l := newLog(b, DefaultBytes, 1<<40)
	for i := range maxQueued {
		l.Add(warmRequest(fmt.Sprintf("%012x", i), i))
	}
	l.writeQueue()
	b.SetBytes(sizeOnDisk(l))
	for b.Loop() {
		find(b, l, OfViewer("000000000007"), OfSession("000000000007"))
	}
}
