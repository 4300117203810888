package source_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// undigested is a source as the first release imported it.
func undigested(t *testing.T, location string) media.Source {
	record := examine(t, location)
	record.Digest, record.Mark = nil, 0
	return record
}

// unread is a source as releases up to 0.4 left it until they had read it in the background.
func unread(t *testing.T, location string) media.Source {
	record := examine(t, location)
	record.Digest = nil
	return record
}

// recognize requires that a file is not found to differ from a title's.
func recognize(t *testing.T, l *source.Library, record media.Source, location string, unknown bool) media.Source {
	t.Helper()
	found, err := l.Recognize(t.Context(), &record, location, false)
	require.NoError(t, err)
	require.Equal(t, unknown, found.Unknown, "whether it is unknown")
	return found.Record
}

func requireChanged(t *testing.T, err error) {
	t.Helper()
	require.ErrorIs(t, err, source.ErrChanged)
	require.ErrorIs(t, err, encode.ErrSource)
}

// digester gives one answer for every title.
type digester struct {
	record media.Source
	err    error
}

func (d digester) Digest(context.Context, media.TitleID) (media.Source, error) {
	return d.record, d.err
}

func (digester) Recorded(media.Key) bool { return false }

func reread(t *testing.T, record media.Source, want source.State) media.Source {
	t.Helper()
	l := newLibrary(t)
	now, err := l.Reread(t.Context(), &record)
	require.NoError(t, err)
	state, err := l.StateOf(&now)
	require.NoError(t, err)
	require.Equal(t, want, state)
	return now
}

func TestStoredFormsStay(t *testing.T) {
	p := newPath(t)
	p.put(bytes.Repeat([]byte("0123456789"), 500_000))
	require.NoError(t, os.Chtimes(p.name, time.Time{}, time.Unix(1e9, 5)))
	record := examine(t, p.name)
	require.Equal(t, "5000000 bytes, modified 2001-09-09T01:46:40.000000005Z, sample e4a900a832acc8a2", record.Fingerprint)
	require.Equal(t, "5f255039a6f89bf1f9f3e35397c92eb9", hex.EncodeToString(record.Digest[1:]))
}

func TestTouchedSourceIsStillRead(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p, l := newPlace(t), newLibrary(t)
		record := examine(t, p.location())
		requireContent(t, open(t, l, record))
		p.put(content)
		requireContent(t, open(t, l, record))
		requireContent(t, open(t, newLibrary(t), record))
		require.Equal(t, examine(t, p.location()), reread(t, record, source.Digested))
	})
}

func TestEditAwayFromTheSamplesIsNeverRead(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p, l := newPlace(t), newLibrary(t)
		record := examine(t, p.location())
		p.put(edited(unsampled))

		s := open(t, l, record)
		rest := make([]byte, mib)
		_, err := s.ReadAt(rest, 5*mib)
		require.NoError(t, err, "the other stretches are as they were")
		require.True(t, bytes.Equal(content[5*mib:6*mib], rest))
		_, err = s.ReadAt(rest, unsampled)
		requireChanged(t, err)
		requireChanged(t, s.Err())
		_, err = l.Recognize(t.Context(), &record, p.location(), false)
		requireChanged(t, err)
		_, err = l.Reread(t.Context(), &record)
		requireChanged(t, err)

		p.put(content)
		requireContent(t, open(t, l, record))
	})
}

func TestEditThatKeepsTheTimeIsNeverRead(t *testing.T) {
	p := newPath(t)
	record := examine(t, p.name)
	p.patch(edited(unsampled))
	_, err := readAll(open(t, newLibrary(t), record))
	requireChanged(t, err)
}

func TestEditAfterItsStretchWasProvedIsNeverRead(t *testing.T) {
	p, l := newPath(t), newLibrary(t)
	record := examine(t, p.name)
	p.put(content)
	requireContent(t, open(t, l, record))
	p.put(edited(unsampled))
	_, err := readAll(open(t, l, record))
	requireChanged(t, err)
}

