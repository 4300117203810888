package renew

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// copier makes each part of one byte of its source: the first of the mebibyte that has its segment's index.
type copier struct {
	encode.Encoder
	encode.Task
	library *source.Library
	parts   int
}

func (c *copier) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	c.parts++
	output := make([]byte, 1)
	s, err := c.library.Open(context.Background(), p.Key.Title, p.Plan)
	if err == nil {
		defer s.Close()
		_, err = s.ReadAt(output, int64(p.Key.Index)<<20)
	}
	done(output, err)
	return c
}

func (*copier) SetPace(encode.Pace) {}

func (*copier) Cancel() {}

func (*copier) Join(_ *media.Plan, _ media.Key, parts [][]byte) ([]byte, error) {
	return bytes.Join(parts, nil), nil
}

// partlySaved has a title with no digest, and a segment of it for each of remembered. That says whether the
// node has run since it made the segment.
func partlySaved(t *testing.T, remembered ...bool) (*os.File, *Renewer, *copier) {
	file, err := os.Create(filepath.Join(t.TempDir(), "film.mp4"))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	require.NoError(t, file.Truncate(8<<20))
	library := source.NewLibrary(source.Config{})
	t.Cleanup(func() { library.Close() })
	r, encoder := savedFrom(t, library, file.Name(), remembered...)
	return file, r, encoder
}

func savedFrom(t *testing.T, library *source.Library, path string, remembered ...bool) (*Renewer, *copier) {
	imported, err := library.Examine(t.Context(), path)
	require.NoError(t, err)
	record, encoder := imported.Record(), &copier{library: library}
	record.Recipe, record.Digest = []byte{0}, nil
	title := titleOf("film", record)
	r := alone(t, New(), Config{Library: library, Encoder: encoder}, title)
	for index, watched := range remembered {
		key, by := media.Key{Title: "film", Index: uint32(index + 1)}, encode.Encoder(encoder)
		if watched {
			by = r.Watch(encoder)
		}
		body, err := encode.Segment(t.Context(), by, &title.Plan, key, encode.Pace{Width: 1})
		require.NoError(t, err)
		saved := ledger.Record{Digest: media.Sum(body), Size: 2, Holders: []member.ID{1, 2}}
		result, _ := r.commit(t.Context(), ledger.Command{Adopt: []ledger.Adoption{{Key: key, Record: saved}}})
		require.Equal(t, []ledger.Verdict{ledger.Accepted}, result.Adopted)
	}
	return r, encoder
}

// frozen is a file whose store shows no change.
type frozen struct {
	*os.File
	info os.FileInfo
}

func (f frozen) Stat() (os.FileInfo, error) { return f.info, nil }

func TestTheFirstDigestBlessesNoHiddenEditOfWhatWasRead(t *testing.T) {
	for name, c := range map[string]struct {
		at      int64 // of the edit
		changed bool
	}{"of a saved segment": {1 << 20, true}, "beside one": {1<<20 + 9, false}, "of bytes that nobody read": {2<<20 + 9, false}} {
		t.Run(name, func(t *testing.T) {
			file, err := os.Create(filepath.Join(t.TempDir(), "film.mp4"))
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, file.Truncate(8<<20))
			info, err := file.Stat()
			require.NoError(t, err)
			library := source.NewLibrary(source.Config{OpenFile: func(name string) (source.File, error) {
				file, err := os.Open(name)
				return frozen{file, info}, err
			}})
			defer library.Close()
			r, encoder := savedFrom(t, library, file.Name(), true)
			_, err = file.WriteAt([]byte{1}, c.at)
			require.NoError(t, err)

			renewal := r.renew(t.Context(), "film", rate.NewLimiter(rate.Inf, 1))
			title, err := r.title("film")
			require.NoError(t, err)
			_, err = encode.Segment(t.Context(), encoder, &title.Plan, media.Key{Title: "film", Index: 2}, encode.Pace{Width: 1})
			if !c.changed {
				require.NoError(t, errors.Join(renewal, err))
				require.NotNil(t, title.Plan.Source.Digest)
				return
			}
			require.ErrorIs(t, renewal, source.ErrChanged)
			require.Error(t, err, "no segment is made of the other cut")

			_, err = file.WriteAt([]byte{0}, c.at)
			require.NoError(t, err)
			require.NoError(t, os.Chtimes(file.Name(), time.Time{}, time.Unix(1, 0)))
			info, err = file.Stat()
			require.NoError(t, err)
			require.NoError(t, r.renew(t.Context(), "film", rate.NewLimiter(rate.Inf, 1)), "the file is put back")
		})
	}
}

func TestTouchedFileIsProvedByTheBlocksThatWereRead(t *testing.T) {
	file, r, encoder := partlySaved(t, false, true, true)
	each := encoder.parts / 3
	for touch := range int64(2) {
		encoder.parts = 0
		require.NoError(t, os.Chtimes(file.Name(), time.Time{}, time.Unix(touch+1, 0)))
		require.NoError(t, r.Prove(t.Context(), "film"))
		require.Equal(t, each, encoder.parts)
	}
	_, err := file.WriteAt([]byte{1}, 3<<20)
	require.NoError(t, err)
	require.ErrorIs(t, r.Prove(t.Context(), "film"), source.ErrChanged)
}

func TestTouchedFileIsProvedWithoutEncodesAfterARestart(t *testing.T) {
	file, r, encoder := partlySaved(t, false)
	encoder.parts = 0
	require.NoError(t, os.Chtimes(file.Name(), time.Time{}, time.Unix(1, 0)))
	require.NoError(t, r.Prove(t.Context(), "film"))
	known.Bug(t, func(t require.TestingT) { require.Zero(t, encoder.parts) })
}
