package prune

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// shelf is a ledger with one film, whose first segment of each track is saved.
type shelf struct {
	*ledger.Ledger
	t    *testing.T
	film *media.Title
}

func newShelf(t *testing.T, sidecars ...string) shelf {
	s := shelf{ledger.OpenMemory(), t, &media.Title{ID: "film", Plan: media.StandInPlan(time.Minute, media.StandIn{})}}
	plan := &s.film.Plan
	plan.Listed = slices.Clone(plan.Tracks())
	r := recipe.Recipe{Version: 4, Rungs: slices.Repeat([]recipe.Rung{{SPS: []byte("sps."), PPS: []byte("pps")}}, media.Tiers)}
	for n, name := range sidecars {
		r.Subtitles = append(r.Subtitles, recipe.Subtitles{Sidecar: name})
		plan.Listed = append(plan.Listed, media.Track{Rendition: media.Subtitles.Track(n), Price: time.Millisecond})
	}
	encoded, err := cbor.Marshal(r)
	require.NoError(t, err)
	plan.StandIn, plan.Build, plan.Source = nil, "libav", &media.Source{Location: "/film.mp4", Fingerprint: "1", Recipe: encoded, Digest: []byte{1}}
	cmd := ledger.Command{Titles: []media.Title{*s.film}}
	for _, track := range plan.Listed {
		record := ledger.Record{Digest: media.Sum([]byte("saved")), Size: 5, Holders: []member.ID{1, 2}}
		cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: s.film.Key(track.Rendition, 0), Record: record})
	}
	_, _ = s.commit(t.Context(), cmd)
	return s
}

func (s shelf) commit(_ context.Context, cmd ledger.Command) (*ledger.Result, error) {
	result, err := s.Apply(s.Applied()+1, 1, cmd.Encode())
	require.NoError(s.t, err)
	require.Empty(s.t, result.(*ledger.Result).Refused)
	return result.(*ledger.Result), nil
}

// isPassedOver prunes the film's newest revision.
func (s shelf) isPassedOver(e encode.Encoder) bool { return s.isPassedOverWith(e, intact) }

func intact(_ context.Context, file *media.Source) (media.Source, error) { return *file, nil }

func (s shelf) isPassedOverWith(e encode.Encoder, reread func(context.Context, *media.Source) (media.Source, error)) bool {
	newest, _, err := s.Newest("film")
	require.NoError(s.t, err)
	pruner := &Pruner{Ledger: s.Ledger, Encoder: e, Reread: reread, History: func() member.History { return 1 }}
	report, err := pruner.Prune(s.t.Context(), Order{Titles: []*media.Title{newest}, Commit: s.commit})
	require.NoError(s.t, err)
	return len(report.PassedOver) > 0
}

func TestABrokenTitleKeepsItsCopies(t *testing.T) {
	s := newShelf(t)
	_, _ = s.commit(t.Context(), ledger.Command{Settings: []ledger.Setting{{Name: ledger.BrokenPrefix + "film", Value: []byte{0xa0}}}})
	require.True(t, s.isPassedOver(encoder{body: "saved"}))
}

// The trials pass, as they do if their blocks are in a cache, or the damage lies further on.
func TestATitleKeepsItsCopiesUnlessItsStoreHasTheWholeFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "film.mp4")
	require.NoError(t, os.WriteFile(file, make([]byte, 9<<20), 0o600))
	written := time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(file, written, written))
	library := source.NewLibrary(source.Config{})
	defer library.Close()
	examined, err := library.Examine(t.Context(), file)
	require.NoError(t, err)
	defer examined.Close()
	imported := examined.Record()
	reread := func(ctx context.Context, _ *media.Source) (media.Source, error) {
		return library.Reread(ctx, &imported)
	}
	require.False(t, newShelf(t).isPassedOverWith(encoder{body: "saved"}, reread))

	rotten := make([]byte, 9<<20)
	rotten[7_654_321] = 1
	require.NoError(t, os.WriteFile(file, rotten, 0o600))
	require.NoError(t, os.Chtimes(file, written, written))
	require.True(t, newShelf(t).isPassedOverWith(encoder{body: "saved"}, reread))
	require.NoError(t, os.Remove(file))
	require.True(t, newShelf(t).isPassedOverWith(encoder{body: "saved"}, reread))
}

// lacking is an encoder that finds one track's file gone.
type lacking struct {
	encoder
	gone media.Rendition
}

func (l lacking) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	if p.Key.Rendition == l.gone {
		l.err = errors.New("no such file")
	}
	return l.encoder.Prepare(p, done)
}

func TestATitleKeepsItsCopiesWhicheverTrackCannotBeMade(t *testing.T) {
	s := newShelf(t, "en.srt", "fr.srt")
	for _, track := range s.film.Plan.Listed {
		require.True(t, s.isPassedOver(lacking{encoder{body: "saved"}, track.Rendition}), track.Rendition)
	}
	require.False(t, s.isPassedOver(encoder{body: "saved"}))
}

func TestATitleThatWasWarmedForItsPreparedLadderKeepsItsCopiesInANewRevision(t *testing.T) {
	s := newShelf(t)
	_, _ = s.commit(t.Context(), ledger.Command{Edits: []ledger.Edit{{ID: "film", WarmPrepared: true}}})
	require.True(t, s.isPassedOver(encoder{body: "saved"}))
	second := *s.film
	second.ID = second.ID.At(2)
	_, _ = s.commit(t.Context(), ledger.Command{Titles: []media.Title{second}})
	require.True(t, s.isPassedOver(encoder{body: "saved"}))
}

func TestQuickRungsStayWhileNewViewersCannotHaveThePreparedLadder(t *testing.T) {
	s := newShelf(t)
	var cmd ledger.Command
	for _, rung := range s.film.Plan.LadderIn(media.SlowH264) {
		for index := range s.film.Plan.Segments() {
			record := ledger.Record{Digest: media.Sum([]byte("saved")), Size: 5, Holders: []member.ID{1, 2}}
			cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: s.film.Key(rung.Rendition, index), Record: record})
		}
	}
	_, _ = s.commit(t.Context(), cmd)
	for _, isInReach := range []bool{false, true} {
		pruner := &Pruner{Ledger: s.Ledger, Offers: func(*media.Title, media.Form) bool { return isInReach }}
		pruner.History = func() member.History { return 1 }
		var report api.Pruned
		require.NoError(t, pruner.pruneReplaced(t.Context(), s.film, nil, &report))
		require.Equal(t, isInReach, len(report.Titles) == 1)
	}
}
