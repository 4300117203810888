package backup

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

type cluster struct {
	*ledger.Ledger
	origin ledger.Origin
	term   member.Epoch
}

// empty is a new cluster, which is no other one's kin.
func empty() cluster {
	return cluster{Ledger: ledger.OpenMemory(), origin: ledger.Origin{Cluster: rand.Text(), History: member.NewHistory(false)}, term: 1}
}

// recovered goes on from a snapshot of the cluster, or from nothing.
func (c cluster) recovered(t *testing.T, from []byte) cluster {
	next := cluster{Ledger: ledger.OpenMemory(), origin: ledger.Origin{Cluster: c.origin.Cluster, History: member.NewHistory(true)}, term: c.term + 1}
	if from != nil {
		_, err := next.Restore(bytes.NewReader(from))
		require.NoError(t, err)
	}
	return next
}

func (c cluster) target(key Key) Cluster {
	return Cluster{Ledger: c.Ledger, Origin: c.origin, Key: key, Commit: c.commit}
}

// commit gives a decision its nonce, as package commit does. Each history has a term of its own.
func (c cluster) commit(cmd ledger.Command) (*ledger.Result, error) {
	if !cmd.Repeatable() {
		cmd.Nonce = []byte(rand.Text())
	}
	result, err := c.Apply(c.Applied()+1, c.term, cmd.Encode())
	if refused := result.(*ledger.Result).Refused; refused != "" {
		err = errors.New(refused)
	}
	return result.(*ledger.Result), err
}

// newCluster has one title, whose first segments are saved with the given bodies.
func newCluster(t *testing.T, length time.Duration, bodies ...string) cluster {
	c := empty()
	cmd := ledger.Command{Titles: []media.Title{{ID: "a", Plan: media.StandInPlan(length, media.StandIn{Burn: 1, BytesScale: 1})}}}
	for i, body := range bodies {
		record := ledger.Record{Digest: media.Sum([]byte(body)), Size: 1, Epoch: 1, Holders: []member.ID{1, 2}}
		cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: media.Key{Title: "a", Index: uint32(i)}, Record: record})
	}
	_, err := c.commit(cmd)
	require.NoError(t, err)
	require.EqualValues(t, len(bodies), c.Records())
	return c
}

func (c cluster) backUp(t *testing.T) []byte {
	stream, err := c.Backup(c.origin, keyOf(1).Seal)
	require.NoError(t, err)
	defer stream.Close()
	data, err := io.ReadAll(stream)
	require.NoError(t, err)
	return data
}

// snapshot is also a backup as releases before cluster version 3 wrote it.
func (c cluster) snapshot(t *testing.T) []byte {
	_, stream, err := c.Snapshot()
	require.NoError(t, err)
	defer stream.Close()
	data, err := io.ReadAll(stream)
	require.NoError(t, err)
	return data
}

func read(t *testing.T, data []byte) *Backup {
	b, err := Read(bytes.NewReader(data), filepath.Join(t.TempDir(), "scratch"))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, b.Close()) })
	return b
}

func TestMergeFillsAnEmptyLedgerOverManyEntries(t *testing.T) {
	const segments = 2*batch + 1
	data, live := newCluster(t, 10*time.Hour, make([]string, segments)...).backUp(t), empty()
	for _, want := range []api.RestoreResult{{Titles: 1, Segments: segments}, {Present: segments}} {
		require.Equal(t, want, live.merge(t, data, keyOf(1)))
	}
	require.EqualValues(t, segments, live.Held(2))
}

func TestMergeNeverChangesAHash(t *testing.T) {
	live := newCluster(t, time.Minute, "same", "new")
	result := live.merge(t, newCluster(t, time.Minute, "same", "old", "lost").backUp(t), keyOf(1))
	require.Equal(t, api.RestoreResult{Segments: 1, Present: 1, Conflicts: 1}, result)
	record, _, err := live.Record(media.Key{Title: "a", Index: 1})
	require.NoError(t, err)
	require.Equal(t, media.Sum([]byte("new")), record.Digest)
}

