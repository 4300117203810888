package backup

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/sealbox"
)

type cluster struct {
	*ledger.Ledger
	origin ledger.Origin
	term   member.Epoch
	// version is that of its entries. Zero stands for the newest.
	version member.Version
}

// empty is a new cluster, which is no other one's kin.
func empty() cluster {
	return cluster{Ledger: ledger.OpenMemory(), origin: ledger.Origin{Cluster: rand.Text(), History: member.NewHistory(false)}, term: 1}
}

// recovered goes on from a snapshot of the cluster, or from nothing.
func (c cluster) recovered(t *testing.T, from []byte) cluster {
	next := cluster{Ledger: ledger.OpenMemory(), origin: ledger.Origin{Cluster: c.origin.Cluster, History: member.NewHistory(true)}, term: c.term + 1, version: c.version}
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
	entry := cmd.Encode()
	entry[len("wl")] = byte(cmp.Or(c.version, member.Newest))
	result, err := c.Apply(c.Applied()+1, c.term, entry)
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
	stream, err := c.Backup(c.origin, keyOf(1).Seal, keyOf(1).SealSetting)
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

func inMemory(t *testing.T, data []byte) *Backup {
	b := &Backup{Ledger: ledger.OpenMemory()}
	_, err := b.Restore(bytes.NewReader(data))
	require.NoError(t, err)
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

func TestARestoreCountsTitlesAsItsBackupDoes(t *testing.T) {
	lost := empty().must(t, replaceWith(first)).must(t, replaceWith(second))
	require.Len(t, lost.revisions(t, "a"), 2)
	require.Equal(t, lost.TitleCount(), lost.recovered(t, nil).merge(t, lost.backUp(t), keyOf(1)).Titles)
}

func TestMergeNeverChangesAHash(t *testing.T) {
	live := newCluster(t, time.Minute, "same", "new")
	result := live.merge(t, newCluster(t, time.Minute, "same", "old", "lost").backUp(t), keyOf(1))
	require.Equal(t, api.RestoreResult{Segments: 1, Present: 1, Conflicts: 1}, result)
	record, _, err := live.Record(media.Key{Title: "a", Index: 1})
	require.NoError(t, err)
	require.Equal(t, media.Sum([]byte("new")), record.Digest)
}

func TestOtherMediaUnderOneIDIsLeftOut(t *testing.T) {
	live, lost := newCluster(t, time.Hour), newCluster(t, time.Minute, "body")
	live.origin.Cluster = lost.origin.Cluster
	want := live.current(t, "a")
	require.Equal(t, api.RestoreResult{LeftOut: []string{"a"}}, live.merge(t, lost.backUp(t), keyOf(1)))
	require.Equal(t, want, live.current(t, "a"))
	require.Zero(t, live.Records())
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
	key := sealbox.PrivateKey{secret}
	return Key{Seals: key.Public(), Opens: []sealbox.PrivateKey{key}}
}

func (c cluster) must(t *testing.T, cmd ledger.Command) cluster {
	result, err := c.commit(cmd)
	require.NoError(t, err)
	require.Empty(t, result.Refused)
	return c
}

// restore does what the API does for titles and records.
func (c cluster) restoreFrom(t *testing.T, b *Backup, key Key) *Restore {
	r, err := b.Into(c.target(key))
	require.NoError(t, err)
	plan := c.takeIn(t, r.Source)
	r.Result.Restricted, r.Result.StillDeleted = plan.Restricted, plan.StillDeleted
	r.Result.Titles, r.Result.LeftOut, err = plan.Outcome(c.Ledger)
	require.NoError(t, err)
	require.NoError(t, r.Records())
	return r
}

func (c cluster) takeIn(t *testing.T, source merge.Source) *Plan {
	plan, err := Compare(c.Ledger, source)
	require.NoError(t, err)
	var cmd ledger.Command
	plan.Stage(&cmd, c.joinProfiles(t, &cmd, source, plan.Order))
	parts := append([]ledger.Command{{Merge: cmd.Merge, Settings: cmd.Settings}}, cmd.Then...)
	for _, part := range parts {
		_, err := c.commit(part)
		require.NoError(t, err)
	}
	return plan
}

// joinProfiles stands in for package admin, which adds the settings to a merge.
func (c cluster) joinProfiles(t *testing.T, cmd *ledger.Command, source merge.Source, order *merge.Order) merge.Credentials {
	own, err := c.Credentials()
	require.NoError(t, err)
	news := merge.Credentials{}
	for name, incoming := range source.Credentials {
		kind, joined := ledger.KindOf(name), own[name].Join(incoming, order)
		if kind.Prefix == ledger.ProfilePrefix && !slices.Equal(joined, own[name]) {
			present, _ := c.Setting(name)
			news[name] = joined
			cmd.Settings = append(cmd.Settings, ledger.Setting{Name: name, Value: kind.Settle(joined, present)})
		}
	}
	return news
}

func (c cluster) merge(t *testing.T, data []byte, key Key) api.RestoreResult {
	result := c.restoreFrom(t, read(t, data), key).Result
	c.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(c.origin.History)}})
	result.Foreign = false
	return result
}

