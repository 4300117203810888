package backup

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/internal/media"
)

var (
	histories = flag.Uint64("histories", 400, "how many random histories to hold against the oracle")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first history")
)

// story runs real ledgers through random decisions, losses and merges. Each revision that it imports is a film with a number of its own.
type story struct {
	t      *testing.T
	random *rand.Rand
	live   cluster
	knows  mergetest.Knowledge
	// mirror is another cluster, which restores some of the backups.
	mirror      cluster
	mirrorKnows mergetest.Knowledge
	films       int
	buried      []*media.Title // since the last return
	copies      []storyCopy
	steps       []string
}

type storyCopy struct {
	snapshot, backup []byte
	disk             merge.Source
	profile          string
	knows            mergetest.Knowledge
}

var storyTitles = []string{"a", "b"}

// filmOf reads the number from a part of the plan that is in no name, so two films can have one content.
func filmOf(title *media.Title) int {
	if title == nil {
		return mergetest.OffAir
	}
	film, _ := strconv.Atoi(title.Plan.Unwanted[0])
	return film
}

func (c cluster) revisions(t *testing.T, title string) (all []*media.Title) {
	require.NoError(t, c.EachTitle(func(revision *media.Title) bool {
		if string(revision.ID.Base()) == title {
			all = append(all, revision)
		}
		return true
	}))
	return all
}

// onAir is the revision that a new viewer gets, unless the title is withdrawn. It is nil if there is none.
func (c cluster) onAir(t *testing.T, id media.TitleID) *media.Title {
	revision := c.current(t, id)
	if revision != nil && revision.Live != "" {
		revision = c.revision(t, revision.Live)
	}
	if revision == nil || revision.Staged {
		return nil
	}
	return revision
}

func (c cluster) revision(t *testing.T, id media.TitleID) *media.Title {
	revision, _, err := c.Title(id)
	require.NoError(t, err)
	return revision
}

func (c cluster) isDisputed(t *testing.T, id media.TitleID) bool {
	disputed, err := c.Disputed(100)
	require.NoError(t, err)
	return slices.Contains(disputed, id)
}

func (s *story) say(format string, args ...any) {
	s.steps = append(s.steps, fmt.Sprintf(format, args...))
}

func (s *story) decide() {
	title := storyTitles[s.random.IntN(len(storyTitles))]
	id := media.TitleID(title)
	newest := s.live.current(s.t, id)
	switch choice := s.random.IntN(20); {
	case newest == nil || choice < 3:
		s.importFilm(id, s.newPlan(id), s.toss())
	case choice < 4:
		s.changeLadder(newest)
	case choice < 6:
		s.protect(title, s.toss())
	case choice < 12:
		withdrawn := choice < 8
		s.say("withdraw %s: %v", title, withdrawn)
		s.live.must(s.t, withdraw(id, withdrawn))
		s.access(title, withdrawn)
	case choice < 14:
		s.say("delete %s", title)
		s.bury(title, func(*media.Title) bool { return true })
		s.live.must(s.t, ledger.Command{Delete: []ledger.Deletion{{ID: id, Whole: true}}})
		s.knows = s.knows.Decide(mergetest.Delete, title, 0)
	case choice < 17 && newest.Held != "":
		s.endStaging(newest, s.toss())
	default:
		isOld := func(r *media.Title) bool { return r.Replaced && r.ID != newest.Live && s.random.IntN(4) > 0 }
		s.live.must(s.t, ledger.Command{Delete: s.bury(title, isOld)})
	}
}

func (s *story) toss() bool { return s.random.IntN(2) == 0 }

// changeLadder makes a revision that shares its tracks with the last, as a change of profile or of labels does.
func (s *story) changeLadder(newest *media.Title) {
	id := newest.ID.Base()
	live := s.live.onAir(s.t, id)
	if live == nil || live.ID == newest.ID || s.toss() {
		s.importFilm(id, s.otherLadder(newest), false)
		return
	}
	aired := s.nextFilm(id, s.otherLadder(live))
	aired.Name = newest.Name // which the ledger passes on only to the revision that the edit names
	staged := s.nextFilm(id, revise.Again(newest))
	staged.ID = id.At(aired.ID.Revision() + 1)
	for s.live.Deleted(staged.ID) {
		staged.ID = id.At(staged.ID.Revision() + 1)
	}
	s.say("air film %d as %s, beneath film %d", filmOf(&aired), aired.ID, s.films)
	s.live.must(s.t, ledger.Command{
		Titles: []media.Title{aired, staged},
		Edits:  []ledger.Edit{{ID: id, Media: staged.ID, Held: new(aired.Content())}},
		Delete: s.bury(string(id), func(r *media.Title) bool { return r.Staged }),
	})
	s.knows = s.knows.Decide(mergetest.Import, string(id), filmOf(&aired)).Stage(string(id), s.films, filmOf(&aired))
}