func TestOtherMediaUnderOneIDIsAClash(t *testing.T) {
	b := read(t, newCluster(t, time.Minute, "body").backUp(t))
	_, err := b.Into(newCluster(t, time.Hour).target(keyOf(1)))
	require.Equal(t, &ClashError{"a"}, err)
}

func TestDamagedBackupIsRefusedAndLeavesNothing(t *testing.T) {
	whole := newCluster(t, time.Minute, "body").backUp(t)
	flipped := bytes.Clone(whole)
	flipped[len(whole)/2] ^= 1
	for _, data := range [][]byte{nil, []byte("id,duration\n"), whole[:len(whole)-1], flipped} {
		scratch := filepath.Join(t.TempDir(), "scratch")
		_, err := Read(bytes.NewReader(data), scratch)
		require.ErrorContains(t, err, "not a whole backup")
		require.NoDirExists(t, scratch)
	}
}

func keyOf(secret byte) Key {
	return Key{func(string) []byte { return bytes.Repeat([]byte{secret}, 32) }}
}

func (c cluster) must(t *testing.T, cmd ledger.Command) cluster {
	result, err := c.commit(cmd)
	require.NoError(t, err)
	require.Empty(t, result.Refused)
	return c
}

func (c cluster) merge(t *testing.T, data []byte, key Key) api.RestoreResult {
	m, err := read(t, data).Into(c.target(key))
	require.NoError(t, err)
	result, err := m.Run()
	require.NoError(t, err)
	c.must(t, ledger.Command{Settings: append(m.Merged, ledger.Reopen(c.origin.History))})
	return result
}

func (c cluster) current(t *testing.T, id media.TitleID) *media.Title {
	title, _, err := c.Current(id)
	require.NoError(t, err)
	return title
}

func sourced(id media.TitleID, location string) media.Title {
	plan := media.StandInPlan(time.Minute, media.StandIn{})
	plan.StandIn, plan.Source = nil, &media.Source{Location: location, Fingerprint: "1", Recipe: []byte{1}}
	return media.Title{ID: id, Plan: plan}
}

func TestABackupHoldsNoSecretAndStillRestoresIt(t *testing.T) {
	const location = "https://lantern:hunter2@example.com/a.mp4?signature=swordfish"
	titles := []media.Title{sourced("open", "/media/open?.mp4"), sourced("signed", location), sourced("signed~2", location), sourced("x", location)}
	c := newCluster(t, time.Minute, "body").must(t, ledger.Command{Titles: titles})
	for _, data := range [][]byte{c.backUp(t), c.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "x", Whole: true}}}).backUp(t)} {
		for _, secret := range []string{"lantern", "hunter2", "swordfish"} {
			require.NotContains(t, string(data), secret)
		}
		same, other := empty(), empty()
		require.Empty(t, same.merge(t, data, keyOf(1)).Sealed)
		require.Equal(t, titles[2].Plan, same.current(t, "signed").Plan)
		require.Equal(t, titles[0].Plan, same.current(t, "open").Plan)
		require.Contains(t, other.merge(t, data, keyOf(2)).Sealed, "signed")
		require.Equal(t, "https://example.com/a.mp4", other.current(t, "signed").Plan.Source.Location)
		require.Zero(t, same.merge(t, data, keyOf(2)).Titles, "where a source lies is no clash")
	}
}

func TestABackupBringsNoDeletedTitleBack(t *testing.T) {
	live := newCluster(t, time.Minute, "body")
	before := live.backUp(t)
	after := live.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).backUp(t)
	fresh := empty()
	fresh.merge(t, after, keyOf(1))
	for _, c := range []cluster{live, fresh} {
		require.Zero(t, c.merge(t, before, keyOf(1)))
		require.Nil(t, c.current(t, "a"))
	}

	other := newCluster(t, time.Minute)
	require.Equal(t, []string{"a"}, other.merge(t, after, keyOf(1)).Restricted)
	require.True(t, other.current(t, "a").Withdrawn, "another cluster's backup deletes nothing")
}

