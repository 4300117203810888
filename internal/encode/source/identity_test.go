package source_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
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

func spent(t *testing.T) *source.Library {
	l := newLibrary(t)
	l.SpendAllowance()
	return l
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

// renewer counts touches, and gives one verdict on every proof.
type renewer struct {
	touches atomic.Int64
	broken  atomic.Bool
	err     error
}

func (r *renewer) Broken(media.TitleID) bool { return r.broken.Load() }

func (r *renewer) Touched(media.TitleID) { r.touches.Add(1) }

func (r *renewer) Prove(context.Context, media.TitleID) error { return r.err }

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
		p := newPlace(t)
		record := examine(t, p.location())
		var r renewer
		l := libraryWith(t, source.Config{Renewer: &r})
		_, err := open(t, l, record).ReadAt(make([]byte, 1), 0)
		require.NoError(t, err)
		require.Zero(t, r.touches.Load())

		p.put(content)
		requireContent(t, open(t, l, record))
		require.Positive(t, r.touches.Swap(0))

		renewed, err := l.Renew(t.Context(), &record, unpaced)
		require.NoError(t, err)
		requireContent(t, open(t, l, renewed))
		require.Zero(t, r.touches.Load())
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
		_, err = l.Renew(t.Context(), &record, unpaced)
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
		for _, data := range [][]byte{nil, content[:mib], append(bytes.Clone(content), 0)} {
			p.put(data)
			_, err := open(t, newLibrary(t), record).ReadAt(make([]byte, 1), 3*mib)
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
		requireContent(t, open(t, newLibrary(t), moved))
	}
}

func TestSourceWithoutADigest(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p := newPlace(t)
		record := undigested(t, p.location())
		requireContent(t, open(t, newLibrary(t), record))
		renewed, err := newLibrary(t).Renew(t.Context(), &record, unpaced)
		require.NoError(t, err)
		require.Equal(t, examine(t, p.location()), renewed)

		// A touch and an edit look alike.
		for _, data := range [][]byte{content, edited(unsampled)} {
			p.put(data)
			moved := recognize(t, newLibrary(t), record, p.location(), true)
			_, err := readAll(open(t, newLibrary(t), moved))
			require.ErrorIs(t, err, encode.ErrSourceUnavailable)
			_, err = newLibrary(t).Renew(t.Context(), &moved, unpaced)
			require.ErrorIs(t, err, source.ErrUnproven)
		}

		p.put(edited(0))
		_, err = open(t, newLibrary(t), record).ReadAt(make([]byte, 1), 3*mib)
		requireChanged(t, err)
	})
}

func TestTouchedSourceWithoutADigestIsReadOnlyUnderItsNewRecord(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		p := newPlace(t)
		record := undigested(t, p.location())
		p.put(content)
		proved, err := newLibrary(t).Restamp(t.Context(), &record)
		require.NoError(t, err)
		judged := func(r *renewer) *source.Source { return open(t, libraryWith(t, source.Config{Renewer: r}), record) }
		_, err = readAll(judged(&renewer{}))
		require.ErrorIs(t, err, encode.ErrSourceUnavailable)
		_, err = readAll(judged(&renewer{err: encode.Fault("%w", source.ErrChanged)}))
		requireChanged(t, err)
		requireContent(t, open(t, newLibrary(t), proved))

		digested, err := newLibrary(t).Renew(t.Context(), &proved, unpaced)
		require.NoError(t, err)
		require.Equal(t, proved.Fingerprint, digested.Fingerprint)
		recognize(t, newLibrary(t), digested, p.location(), false)
		found, err := newLibrary(t).Recognize(t.Context(), &digested, p.location(), true)
		require.NoError(t, err)
		require.True(t, found.Unknown, "nothing shows that it is the file that was imported")

		p.put(edited(unsampled))
		_, err = readAll(open(t, newLibrary(t), proved))
		require.ErrorIs(t, err, source.ErrUnproven, "the proof was of an earlier version")
	})
}

func TestEditThatKeepsTheTimeIsSeenWithoutADigest(t *testing.T) {
	for name, imported := range map[string]func(string) media.Source{
		"imported now": func(path string) media.Source { return unread(t, path) },
		"imported by an earlier release, and marked since": func(path string) media.Source {
			record := undigested(t, path)
			marked, err := newLibrary(t).Restamp(t.Context(), &record)
			require.NoError(t, err)
			require.Equal(t, record.Fingerprint, marked.Fingerprint)
			return marked
		},
	} {
		p, l := newPath(t), newLibrary(t)
		record := imported(p.name)
		requireContent(t, open(t, l, record))
		require.Equal(t, record, recognize(t, l, record, p.name, false), name)

		p.patch(edited(unsampled))
		for _, reader := range []*source.Library{l, newLibrary(t)} {
			_, err := readAll(open(t, reader, record))
			require.ErrorIs(t, err, source.ErrUnproven, name)
		}
		_, err := l.Renew(t.Context(), &record, unpaced)
		require.ErrorIs(t, err, source.ErrUnproven, name)
		require.Equal(t, record, recognize(t, l, record, p.name, true), name)
		now, err := l.Restamp(t.Context(), &record)
		require.NoError(t, err)
		require.NotEqual(t, record.Fingerprint, now.Fingerprint, "work under the old record must end")
	}
}

func TestEditDuringTheDigestGivesNone(t *testing.T) {
	p := newPath(t)
	record := unread(t, p.name)
	patch := sync.OnceFunc(func() { p.patch(edited(unsampled)) })
	_, err := newLibrary(t).Renew(t.Context(), &record, func(context.Context) error { patch(); return nil })
	require.ErrorIs(t, err, encode.ErrSourceUnavailable)
}

func TestFileThatIsNotReadThroughIsNotTakenForTheSame(t *testing.T) {
	eachPlace(t, func(t *testing.T, newPlace func(testing.TB) place) {
		first := newPlace(t)
		record := examine(t, first.location())
		for _, p := range []place{first, newPlace(t)} {
			p.put(edited(unsampled))
			kept := recognize(t, spent(t), record, p.location(), true)
			require.Equal(t, []any{record.Digest, uint64(0)}, []any{kept.Digest, kept.Mark})
			_, err := spent(t).Recognize(t.Context(), &kept, p.location(), true)
			requireChanged(t, err)

			p.put(content)
			found, err := spent(t).Recognize(t.Context(), &kept, p.location(), true)
			require.NoError(t, err)
			require.Equal(t, source.Recognition{Record: examine(t, p.location())}, found)
		}
	})
}

func TestSourceWhoseServerDoesNotSayIsAlwaysDigested(t *testing.T) {
	server := newServer(t)
	server.putTagged(content, "")
	s, err := spent(t).Examine(t.Context(), server.url)
	require.NoError(t, err)
	require.Equal(t, examine(t, newPath(t).name).Digest, s.Record().Digest)
	_, err = newLibrary(t).Stamp(t.Context(), server.url)
	require.Error(t, err, "or its probe would be remembered")
}

func TestChangedFileIsReadThroughOnce(t *testing.T) {
	server, l := newServer(t), newLibrary(t)
	record := examine(t, server.url)
	server.put(edited(unsampled))
	for range 5 {
		_, err := l.Renew(t.Context(), &record, unpaced)
		requireChanged(t, err)
	}
	require.Less(t, server.sent.Load(), int64(3*len(content)))
}