// note is what a disk's file holds.
func (c cluster) note(t *testing.T) merge.Source {
	view, err := c.View()
	require.NoError(t, err)
	var titles []merge.Title
	for id, err := range view.IDs() {
		require.NoError(t, err)
		title, err := view.Restrictions(id)
		require.NoError(t, err)
		titles = append(titles, title.WithHolds())
	}
	credentials, err := view.Credentials()
	require.NoError(t, err)
	require.NoError(t, view.Close())
	state := merge.State{Trail: view.Trail, Heads: []merge.Stamp{view.Head}, Credentials: credentials}
	return merge.Source{State: state, Walk: func(yield func(merge.Title, error) bool) {
		for _, title := range titles {
			if !yield(title, nil) {
				return
			}
		}
	}}
}

func (c cluster) with(t *testing.T, note merge.Source) cluster {
	c.takeIn(t, note)
	return c
}

func (c cluster) current(t *testing.T, id media.TitleID) *media.Title {
	title, _, err := c.Newest(id)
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
	titles[2].Plan.Files = []media.File{{Build: "b", Source: media.Source{Location: "/open.srt"}}, {Build: "b", Source: media.Source{Location: location}}}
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
	fresh := live.recovered(t, nil)
	fresh.merge(t, after, keyOf(1))
	for _, c := range []cluster{live, fresh} {
		require.Zero(t, c.merge(t, before, keyOf(1)))
		require.Nil(t, c.current(t, "a"))
	}

	clone, stranger := empty(), empty()
	clone.merge(t, after, keyOf(1))
	clone.merge(t, before, keyOf(1))
	require.True(t, clone.current(t, "a").Withdrawn)
	stranger.merge(t, after, keyOf(1))
	require.False(t, stranger.must(t, add(sourced("a", "/own"))).current(t, "a").Withdrawn, "it shares only an id")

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
	fresh := c.recovered(t, nil)
	require.Equal(t, api.RestoreResult{Titles: 1, Segments: 1}, fresh.merge(t, c.backUp(t), keyOf(1)))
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

func TestARestoreRevokesTheNodesThatItsOwnClusterRemoved(t *testing.T) {
	mark := func(name string) ledger.Setting { return ledger.Setting{Name: name, Value: []byte{1}} }
	lost := newCluster(t, time.Minute).must(t, ledger.Command{Settings: []ledger.Setting{
		ledger.Revoke(4),
		mark(ledger.RemovedPrefix + "n5"), // all that version 5 kept
		mark(ledger.RemovedPrefix + "n6"), mark(ledger.DrainPrefix + "n6"),
	}})
	own := lost.recovered(t, nil).restoreFrom(t, read(t, lost.backUp(t)), keyOf(1)).Source.Credentials
	require.Contains(t, own, ledger.Revoke(4).Name)
	require.Contains(t, own, ledger.Revoke(5).Name)
	require.NotContains(t, own, ledger.Revoke(6).Name, "it was still handing its copies over")
	other := empty().restoreFrom(t, read(t, lost.backUp(t)), keyOf(1)).Source.Credentials
	require.Empty(t, other, "these ids are other machines there")
}
