package ledger

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/legacy"
	"github.com/wick-cluster/wick/internal/media"
)

// oldCluster has an earlier version, three nodes that run that release, and "film".
func oldCluster(t *testing.T, version member.Version) fixture {
	plan := title("film", 40*time.Second, 5).Plan
	row := legacy.TitleRow{ID: "film", Frames: take(&plan.Frames)}
	f := fixture{OpenMemory(), t}
	changes := legacy.Changes{Titles: []legacy.TitleRow{row}, Shapes: [][]byte{must(encoding.Marshal(plan))}}
	require.Equal(t, 1, f.raw(encodeEntry(version, oldEntry{Changes: changes, Boots: boots(3), Settings: f.NoteFolder(1, "own", true, 1)})).Added)
	return f
}

// send applies a command as a node would write it.
func (f fixture) send(c Command) *Result {
	data, err := f.Encode(c)
	require.NoError(f.t, err)
	return f.raw(data)
}

var threeMembers = []member.Member{{ID: 1}, {ID: 2}, {ID: 3}}

func TestTheLastReleaseHoldsTheVersionUntilEveryMemberIsUpgraded(t *testing.T) {
	f := oldCluster(t, member.Previous)
	for node := member.ID(1); node <= 3; node++ {
		require.False(t, f.MayRaise(1, threeMembers))
		f.send(f.NoteBoot(node, 500))
	}
	require.True(t, f.MayRaise(1, threeMembers))
	require.Equal(t, member.Previous, f.Version())

	f.send(Command{Boots: []BootNote{{Node: 3, Boot: 501}}}) // as the older program notes a start
	require.False(t, f.MayRaise(1, threeMembers))
	require.True(t, f.MayRaise(1, threeMembers[:2]), "once it is removed")
}

func TestAnOlderLedgerRisesOnceAMajorityIsUpgraded(t *testing.T) {
	f := oldCluster(t, member.Version3)
	f.send(f.NoteBoot(1, 500))
	require.False(t, f.MayRaise(1, threeMembers))
	require.Equal(t, member.Version3, f.Version(), "one upgraded node stops no other")
	f.send(f.NoteBoot(2, 500))
	require.True(t, f.MayRaise(1, threeMembers))

	f.run(Command{})
	require.Empty(t, f.Settings(readsPrefix))
	other := OpenMemory()
	_, err := other.Restore(bytes.NewReader(f.snapshot()))
	require.NoError(t, err)
	require.True(t, other.Upgraded())
}

func TestDuringAnUpgradeOnlyRecordsSettingsAndWithdrawalsAreWritten(t *testing.T) {
	f := oldCluster(t, member.Previous)
	require.Equal(t, []Verdict{Accepted}, f.send(Command{Claims: []Claim{claim(film(0), "a", 1, 2)}}).Claims)
	f.send(Command{Edits: []Edit{{ID: "film", Withdrawn: new(true)}}, Settings: []Setting{Switch(PrewarmPaused, true)}, Since: f.Applied()})
	require.True(t, f.filmTitle().Withdrawn)
	require.Len(t, f.Settings(PrewarmPaused), 1)
	require.Equal(t, member.Previous, f.Version())

	for name, c := range map[string]Command{
		"an import":  {Titles: []media.Title{title("new", time.Minute, 1)}},
		"a release":  {Edits: []Edit{{ID: "film", Withdrawn: new(false)}}},
		"a new name": {Edits: []Edit{{ID: "film", Withdrawn: new(true), Name: new("other")}}},
		"a deletion": {Delete: []Deletion{{ID: "film", Whole: true}}},
	} {
		_, err := f.Encode(c)
		require.ErrorIs(t, err, ErrUpgrading, name)
	}
}

func TestDuringAnUpgradeASourceCanGetItsDigest(t *testing.T) {
	f := oldCluster(t, member.Previous)
	plan := sourced("clip", "/a.mp4", "first").Plan
	plan.Source.Digest = nil
	row := legacy.TitleRow{ID: "clip", Frames: take(&plan.Frames)}
	f.raw(encodeEntry(member.Previous, oldEntry{Changes: legacy.Changes{Titles: []legacy.TitleRow{row}, Shapes: [][]byte{must(encoding.Marshal(plan))}}}))
	digested := *plan.Source
	digested.Digest = []byte{1, 2}

	record := Command{Relocate: []Relocation{{ID: "clip", From: plan.Source, To: digested}}}
	require.Equal(t, []Verdict{Accepted}, f.send(record).Relocated)
	require.Equal(t, []Verdict{Moved}, f.send(record).Relocated)
	clip, _, err := f.Title("clip")
	require.NoError(t, err)
	require.Equal(t, digested, *clip.Plan.Source)
	require.Equal(t, member.Previous, f.Version())
}

func TestAnOldEntryThatTheRiseOvertakesMeetsNoOldRule(t *testing.T) {
	f := oldCluster(t, member.Previous)
	withdrawal := must(f.Encode(Command{Edits: []Edit{{ID: "film", Withdrawn: new(true)}}}))
	save := must(f.Encode(Command{Claims: []Claim{claim(film(0), "a", 1, 2)}}))
	f.run(Command{})
	require.Equal(t, Unmet, f.raw(withdrawal).Refused, "so its sender works it out again")
	require.False(t, f.filmTitle().Withdrawn)
	require.Equal(t, []Verdict{Accepted}, f.raw(save).Claims)
	require.True(t, f.Upgraded())
}

func TestUnderVersion5OnlyNewTitlesWaitForTheUpgrade(t *testing.T) {
	f := oldCluster(t, member.Previous)
	f.raw(encodeEntry(member.Version5, Command{}.entry()))
	for _, withdrawn := range []bool{true, false} {
		f.send(Command{Edits: []Edit{{ID: "film", Withdrawn: &withdrawn}}})
		require.Equal(t, withdrawn, f.filmTitle().Withdrawn)
	}
	newTitle := Command{Titles: []media.Title{title("new", time.Minute, 1)}}
	_, err := f.Encode(newTitle)
	require.ErrorIs(t, err, ErrUpgrading)
	require.Equal(t, member.Version9, Command{Then: []Command{newTitle}}.Needs())

	for node := member.ID(1); node <= 3; node++ {
		require.False(t, f.MayRaise(1, threeMembers))
		f.send(f.NoteBoot(node, 500))
	}
	require.True(t, f.MayRaise(1, threeMembers))
	require.Equal(t, member.Version5, f.Version())
}
