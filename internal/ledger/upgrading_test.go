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

func clusterOfTheLastRelease(t *testing.T) fixture {
	f := oldCluster(t, member.Version4)
	f.raw(encodeEntry(member.Previous, Command{}.entry()))
	return f
}

// send applies a command as a node would write it.
func (f fixture) send(c Command) {
	data, err := f.Encode(c)
	require.NoError(f.t, err)
	f.raw(data)
}

var threeMembers = []member.Member{{ID: 1}, {ID: 2}, {ID: 3}}

func TestTheLastReleaseHoldsTheVersionUntilEveryMemberIsUpgraded(t *testing.T) {
	f := clusterOfTheLastRelease(t)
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

func TestALedgerOlderThanTheLastReleaseTakesOnlyNotesOfBoots(t *testing.T) {
	for version := member.Version1; version < member.Previous; version++ {
		f := oldCluster(t, min(version, member.Version4))
		f.raw(encodeEntry(version, Command{}.entry()))
		f.send(f.NoteBoot(1, 500))
		require.Equal(t, member.Boot(500), f.Boot(1))
		require.Equal(t, max(version, member.Version2), f.Version())
		require.True(t, f.TooOld())
		for name, c := range map[string]Command{
			"an import":    {Titles: []media.Title{title("new", time.Minute, 1)}},
			"a record":     {Claims: []Claim{claim(film(0), "a", 1, 2)}},
			"a setting":    {Settings: []Setting{Switch(PrewarmPaused, true)}},
			"a withdrawal": {Edits: []Edit{{ID: "film", Withdrawn: new(true)}}, Boots: boots(1)},
		} {
			_, err := f.Encode(c)
			require.ErrorIs(t, err, ErrUpgrading, name)
		}
	}
}

func TestDuringAnUpgradeRecordsAndSettingsAreWritten(t *testing.T) {
	f := clusterOfTheLastRelease(t)
	save := Command{Claims: []Claim{claim(film(0), "a", 1, 2)}, Settings: []Setting{Switch(PrewarmPaused, true)}}
	require.Equal(t, []Verdict{Accepted}, f.raw(must(f.Encode(save))).Claims)
	require.Len(t, f.Settings(PrewarmPaused), 1)
	require.Equal(t, member.Previous, f.Version())
}

// A title that an earlier release left without a digest makes no new segment until that is recorded.
func TestDuringAnUpgradeASourceCanGetItsDigest(t *testing.T) {
	f := clusterOfTheLastRelease(t)
	old := sourced("clip", "/a.mp4", "first")
	old.Plan.Source.Digest = nil
	f.raw(encodeEntry(member.Previous, Command{Titles: []media.Title{old}}.entry()))
	digested := *old.Plan.Source
	digested.Digest = []byte{1, 2}

	record := Command{Relocate: []Relocation{{ID: "clip", From: old.Plan.Source, To: digested}}}
	require.Equal(t, []Verdict{Accepted}, f.raw(must(f.Encode(record))).Relocated)
	require.Equal(t, []Verdict{Moved}, f.raw(must(f.Encode(record))).Relocated)
	clip, _, err := f.Title("clip")
	require.NoError(t, err)
	require.Equal(t, digested, *clip.Plan.Source)
	require.Equal(t, member.Previous, f.Version())
}

func TestAnOldEntryThatTheRiseOvertakesMeetsNoOldRule(t *testing.T) {
	f := oldCluster(t, member.Version4)
	withdrawal := encodeEntry(member.Version4, oldEntry{Changes: legacy.Changes{Edits: []legacy.Edit{{ID: "film", Withdrawn: new(true)}}}})
	save := encodeEntry(member.Version4, Command{Claims: []Claim{claim(film(0), "a", 1, 2)}}.entry())
	f.run(Command{})
	require.Equal(t, Unmet, f.raw(withdrawal).Refused, "so its sender works it out again")
	require.False(t, f.filmTitle().Withdrawn)
	require.Equal(t, []Verdict{Accepted}, f.raw(save).Claims)
	require.True(t, f.Upgraded())
}

func TestOnlyWhatTheLastReleaseWouldMisreadWaitsForTheUpgrade(t *testing.T) {
	f := clusterOfTheLastRelease(t)
	for _, withdrawn := range []bool{true, false} {
		f.send(Command{Edits: []Edit{{ID: "film", Withdrawn: &withdrawn}}})
		require.Equal(t, withdrawn, f.filmTitle().Withdrawn)
	}
	newTitle := Command{Titles: []media.Title{title("new", time.Minute, 1)}}
	_, err := f.Encode(newTitle)
	require.ErrorIs(t, err, ErrUpgrading)
	require.Equal(t, member.Newest, Command{Then: []Command{newTitle}}.needs())
	_, err = f.Encode(Command{Settings: []Setting{{Name: "new", Value: []byte{1}}}, AfterUpgrade: true})
	require.ErrorIs(t, err, ErrUpgrading)

	for node := member.ID(1); node <= 3; node++ {
		require.False(t, f.MayRaise(1, threeMembers))
		f.send(f.NoteBoot(node, 500))
	}
	require.True(t, f.MayRaise(1, threeMembers))
	require.Equal(t, member.Previous, f.Version())
}
