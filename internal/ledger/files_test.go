package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

func TestTheDisksKnowTheFileOfATitleThatAnEarlierReleaseRestricted(t *testing.T) {
	f, film := fixture{OpenMemory(), t}, title("film", time.Minute, 1)
	film.Plan.StandIn, film.Plan.Source = nil, &media.Source{Location: "/library/a.mp4", Fingerprint: "1,film"}
	for _, command := range []Command{{Titles: []media.Title{film}}, {Edits: []Edit{{ID: "film", Withdrawn: new(true)}}, Since: 1}} {
		entry := command.Encode()
		entry[len("wl")] = byte(member.Version6)
		require.Empty(t, f.raw(entry).Refused)
	}
	f.run(Command{Boots: boots(1)})
	noted, err := f.FilesOf("film")
	require.NoError(t, err)
	require.True(t, noted.Live.Withdrawn)
	require.Empty(t, noted.Restricted)

	view, err := f.View()
	require.NoError(t, err)
	defer view.Close()
	kept, err := view.Restrictions("film")
	require.NoError(t, err)
	require.Equal(t, film.Plan.FileIDs(), kept.RestrictedFiles)
}

func TestWhatVersion10KnowsOfAFileWaitsForTheUpgrade(t *testing.T) {
	plain := media.Source{Location: "/a.mp4", Digest: []byte("film")}
	copied := plain.With(&media.Source{Location: "/b.mp4"}, true)
	plan := named("a", "/a.mp4").Plan
	plan.Source = &copied
	merging := func(title merge.Title) Command { return Command{Merge: &merge.State{Titles: []merge.Title{title}}} }
	for i, c := range []Command{
		{Relocate: []Relocation{{ID: "a", From: &plain, To: copied}}},
		{Relocate: []Relocation{{ID: "a", Note: new(plain.FileID())}}},
		merging(merge.Title{RestrictedFiles: []media.FileID{plain.Whereabouts()}}),
		merging(merge.Title{RestrictedFiles: []media.FileID{{Place: 1, Gone: true}}}),
		merging(merge.Title{Revisions: []merge.Revision{{Plan: merge.Decided(merge.Stamp{}, EncodePlan(plan))}}}),
	} {
		require.True(t, c.isNew(), i)
	}
	require.False(t, Command{Relocate: []Relocation{{ID: "a", To: plain}}}.isNew())
	require.Equal(t, []byte{0x83, 1, 2, 3}, must(encoding.Marshal(media.FileID{Place: 1, Samples: 2, Digest: 3})), "as version 9 has it")
}