func TestEditIsSeenOnAServerThatDoesNotSay(t *testing.T) {
	t.Parallel()
	for name, date := range map[string]func(http.Header){
		"no date or tag": func(http.Header) {},
		"an edit within the second of the last": func(h http.Header) {
			h.Set("Date", "Mon, 04 Jan 2027 10:00:00 GMT")
			h.Set("Last-Modified", h.Get("Date"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			server := newServer(t)
			server.putTagged(content, "")
			server.intercept(func(w http.ResponseWriter, _ *http.Request) bool { date(w.Header()); return false })
			record := examine(t, server.url)
			requireContent(t, open(t, newLibrary(t), record))
			server.putTagged(edited(unsampled), "")
			_, err := readAll(open(t, newLibrary(t), record))
			requireChanged(t, err)
		})
	}
}

func TestOtherSizeIsNeverRead(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p := newPlace(t)
		record := examine(t, p.location())
		for _, data := range [][]byte{content[:mib/8], content[:mib], append(bytes.Clone(content), 0)} {
			p.put(data)
			_, err := open(t, newLibrary(t), record).ReadAt(make([]byte, 1), 3*mib)
			requireChanged(t, err)
		}
		p.put(nil) // which from a server may be a notice
		_, err := open(t, newLibrary(t), record).ReadAt(make([]byte, 1), 3*mib)
		require.ErrorContains(t, err, fmt.Sprint(len(content)))
		if _, isFile := p.(path); isFile {
			requireChanged(t, err)
		}
	})
}

func TestMovedSourceIsRecognized(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		l, first := newLibrary(t), newPlace(t)
		record := examine(t, first.location())
		record.Recipe = []byte("recipe")
		same := recognize(t, l, record, first.location(), false)
		require.Equal(t, record, same)

		for _, newOther := range places {
			other := newOther(t)
			moved := recognize(t, l, record, other.location(), false)
			require.Equal(t, other.location(), moved.Location)
			require.Equal(t, record.Recipe, moved.Recipe)
			requireContent(t, open(t, l, moved))

			for _, at := range []int{0, unsampled} {
				other.put(edited(at))
				_, err := l.Recognize(t.Context(), &record, other.location(), false)
				requireChanged(t, err)
			}
		}
	})
}

func TestFreshSignatureCostsNoReadingThrough(t *testing.T) {
	server := newServer(t)
	for _, record := range []media.Source{examine(t, server.url+"?sig=old"), undigested(t, server.url+"?sig=old")} {
		server.sent.Store(0)
		moved := recognize(t, newLibrary(t), record, server.url+"?sig=new", false)
		require.Less(t, server.sent.Load(), int64(mib))
		require.Equal(t, server.url+"?sig=new", moved.Location)
		requireContent(t, open(t, newLibrary(t), reread(t, moved, source.Digested)))
	}
}

func TestHiddenEditOfAFileWithNoDigestIsNeverRead(t *testing.T) {
	p, server := newPath(t), newServer(t)
	early, served := undigested(t, p.name), unread(t, server.url)
	p.patch(edited(unsampled))
	server.putTagged(edited(unsampled), server.tag)
	for _, record := range []media.Source{early, served} {
		_, err := open(t, newLibrary(t), record).ReadAt(make([]byte, 1), 0)
		require.ErrorIs(t, err, source.ErrUndigested)
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
	}
}

func TestSourceWithoutADigestIsReadUnderTheOneThatItIsGiven(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p := newPlace(t)
		record := undigested(t, p.location())
		digested := reread(t, record, source.Digested)
		require.Equal(t, examine(t, p.location()), digested)
		given := func(d digester) *source.Source { return open(t, libraryWith(t, source.Config{Digester: d}), record) }
		requireContent(t, given(digester{record: digested}))
		_, err := readAll(given(digester{err: context.DeadlineExceeded}))
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
		_, err = readAll(given(digester{err: encode.Fault("%w", source.ErrChanged)}))
		requireChanged(t, err)

		p.put(edited(unsampled))
		_, err = readAll(given(digester{record: digested}))
		requireChanged(t, err)
		p.put(edited(0))
		_, err = newLibrary(t).Reread(t.Context(), &record)
		requireChanged(t, err)
	})
}

func TestFileThatWasTouchedBeforeItsDigestIsNeverTakenForTheImportedOne(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p := newPlace(t)
		for _, record := range []media.Source{undigested(t, p.location()), unread(t, p.location())} {
			p.put(content)
			require.Equal(t, record, recognize(t, newLibrary(t), record, p.location(), true))
			adopted := reread(t, record, source.Adopted)
			requireContent(t, open(t, newLibrary(t), adopted))
			p.put(content)
			adopted = recognize(t, newLibrary(t), adopted, p.location(), false)
			found, err := newLibrary(t).Recognize(t.Context(), &adopted, p.location(), true)
			require.NoError(t, err)
			require.True(t, found.Unknown, "so --replace makes a new revision")
		}
	})
}