func (s *story) otherLadder(revision *media.Title) media.Plan {
	plan := revise.Again(revision)
	if len(plan.Listed) > 1 && s.toss() {
		plan.Listed = plan.Listed[1:]
	}
	return plan
}

func (s *story) protect(title string, protected bool) {
	s.say("protect %s: %v", title, protected)
	kind, keys := mergetest.Unprotect, media.Protection("")
	if protected {
		kind, keys = mergetest.Protect, media.Protection(fmt.Sprint("keys ", len(s.steps)))
	}
	s.live.must(s.t, edit(ledger.Edit{ID: media.TitleID(title), Protection: &keys}))
	s.knows = s.knows.Decide(kind, title, 0)
}

const storyProfile = ledger.ProfilePrefix + "cinema"

func (c cluster) profile() string {
	for _, setting := range c.Settings(storyProfile) {
		return string(setting.Value)
	}
	return ""
}

// defineProfile draws from few definitions, so that two logs can agree by chance.
func (s *story) defineProfile() {
	definition := fmt.Append(nil, "ladder ", s.random.IntN(3))
	if s.live.profile() != "" && s.toss() {
		definition = nil
	}
	s.say("define the profile as %q", definition)
	s.live.must(s.t, ledger.Command{Since: s.live.Applied(), Settings: []ledger.Setting{{Name: storyProfile, Value: definition}}})
	s.knows = s.knows.Define(storyProfile, string(definition))
}

// newPlan has a length that no film has had, or at times that of one which was deleted.
func (s *story) newPlan(id media.TitleID) media.Plan {
	seconds := s.films + 1
	i := slices.IndexFunc(s.buried, func(r *media.Title) bool { return r.ID.Base() == id })
	if i >= 0 && s.random.IntN(2) == 0 {
		seconds = filmOf(s.buried[i])
		s.buried = slices.Delete(s.buried, i, i+1)
	}
	return media.StandInPlan(time.Duration(seconds)*time.Second, media.StandIn{Burn: 1, BytesScale: 1})
}

func (s *story) nextFilm(id media.TitleID, plan media.Plan) media.Title {
	state, err := s.live.TitleState(id)
	require.NoError(s.t, err)
	s.films++
	plan.Unwanted = []string{strconv.Itoa(s.films)}
	if state.Current != nil && s.films%4 == 2 { // this draws nothing, so that each seed keeps its history
		plan.Removals = &media.Removals{Tracks: []media.Origin{{Kind: media.Subtitles, Path: "/film.de.srt"}}}
	} else {
		plan.Removals = nil
	}
	next := media.Title{ID: state.Next, Plan: plan, Availability: state.Availability}
	require.NoError(s.t, revise.Name(&next, s.live, false))
	return next
}

func (s *story) importFilm(id media.TitleID, plan media.Plan, staged bool) {
	title, live, next := string(id), s.live.onAir(s.t, id), s.nextFilm(id, plan)
	undeletes := s.live.current(s.t, id) == nil && next.ID != id
	edit := ledger.Edit{ID: id, Media: next.ID}
	switch {
	case staged || next.Held != "":
		s.say("stage film %d as %s", s.films, next.ID)
		edit.Held = new(media.OffAir)
		if live != nil {
			edit.Held = new(live.Content())
		}
		s.knows = s.knows.Stage(title, s.films, filmOf(live))
	case next.Plan.Removals != nil:
		s.say("import film %d as %s, with a track removed", s.films, next.ID)
		s.knows = s.knows.RemoveTrack(title, s.films)
	default:
		s.say("import film %d as %s", s.films, next.ID)
		s.knows = s.knows.Decide(mergetest.Import, title, s.films)
	}
	// Every third film comes with a name. This draws nothing, so that each seed keeps its history.
	if s.films%3 == 1 {
		edit.Name = new(fmt.Sprint("film ", s.films))
		s.knows = s.knows.Name(title, *edit.Name)
	} else if undeletes && s.knows.Stands(mergetest.Delete, title) {
		s.knows = s.knows.Name(title, "")
	}
	s.live.must(s.t, ledger.Command{Titles: []media.Title{next}, Edits: []ledger.Edit{edit}})
	if undeletes && !s.knows.Stands(mergetest.Withdraw, title) {
		s.access(title, false)
	}
}

