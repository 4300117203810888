package renew

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// copier makes each part of one byte of its source: the first of the mebibyte that has its segment's index.
type copier struct {
	encode.Encoder
	encode.Task
	library *source.Library
	parts   int
	urgent  int // of those
}

func (c *copier) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	c.parts++
	output := make([]byte, 1)
	s, err := c.library.Open(context.Background(), p.Key.Title, p.Plan)
	if err == nil {
		defer s.Close()
		s.Remake(p.Key)
		_, err = s.ReadAt(output, int64(p.Key.Index)<<20)
	}
	done(output, err)
	return c
}

func (c *copier) SetPace(pace encode.Pace) {
	if !pace.Priority.Background() {
		c.urgent++
	}
}

func (*copier) Cancel() {}

func (*copier) Join(_ *media.Plan, _ media.Key, parts [][]byte) ([]byte, error) {
	return bytes.Join(parts, nil), nil
}

// undigested is a title of 40 segments as release 0.4 left it, on a store that shows no change unless it is told to.
type undigested struct {
	*Renewer
	t       *testing.T
	file    *os.File
	info    os.FileInfo
	encoder *copier
}

// frozen is a file whose store shows no change.
type frozen struct {
	*os.File
	info os.FileInfo
}

func (f frozen) Stat() (os.FileInfo, error) { return f.info, nil }