func TestTheClustersOwnBackupDeletesWhatASurvivorStillHas(t *testing.T) {
	for name, c := range map[string]struct {
		later   []ledger.Command
		current media.TitleID
	}{
		"deleted":              {[]ledger.Command{{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}}, ""},
		"replaced and deleted": {[]ledger.Command{{Titles: []media.Title{sourced("a~2", "/a")}, Delete: []ledger.Deletion{{ID: "a", Whole: true}}}}, ""},
		"its old cut deleted":  {[]ledger.Command{{Titles: []media.Title{sourced("a~2", "/a")}, Delete: []ledger.Deletion{{ID: "a"}}}}, "a~2"},
		"undeleted":            {[]ledger.Command{{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}, {Titles: []media.Title{sourced("a~2", "/a")}}}, "a~2"},
	} {
		lost := newCluster(t, time.Minute, "body")
		survivor := lost.recovered(t, lost.snapshot(t))
		for _, cmd := range c.later {
			lost.must(t, cmd)
		}
		survivor.merge(t, lost.backUp(t), keyOf(1))
		require.True(t, survivor.Deleted("a"), name)
		require.Equal(t, lost.Deletions(), survivor.Deletions(), name)
		require.Equal(t, lost.current(t, "a"), survivor.current(t, "a"), name)
		require.Equal(t, c.current != "", survivor.TitleCount() == 1, name)
	}
}

func TestARestrictionWinsUnlessTheClusterIsKnownToBeLater(t *testing.T) {
	set := func(c cluster, a media.Availability) cluster {
		return c.must(t, ledger.Command{Edits: []ledger.Edit{{ID: "a", Withdrawn: &a.Withdrawn, From: &a.From, Until: &a.Until}}})
	}
	lost := newCluster(t, time.Minute)
	first := set(lost, media.Availability{Withdrawn: true}).backUp(t)
	second := set(lost, media.Availability{From: 5, Until: 9}).snapshot(t)
	third := set(lost, media.Availability{From: 3, Until: 7}).backUp(t)
	require.Empty(t, lost.merge(t, first, keyOf(1)).Restricted)

	undecided := lost.recovered(t, second)
	require.Empty(t, undecided.merge(t, first, keyOf(1)).Restricted)
	require.Equal(t, media.Availability{From: 5, Until: 9}, undecided.current(t, "a").Availability)
	require.Equal(t, []string{"a"}, undecided.merge(t, third, keyOf(1)).Restricted)
	require.Equal(t, media.Availability{From: 3, Until: 7}, undecided.current(t, "a").Availability, "the third is known to be later")

	survivor := lost.recovered(t, second)
	require.Empty(t, survivor.merge(t, first, keyOf(1)).Restricted)
	set(survivor, media.Availability{From: 5, Until: 9}) // which is neither before nor after the third
	require.Equal(t, []string{"a"}, survivor.merge(t, third, keyOf(1)).Restricted)
	require.Equal(t, media.Availability{From: 5, Until: 7}, survivor.current(t, "a").Availability)

	again := survivor.recovered(t, set(survivor, media.Availability{}).snapshot(t))
	for _, data := range [][]byte{first, third} {
		require.Empty(t, again.merge(t, data, keyOf(1)).Restricted, "it has been through that, two histories ago")
	}
}

func TestABackupThatNamesNoClusterDeletesOnlyWhereItIsShownToBelong(t *testing.T) {
	lost := newCluster(t, time.Minute)
	survivor := lost.recovered(t, lost.snapshot(t))
	waiting := lost.recovered(t, nil).must(t, ledger.Command{Titles: []media.Title{*lost.current(t, "a")}})
	open := waiting.recovered(t, waiting.snapshot(t))
	open.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(open.origin.History)}})
	unnamed := lost.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}).snapshot(t)

	survivor.merge(t, unnamed, keyOf(1))
	require.True(t, survivor.Deleted("a"))
	for c, revokes := range map[cluster]bool{waiting: true, open: false} {
		m, err := read(t, unnamed).Into(c.target(keyOf(1)))
		require.NoError(t, err)
		require.Equal(t, revokes, m.Trusted)
		c.merge(t, unnamed, keyOf(1))
		require.True(t, c.current(t, "a").Withdrawn)
	}
}