func TestEditThatKeepsTheTimeIsSeenWithoutADigest(t *testing.T) {
	p := newPath(t)
	record := unread(t, p.name)
	require.Equal(t, record, recognize(t, newLibrary(t), record, p.name, false))
	p.patch(edited(unsampled))
	require.Equal(t, record, recognize(t, newLibrary(t), record, p.name, true))
	reread(t, record, source.Adopted)
}

func TestEditDuringAnImportGivesNoDigest(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p := newPlace(t)
		s, err := newLibrary(t).Begin(t.Context(), p.location())
		require.NoError(t, err)
		defer s.Close()
		_, err = s.ReadAt(make([]byte, 1), unsampled)
		require.NoError(t, err)
		p.put(edited(unsampled))
		require.ErrorIs(t, s.Finish(), encode.ErrSourceUnavailable)
		require.Empty(t, s.Record().Digest)
	})
}

// patching is a file that is edited when a large range of it is first read.
type patching struct {
	*os.File
	patch func()
}

func (p patching) ReadAt(data []byte, at int64) (int, error) {
	if len(data) > mib {
		defer p.patch()
	}
	return p.File.ReadAt(data, at)
}

func TestEditDuringALateDigestGivesNone(t *testing.T) {
	p := newPath(t)
	record := unread(t, p.name)
	patch := sync.OnceFunc(func() { p.patch(edited(unsampled)) })
	defer patch() // waits for the edit, which a parallel read can notice before it has ended
	l := libraryWith(t, source.Config{OpenFile: func(name string) (source.File, error) {
		file, err := os.Open(name)
		return patching{file, patch}, err
	}})
	_, err := l.Reread(t.Context(), &record)
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
}

func TestSourceWhoseServerDoesNotSayIsDigested(t *testing.T) {
	server := newServer(t)
	server.putTagged(content, "")
	require.Equal(t, examine(t, newPath(t).name).Digest, examine(t, server.url).Digest)
	_, err := newLibrary(t).Stamp(t.Context(), server.url)
	require.Error(t, err, "or its probe would be remembered")
}

func TestAnImportDownloadsAFileOnceInLargeRanges(t *testing.T) {
	server, large := newServer(t), noise(150*mib+1)
	server.put(large)
	var requests, open, most atomic.Int64
	server.intercept(func(http.ResponseWriter, *http.Request) bool {
		requests.Add(1)
		most.Store(max(most.Load(), open.Add(1)))
		defer open.Add(-1)
		time.Sleep(20 * time.Millisecond)
		return false
	})
	l := newLibrary(t)
	s, err := l.Begin(t.Context(), server.url)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, io.NewSectionReader(s, 0, 100*mib))
	require.NoError(t, err)
	require.GreaterOrEqual(t, l.Progress()[server.url].Read, int64(100*mib))
	require.NoError(t, s.Finish())
	require.Equal(t, source.Progress{Read: s.Size(), Size: s.Size()}, l.Progress()[server.url])
	require.Less(t, server.sent.Load(), s.Size()+mib)
	require.Less(t, requests.Load(), int64(45))
	require.Greater(t, most.Load(), int64(3))

	server.sent.Store(0)
	_, err = s.ReadAt(make([]byte, 1), 20*mib)
	require.NoError(t, err)
	require.LessOrEqual(t, server.sent.Load(), int64(4*mib), "a later look at one place reads one range")

	p := newPath(t)
	p.put(large)
	require.Equal(t, examine(t, p.name).Digest, s.Record().Digest)
	s.Close()
	require.Eventually(t, func() bool { return len(l.Progress()) == 0 }, 10*time.Second, time.Millisecond)
}

// The scan's first range has left memory by the time that a sample is encoded from it.
func TestAnImportSeesOneVersionOfAFileWhoseStoreHidesAnEdit(t *testing.T) {
	server, large := newServer(t), noise(150*mib)
	server.put(large)
	s, err := newLibrary(t).Begin(t.Context(), server.url)
	require.NoError(t, err)
	defer s.Close()
	_, err = io.Copy(io.Discard, io.NewSectionReader(s, 0, s.Size()))
	require.NoError(t, err)
	large = bytes.Clone(large)
	large[unsampled]++
	server.putTagged(large, server.tag)
	_, err = s.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
}