func newUndigested(t *testing.T, saved int) *undigested {
	file, err := os.Create(filepath.Join(t.TempDir(), "film.mp4"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	require.NoError(t, file.Truncate(48<<20))
	u := &undigested{Renewer: New(), t: t, file: file}
	u.touch()
	library := source.NewLibrary(source.Config{Digester: u.Renewer, Sums: t.TempDir(), OpenFile: func(name string) (source.File, error) {
		file, err := os.Open(name)
		return frozen{file, u.info}, err
	}})
	t.Cleanup(func() { library.Close() })
	imported, err := library.Examine(t.Context(), file.Name())
	require.NoError(t, err)
	record := imported.Record()
	record.Recipe, u.encoder = []byte{0}, &copier{library: library}
	whole := titleOf("film", record)
	record.Digest = nil
	alone(t, u.Renewer, Config{Library: library, Encoder: u.encoder}, titleOf("film", record))
	for index := range uint32(saved) {
		key := media.Key{Title: "film", Index: index + 1}
		body, err := encode.Segment(t.Context(), u.encoder, &whole.Plan, key, encode.Pace{Width: 1})
		require.NoError(t, err)
		saved := ledger.Record{Digest: media.Sum(body), Size: 2, Holders: []member.ID{1, 2}}
		result, _ := u.commit(t.Context(), ledger.Command{Adopt: []ledger.Adoption{{Key: key, Record: saved}}})
		require.Equal(t, []ledger.Verdict{ledger.Accepted}, result.Adopted)
	}
	u.encoder.parts, u.encoder.urgent = 0, 0
	return u
}

// touch lets the store show a new version.
func (u *undigested) touch() {
	modified := time.Unix(1, 0)
	if u.info != nil {
		modified = u.info.ModTime().Add(time.Second)
	}
	require.NoError(u.t, os.Chtimes(u.file.Name(), time.Time{}, modified))
	var err error
	u.info, err = u.file.Stat()
	require.NoError(u.t, err)
}

// write changes the byte of which segment 2 is made.
func (u *undigested) write(value byte) {
	_, err := u.file.WriteAt([]byte{value}, 2<<20)
	require.NoError(u.t, err)
}

// play makes an unsaved segment, as for a viewer.
func (u *undigested) play() error {
	title, err := u.title("film")
	require.NoError(u.t, err)
	_, err = encode.Segment(u.t.Context(), u.encoder, &title.Plan, media.Key{Title: "film", Index: 39}, encode.Pace{Width: 1})
	return err
}

func (u *undigested) hasDigest() bool {
	title, err := u.title("film")
	require.NoError(u.t, err)
	return !title.Plan.Undigested()
}

func TestTheFirstDigestBlessesNoHiddenEditOfASavedSegment(t *testing.T) {
	u := newUndigested(t, 3)
	u.write(1)
	require.ErrorIs(t, u.play(), encode.ErrSource)
	require.ErrorContains(t, u.play(), "other bytes for film/360p/2")
	require.False(t, u.hasDigest())

	u.encoder.parts = 0
	require.Error(t, u.play())
	require.Equal(t, 1, u.encoder.parts, "the same version is not read and compared again")

	u.write(0)
	u.touch()
	require.NoError(t, u.play(), "the file is put back")
	require.True(t, u.hasDigest())
}

func TestALostSegmentWaitsForNoDigestAndIsHeldToItsHash(t *testing.T) {
	u := newUndigested(t, 3)
	remake := func() error {
		title, err := u.title("film")
		require.NoError(t, err)
		_, err = encode.Segment(t.Context(), u.Watch(u.encoder), &title.Plan, media.Key{Title: "film", Index: 2}, encode.Pace{Width: 1})
		return err
	}
	require.NoError(t, remake())
	require.Equal(t, 2, u.encoder.parts, "only its own parts are made")
	u.write(1)
	require.ErrorIs(t, remake(), source.ErrChanged)
	require.False(t, u.hasDigest())
}

func TestANewSegmentOfAnUndigestedTitleWaitsForNoOther(t *testing.T) {
	const partsEach = 2
	u := newUndigested(t, 3)
	require.NoError(t, u.play())
	known.Excess(t, u.encoder.parts/partsEach, 1, 3+1)
}

func TestAViewerOfATouchedFileWaitsOnceAndStallsNoOther(t *testing.T) {
	const partsEach = 2
	u := newUndigested(t, 36)
	u.touch()
	require.NoError(t, u.play())
	require.Equal(t, (36+1)*partsEach, u.encoder.parts)
	require.Equal(t, partsEach, u.encoder.urgent, "only the viewer's own segment")
	require.True(t, u.hasDigest())

	u.encoder.parts = 0
	u.touch()
	require.NoError(t, u.play())
	require.Equal(t, partsEach, u.encoder.parts, "with a digest, a touch costs nothing")
}

func TestAnEditOfOneSavedSegmentBreaksTheTitleUntilItIsUndone(t *testing.T) {
	u := newUndigested(t, 36)
	u.write(1)
	u.touch()
	u.do(t.Context(), newBacklog(), chore{id: "film"})
	u.markBroken(t.Context(), <-u.faults)
	faults := Broken(u.cfg.Ledger)
	require.Len(t, faults, 1)
	require.ErrorIs(t, u.play(), encode.ErrSource)
	u.check(t.Context(), faults[0])
	require.Len(t, Broken(u.cfg.Ledger), 1)

	u.write(0)
	u.touch()
	u.check(t.Context(), faults[0])
	require.Empty(t, Broken(u.cfg.Ledger))
	require.NoError(t, u.play())
}

func TestAHiddenEditOfAnySavedSegmentLetsNoNewOneBeMade(t *testing.T) {
	const saved = 36
	for _, edited := range []int64{1, 2, 3, 20, 35, saved} {
		u := newUndigested(t, saved)
		_, err := u.file.WriteAt([]byte{1}, edited<<20)
		require.NoError(t, err)
		err = u.play()
		require.ErrorIs(t, err, encode.ErrSource)
		require.ErrorContains(t, err, fmt.Sprintf("other bytes for film/360p/%d", edited))
		require.False(t, u.hasDigest())
	}
}

func TestADigestThatAnEarlierReleaseTookFromASampleIsCheckedWhole(t *testing.T) {
	for _, content := range []byte{0, 1} {
		u := newUndigested(t, 36)
		u.write(content)
		title, err := u.title("film")
		require.NoError(t, err)
		sampled, err := u.cfg.Library.Reread(t.Context(), title.Plan.Source)
		require.NoError(t, err)
		require.NoError(t, u.record(t.Context(), "film", title.Plan.Source, sampled))
		_, err = u.commit(t.Context(), ledger.Command{Settings: []ledger.Setting{{Name: sampledPrefix + "film", Value: []byte{1}}}})
		require.NoError(t, err)

		require.NoError(t, u.retractSampled(t.Context()))
		require.False(t, u.hasDigest())
		require.Empty(t, u.cfg.Ledger.Settings(sampledPrefix))
		isEdited := content != 0
		require.Equal(t, isEdited, errors.Is(u.play(), encode.ErrSource))
		require.Equal(t, !isEdited, u.hasDigest())
	}
}

func TestSumsGoWithTheirLastTitle(t *testing.T) {
	library, titles := source.NewLibrary(source.Config{Sums: t.TempDir()}), &shelf{titles: map[media.TitleID]*media.Title{}}
	defer library.Close()
	examine := func(content string) media.Source {
		path := filepath.Join(t.TempDir(), "film.mp4")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		s, err := library.Examine(t.Context(), path)
		require.NoError(t, err)
		return s.Record()
	}
	p := pruner{}
	requireKept := func(sources ...media.Source) {
		t.Helper()
		require.NoError(t, p.sweep(library, titles))
		kept := library.KeptSums()
		require.Len(t, kept, len(sources))
		for _, s := range sources {
			require.Contains(t, kept, source.SumsName(&s))
		}
	}
	shared, single, pending := examine("shared"), examine("single"), examine("pending")
	titles.put("a", 1, shared)
	titles.put("b", 1, shared)
	titles.put("c", 1, single)
	requireKept(shared, single, pending)
	delete(titles.titles, "b")
	delete(titles.titles, "c")
	requireKept(shared, pending)
	p = pruner{started: time.Now().Add(time.Second)}
	requireKept(shared)
}
