package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/ledger/merge/mergetest"
	"github.com/wick-cluster/wick/internal/media"
)

// story runs real ledgers through random decisions, losses and merges. A film is known by its length in seconds.
type story struct {
	t      *testing.T
	random *rand.Rand
	live   cluster
	knows  mergetest.Knowledge
	films  int
	copies []storyCopy
	steps  []string
}

type storyCopy struct {
	snapshot, backup []byte
	disk             merge.Source
	knows            mergetest.Knowledge
}

var storyTitles = []string{"a", "b"}

func filmOf(title *media.Title) int { return int(title.Plan.Length().Round(time.Second).Seconds()) }

func (s *story) revisions(title string) (all []*media.Title) {
	require.NoError(s.t, s.live.EachTitle(func(revision *media.Title) bool {
		if string(revision.ID.Base()) == title {
			all = append(all, revision)
		}
		return true
	}))
	return all
}

func (s *story) say(format string, args ...any) {
	s.steps = append(s.steps, fmt.Sprintf(format, args...))
}

func (s *story) decide() {
	title := storyTitles[s.random.IntN(len(storyTitles))]
	id := media.TitleID(title)
	titleState, err := s.live.TitleState(id)
	require.NoError(s.t, err)
	choice := s.random.IntN(6)
	switch {
	case titleState.Current == nil || choice == 0:
		s.films++
		s.say("import film %d as %s", s.films, titleState.Next)
		plan := media.StandInPlan(time.Duration(s.films)*time.Second, media.StandIn{Burn: 1, BytesScale: 1})
		plan.Named = true
		s.live.must(s.t, ledger.Command{Titles: []media.Title{{ID: titleState.Next, Plan: plan}}, Edits: []ledger.Edit{{ID: id, Media: titleState.Next}}})
		s.knows = s.knows.Decide(mergetest.Import, title, s.films)
		if undeletes := titleState.Current == nil && titleState.Next != id; undeletes && !s.knows.Stands(mergetest.Withdraw, title) {
			s.access(title, false)
		}
	case choice <= 3:
		s.say("withdraw %s: %v", title, choice == 1)
		s.live.must(s.t, withdraw(id, choice == 1))
		s.access(title, choice == 1)
	case choice == 4:
		s.say("delete %s", title)
		for _, revision := range s.revisions(title) {
			s.knows = s.knows.Decide(mergetest.Bury, title, filmOf(revision))
		}
		s.live.must(s.t, ledger.Command{Delete: []ledger.Deletion{{ID: id, Whole: true}}})
		s.knows = s.knows.Decide(mergetest.Delete, title, 0)
	default:
		if oldest := s.revisions(title)[0]; oldest.Replaced {
			s.say("delete revision %s", oldest.ID)
			s.live.must(s.t, remove(oldest.ID))
			s.knows = s.knows.Decide(mergetest.Bury, title, filmOf(oldest))
		}
	}
}

func (s *story) access(title string, withdrawn bool) {
	kind := mergetest.Open
	if withdrawn {
		kind = mergetest.Withdraw
	}
	s.knows = s.knows.Decide(kind, title, 0)
}

func (s *story) step() {
	number := s.random.IntN(len(s.copies))
	other := s.copies[number]
	switch n := s.random.IntN(12); {
	case n < 6:
		s.decide()
	case n < 8:
		s.say("copy %d", len(s.copies))
		s.copies = append(s.copies, storyCopy{s.live.snapshot(s.t), s.live.backUp(s.t), s.live.note(s.t), s.knows})
	case n < 9:
		s.say("merge disk %d", number)
		s.live.with(s.t, other.disk)
		s.knows = s.knows.Join(other.knows.OnDisk())
	case n < 11:
		s.say("restore %d", number)
		s.restore(other)
	default:
		s.say("return to %d", number)
		s.live, s.knows = s.live.recovered(s.t, other.snapshot), other.knows
		s.live.term += 100 * member.Epoch(len(s.steps))
		s.live.must(s.t, ledger.Command{Settings: []ledger.Setting{ledger.Reopen(s.live.origin.History)}})
	}
}

func (s *story) restore(from storyCopy) {
	result := s.live.restoreFrom(s.t, inMemory(s.t, from.backup), keyOf(1)).Result
	require.Empty(s.t, result.LeftOut, s.steps)
	s.knows = s.knows.Join(from.knows)
}

func (s *story) actualFilms(title string) (films []int) {
	for _, revision := range s.revisions(title) {
		films = append(films, filmOf(revision))
	}
	slices.Sort(films)
	return films
}

func (s *story) check() {
	playing := 0
	for _, title := range storyTitles {
		require.Equal(s.t, s.knows.Films(title), s.actualFilms(title), "the films of %s after %q", title, s.steps)
		current := s.live.current(s.t, media.TitleID(title))
		if current == nil {
			require.False(s.t, s.knows.HasCurrent(title), "%s has no current film after %q", title, s.steps)
			continue
		}
		playing++
		require.Equal(s.t, s.knows.Closed(title), current.Withdrawn, "whether %s is withdrawn after %q", title, s.steps)
		require.Contains(s.t, s.knows.Newest(title), filmOf(current), "the current film of %s after %q", title, s.steps)
	}
	require.Equal(s.t, playing, s.live.TitleCount())
}

func TestRandomLossesAndMergesAgreeWithTheOracle(t *testing.T) {
	for seed := range uint64(400) {
		s := &story{t: t, random: rand.New(rand.NewPCG(seed, 0)), live: empty()}
		s.live.must(t, ledger.Command{Settings: []ledger.Setting{ledger.Switch(ledger.PrewarmPaused, true)}})
		s.copies = []storyCopy{{s.live.snapshot(t), s.live.backUp(t), s.live.note(t), s.knows}}
		for range 50 {
			s.step()
			s.check()
		}
	}
}
