package source_test

import (
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/source"
)

func dated(day func() int64) interceptor {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Last-Modified", time.Unix(day()*86400, 0).UTC().Format(http.TimeFormat))
		return false
	}
}

func TestEditThatTheStoreHidesIsNeverRead(t *testing.T) {
	for _, tag := range []string{`"strong"`, `W/"weak"`} {
		server, l := newServer(t), newLibrary(t)
		server.putTagged(content, tag)
		record := examine(t, server.url)
		server.putTagged(edited(unsampled), tag)
		_, err := readAll(open(t, l, record))
		requireChanged(t, err)
		_, err = l.Recognize(t.Context(), &record, server.url, true)
		requireChanged(t, err)
	}
}

func TestAnotherPlaceIsNotVouchedForByItsTag(t *testing.T) {
	first, second := newServer(t), newServer(t)
	second.putTagged(edited(unsampled), first.tag)
	first.intercept(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Get("file") == "second" {
			second.ServeHTTP(w, r)
			return true
		}
		return false
	})
	digested, plain := examine(t, first.url+"?file=first"), unread(t, first.url+"?file=first")
	for _, location := range []string{second.url, first.url + "?file=second"} {
		_, err := newLibrary(t).Recognize(t.Context(), &digested, location, false)
		requireChanged(t, err)

		moved := recognize(t, newLibrary(t), plain, location, true)
		_, err = readAll(open(t, newLibrary(t), moved))
		require.ErrorIs(t, err, source.ErrUndigested)
		reread(t, moved, source.Adopted)
	}
}

func TestNewDateUnderTheSameTagIsAChange(t *testing.T) {
	server := newServer(t)
	var day atomic.Int64
	server.intercept(dated(day.Load))
	record := unread(t, server.url)
	day.Add(1)
	server.putTagged(edited(unsampled), server.tag)
	reread(t, record, source.Adopted)
}

func TestMirrorsAreRead(t *testing.T) {
	server := newServer(t)
	var turn atomic.Int64
	server.intercept(dated(func() int64 { return turn.Add(1) % 2 }))
	record := examine(t, server.url)
	requireContent(t, open(t, newLibrary(t), record))

	server.putTagged(content, "")
	server.intercept(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, turn.Add(1)%2))
		return false
	})
	record = examine(t, server.url)
	requireContent(t, open(t, newLibrary(t), record))
	server.putTagged(edited(unsampled), "")
	_, err := readAll(open(t, newLibrary(t), record))
	requireChanged(t, err)
}

func TestNodeWithACopyOfItsOwnReadsThatIfItIsTheSame(t *testing.T) {
	record, own := examine(t, newPath(t).name), newPath(t)
	l := libraryWith(t, source.Config{OpenFile: func(string) (source.File, error) { return os.Open(own.name) }})
	requireContent(t, open(t, l, record))
	own.put(edited(unsampled))
	_, err := readAll(open(t, l, record))
	requireChanged(t, err)
}

// counted is a file that counts the bytes that are read of it.
type counted struct {
	*os.File
	read *atomic.Int64
}

func (c counted) ReadAt(p []byte, at int64) (int, error) {
	c.read.Add(int64(len(p)))
	return c.File.ReadAt(p, at)
}

func TestBlockOfALargeFileIsProvedByItself(t *testing.T) {
	p, c := newPath(t), peertest.New(t, 2)
	require.NoError(t, os.Truncate(p.name, 520*mib)) // nine blocks to an extent
	var read atomic.Int64
	node := func(id member.ID, sums string) *source.Library {
		l := libraryWith(t, source.Config{
			Nodes: &rendezvous.Nodes{Net: c.Net(id), Up: func(member.ID) bool { return true }}, Sums: sums,
			OpenFile: func(name string) (source.File, error) {
				file, err := os.Open(name)
				return counted{file, &read}, err
			},
		})
		l.AwaitOwners()
		return l
	}
	keeper, reader := node(1, t.TempDir()), node(2, "")
	record := examine(t, p.name)
	_, err := open(t, keeper, record).ReadAt(make([]byte, 1), 300*mib)
	require.NoError(t, err)
	require.EqualValues(t, 10*mib, read.Load(), "no node has the sums, as after an upgrade, so it reads one stretch")

	require.NoError(t, os.Chtimes(p.name, time.Time{}, time.Unix(1e9, 0)))
	read.Store(0)
	_, err = open(t, reader, record).ReadAt(make([]byte, 1), 300*mib)
	require.NoError(t, err)
	require.EqualValues(t, mib, read.Load())
}

// No node has the file's sums, as after an upgrade. It was edited, and its store hides that.
func TestHiddenEditOfALargeFileIsNeverReadBeforeItsSumsAre(t *testing.T) {
	p := newPath(t)
	require.NoError(t, os.Truncate(p.name, 520*mib))
	record := examine(t, p.name)
	other := newPath(t)
	other.put(edited(unsampled))
	require.NoError(t, os.Truncate(other.name, 520*mib))
	s := open(t, libraryWith(t, source.Config{OpenFile: func(name string) (source.File, error) {
		file, err := os.Open(name)
		return disguised{file, other.name}, err
	}}), record)
	_, err := s.ReadAt(make([]byte, 1), unsampled)
	requireChanged(t, err)
}

// disguised is a file that gives another's bytes.
type disguised struct {
	*os.File
	other string
}

func (d disguised) ReadAt(p []byte, at int64) (int, error) {
	file, err := os.Open(d.other)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(p, at)
}