// endStaging promotes or discards, with the command that the API sends.
func (s *story) endStaging(newest *media.Title, discards bool) {
	id, aired := newest.ID.Base(), newest
	var cmd ledger.Command
	if live := s.live.onAir(s.t, id); discards && live != nil {
		cmd.Titles = []media.Title{s.nextFilm(id, revise.Again(live))}
		aired = &cmd.Titles[0]
	}
	s.say("end the staging with film %d as %s", filmOf(aired), aired.ID)
	cmd.Edits = []ledger.Edit{{ID: id, Media: aired.ID, Held: new(media.TitleID)}}
	cmd.Delete = s.bury(string(id), func(r *media.Title) bool { return r.Staged && r.ID != aired.ID })
	s.live.must(s.t, cmd)
	s.knows = s.knows.Decide(mergetest.Import, string(id), filmOf(aired))
}

// bury tells the oracle of deletions, which the caller then makes.
func (s *story) bury(title string, goes func(*media.Title) bool) (deletions []ledger.Deletion) {
	for _, revision := range s.live.revisions(s.t, title) {
		if !goes(revision) {
			continue
		}
		s.say("delete revision %s", revision.ID.Exact())
		s.knows = s.knows.Decide(mergetest.Bury, title, filmOf(revision))
		deletions = append(deletions, ledger.Deletion{ID: revision.ID})
		if revision.Plan.Salt == "" {
			s.buried = append(s.buried, revision)
		}
	}
	return deletions
}

func (s *story) access(title string, withdrawn bool) {
	kind := mergetest.Open
	if withdrawn {
		kind = mergetest.Withdraw
	}
	s.knows = s.knows.Decide(kind, title, 0)
}

func (s *story) copy() storyCopy {
	return storyCopy{s.live.snapshot(s.t), s.live.backUp(s.t), s.live.note(s.t), s.live.profile(), s.knows}
}

func (s *story) step() {
	number := s.random.IntN(len(s.copies))
	other := s.copies[number]
	switch n := s.random.IntN(18); {
	case n < 8:
		s.decide()
	case n < 10:
		s.say("copy %d", len(s.copies))
		s.copies = append(s.copies, s.copy())
	case n < 11:
		s.say("merge disk %d", number)
		s.readLeftOut(other)
		s.learn(other.knows.OnDisk(), func() { s.live.with(s.t, other.disk) })
	case n < 13:
		s.say("restore %d", number)
		s.weighBackup(other)
		s.learn(other.knows, func() { s.restore(s.live, other) })
	case n < 14:
		s.say("restore %d into the mirror", number)
		profile := cmp.Or(s.mirror.profile(), other.profile)
		s.restore(s.mirror, other)
		require.Equal(s.t, profile, s.mirror.profile(), "another cluster takes only a profile that it lacks")
		s.mirrorKnows = s.mirrorKnows.Join(other.knows)
	case n < 15:
		s.say("restore a backup of this moment")
		before := s.live.revisions(s.t, "a")
		s.restore(s.live, s.copy())
		require.Equal(s.t, before, s.live.revisions(s.t, "a"))
	case n < 17:
		s.defineProfile()
	default:
		s.say("return to %d", number)
		s.live, s.knows, s.buried = s.live.recovered(s.t, other.snapshot), other.knows, nil
		s.live.term += 100 * member.Epoch(len(s.steps))
		s.live.must(s.t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(s.live.origin.History)}})
	}
	s.live.must(s.t, ledger.Command{Erase: s.live.Erasing()})
}

// learn runs a merge, which must leave on air what no later decision has replaced.
func (s *story) learn(news mergetest.Knowledge, merge func()) {
	newest, live := filmOf(s.live.current(s.t, "a")), filmOf(s.live.onAir(s.t, "a"))
	profile := s.live.profile()
	merge()
	s.knows = s.knows.TakeIn(news)
	if slices.Contains(s.knows.Definitions(storyProfile), profile) {
		require.Equal(s.t, profile, s.live.profile(), "the cluster's own profile")
	}
	if s.knows.Chose("a", newest, live) {
		require.Equal(s.t, live, filmOf(s.live.onAir(s.t, "a")), "the cluster's own choice")
	}
}

// weighBackup requires that a recovery would stay closed if the backup has anything that the cluster lacks.
func (s *story) weighBackup(from storyCopy) {
	restore, err := inMemory(s.t, from.backup).Into(s.live.target(keyOf(1)))
	require.NoError(s.t, err)
	if !s.knows.Follows(from.knows) {
		require.True(s.t, restore.IsLastRecord())
	}
}