func TestAnIDThatHasHadTwoContentsGivesNeither(t *testing.T) {
	lost := newCluster(t, time.Minute, "body").must(t, ledger.Command{Titles: []media.Title{sourced("a~2", "/a")}})
	for want, imported := range map[media.TitleID]media.Plan{"a~2": sourced("", "/a").Plan, "a~3": media.StandInPlan(time.Hour, media.StandIn{})} {
		c := lost.recovered(t, nil).must(t, ledger.Command{Titles: []media.Title{{ID: "a", Plan: imported}}})
		require.Equal(t, []string{"a"}, c.merge(t, lost.backUp(t), keyOf(1)).Renumbered)
		require.True(t, c.Deleted("a"))
		require.Zero(t, c.Records())
		require.Equal(t, media.Title{ID: want, Plan: imported}, *c.current(t, "a"))
		require.Zero(t, c.merge(t, lost.backUp(t), keyOf(1)))
	}
}

func TestARevisionWhoseSuccessorWasDeletedStopsNoRestore(t *testing.T) {
	old := newCluster(t, time.Minute, "body").must(t, ledger.Command{
		Titles: []media.Title{sourced("b", "/b.mp4")}, Edits: []ledger.Edit{{ID: "a", Withdrawn: new(true)}},
	})
	fresh := empty().must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a~2"}}})
	require.Equal(t, 2, fresh.merge(t, old.backUp(t), keyOf(1)).Titles)
	require.NotNil(t, fresh.current(t, "b"))
	restored, _, err := fresh.Title("a")
	require.NoError(t, err)
	require.True(t, restored.Withdrawn)
	require.EqualValues(t, 1, fresh.Records())
}

func TestARestoredTitleKeepsItsRevisionsAndStaysWithdrawn(t *testing.T) {
	c := newCluster(t, time.Minute, "body")
	for revision := 2; revision <= 11; revision++ {
		c.must(t, ledger.Command{Titles: []media.Title{sourced(media.TitleID("a").At(revision), "/a.mp4")}})
	}
	c.must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a~3"}}, Edits: []ledger.Edit{{ID: "a", Withdrawn: new(true), Until: new(media.Date(7))}}})
	fresh := empty()
	require.Equal(t, api.RestoreResult{Titles: 10, Segments: 1}, fresh.merge(t, c.backUp(t), keyOf(1)))
	require.Equal(t, c.current(t, "a"), fresh.current(t, "a"))
	require.Equal(t, 1, fresh.TitleCount())
	require.True(t, fresh.Deleted("a~3"))
}

func TestWhatALaterBackupLacks(t *testing.T) {
	earlier := newCluster(t, time.Minute, "one", "two").must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "gone"}}})
	gone := ledger.Command{Delete: []ledger.Deletion{{ID: "gone"}}}
	for want, later := range map[Lack][]cluster{
		{}: {
			newCluster(t, time.Minute, "one", "two", "three").must(t, gone),
			newCluster(t, time.Minute).must(t, gone).must(t, ledger.Command{Delete: []ledger.Deletion{{ID: "a", Whole: true}}}),
		},
		{Segments: 1}:                          {newCluster(t, time.Minute, "one").must(t, gone), newCluster(t, time.Minute, "other", "two", "three").must(t, gone)},
		{Titles: 1, Segments: 2, Deletions: 1}: {empty(), newCluster(t, time.Hour)},
	} {
		for _, c := range later {
			c.origin = earlier.origin
			lack, err := read(t, c.backUp(t)).Lacks(read(t, earlier.backUp(t)))
			require.NoError(t, err)
			require.Equal(t, want, lack)
		}
	}
}