func (s *story) restore(into cluster, from storyCopy) {
	require.Empty(s.t, into.restoreFrom(s.t, inMemory(s.t, from.backup), keyOf(1)).Result.LeftOut)
}

// checkRevisions looks at what a viewer gets who asks for a revision or a track by name.
func (s *story) checkRevisions(c cluster, knows mergetest.Knowledge, title string) (films []int) {
	aired := map[media.TitleID]bool{}
	for _, revision := range c.revisions(s.t, title) {
		films = append(films, filmOf(revision))
		for _, name := range append(revision.Names(), revision.ID, revision.Content()) {
			aired[name] = aired[name] || knows.Aired(filmOf(revision))
		}
	}
	if newest := c.current(s.t, media.TitleID(title)); newest != nil && c.onAir(s.t, newest.ID) == nil {
		aired[newest.ID] = false // new viewers are led to that number
	}
	for name, hasAired := range aired {
		plays := !c.revision(s.t, name).Staged
		if plays || c == s.live { // the mirror may never hear that a film aired before it was deleted
			require.Equal(s.t, hasAired, plays, "whether %s plays", name)
		}
	}
	slices.Sort(films)
	return films
}

func (s *story) check() {
	require.Contains(s.t, s.knows.Definitions(storyProfile), s.live.profile(), "the profile")
	listed := 0
	for _, title := range storyTitles {
		id := media.TitleID(title)
		s.checkRevisions(s.mirror, s.mirrorKnows, title)
		films := s.checkRevisions(s.live, s.knows, title)
		require.Equal(s.t, s.knows.Films(title), films, "the films of %s", title)
		newest := s.live.current(s.t, id)
		require.Equal(s.t, films != nil, newest != nil, "whether there is a title %s", title)
		if newest == nil {
			continue
		}
		listed++
		require.Equal(s.t, s.knows.Closed(title), newest.Withdrawn, "whether %s is withdrawn", title)
		require.Equal(s.t, s.knows.Protected(title), newest.Protection != "", "whether %s is protected", title)
		require.Contains(s.t, s.knows.Newest(title), filmOf(newest), "the newest film of %s", title)
		dropped := newest.Name == "" && s.knows.WasDeleted(title) // a ledger may drop a name with the last film
		if names := s.knows.Names(title); names != nil && !dropped {
			require.Contains(s.t, names, newest.Name, "the name of %s", title)
		}
		decided := s.knows.OnAir(title)
		if len(decided) > 0 {
			require.Contains(s.t, decided, filmOf(s.live.onAir(s.t, id)), "the film that viewers of %s get", title)
		}
		disputed := s.live.isDisputed(s.t, id)
		if len(decided) == 0 {
			require.True(s.t, disputed || newest.Withdrawn, "%s plays a film that no decision has on air, and the status is silent", title)
		}
		if s.knows.NeedsDecision(title) {
			require.True(s.t, disputed, "the status must name %s", title)
		} else if !s.knows.Forked(title) && !s.knows.Stands(mergetest.Delete, title) { // a deletion may have missed a film
			require.False(s.t, disputed, "the decisions about %s have one order", title)
		}
	}
	require.Equal(s.t, listed, s.live.TitleCount())
}

func TestRandomLossesAndMergesAgreeWithTheOracle(t *testing.T) {
	const shards = 8
	for shard := range uint64(shards) {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			t.Parallel()
			for seed := shard; seed < *histories; seed += shards {
				tell(t, *firstSeed+seed)
			}
		})
	}
}

// In these histories, the only choice that would put two others in order was forgotten with a deleted title.
func TestHistoriesInWhichADeletionForgetsAChoice(t *testing.T) {
	for _, seed := range []uint64{36229, 64240} {
		tell(t, seed)
	}
}

// Two logs each delete one of two revisions that share a track, so no tombstone names the track. Its plan is then imported again.
func TestAStandInThatIsImportedAgainNeverHasTheContentOfATombstone(t *testing.T) { tell(t, 923058) }

// A log hears of the title's deletion from a disk, and drops its name. Another log's film then brings the title back.
func TestAHistoryInWhichADeletionTakesTheNameAlong(t *testing.T) { tell(t, 2138) }

func tell(t *testing.T, seed uint64) {
	s := &story{t: t, random: rand.New(rand.NewPCG(seed, 0)), live: empty(), mirror: empty()}
	defer func() {
		if t.Failed() {
			t.Logf("seed %d: %s", seed, strings.Join(s.steps, "; "))
		}
	}()
	s.live.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, true)}})
	s.access(ledger.PrewarmPaused, true) // all copies have this in their past
	s.copies = []storyCopy{s.copy()}
	for range 96 {
		s.step()
		s.check()
	}
}
