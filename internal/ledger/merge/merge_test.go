package merge

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// The model forks, loses, copies and merges states at random. Its oracle knows nothing of stamps or
// trails: it numbers the events, and remembers which ones each had come after.

type eventKind int

const (
	withdrawal eventKind = iota
	release
	rename
	importing
	deletion
	issue
	revocation
	eventKinds
)

type event struct {
	kind    eventKind
	title   media.TitleID
	content Content
	after   map[int]bool
}

// about is the value that the event decides, or nothing.
func (e event) about() string {
	values := map[eventKind]string{withdrawal: "withdrawn", release: "withdrawn", rename: "name", issue: "token", revocation: "token"}
	if value, decides := values[e.kind]; decides {
		return value + " " + string(e.title)
	}
	return ""
}

// replica is a ledger, a backup or a disk, with the oracle's view of it.
type replica struct {
	State
	holds map[int]bool // the events of which it has a record
	after map[int]bool // the events that it is known to follow
}

func (r replica) join(other replica) replica {
	joined := replica{Join(r.State, other.State), map[int]bool{}, map[int]bool{}}
	for _, side := range []replica{r, other} {
		maps.Copy(joined.holds, side.holds)
		maps.Copy(joined.after, side.after)
	}
	return joined
}

type world struct {
	random *rand.Rand
	events []event
	live   replica
	now    Stamp
	copies []replica
	// reuseTermID plants a bug: a ledger that is rolled back goes on as bare indexes would.
	reuseTermID bool
}

func (w *world) pick() replica { return w.copies[w.random.IntN(len(w.copies))] }

func (w *world) newTerm() {
	if w.reuseTermID && len(w.live.Heads) > 0 {
		w.now = w.live.Heads[0]
		return
	}
	w.now = Stamp{TermID: TermID(w.random.Uint64()), Index: member.LogIndex(w.random.IntN(20))}
}

func (w *world) decide() {
	w.now.Index++
	number := len(w.events)
	e := event{kind: eventKind(w.random.IntN(int(eventKinds))), title: media.TitleID(fmt.Sprint("t", w.random.IntN(3))), after: w.live.after}
	change := State{Heads: []Stamp{w.now}}
	for _, head := range w.live.Heads {
		if head.TermID != w.now.TermID {
			change.Trail = append(change.Trail, Link{From: w.now, After: head})
		}
	}
	title := Title{ID: e.title}
	switch e.kind {
	case withdrawal, release:
		title.Access = Decided(w.now, map[eventKind]Access{withdrawal: Withdrawn, release: Open}[e.kind])
	case rename:
		title.Name = Decided(w.now, fmt.Sprint(number))
	case importing: // every film takes the same id
		e.content = Content(fmt.Sprint("film", w.random.IntN(4)))
		title.Revisions = []Revision{{Content: e.content, ID: e.title}}
	case deletion:
		e.content = Content(fmt.Sprint("film", w.random.IntN(4)))
		title.Tombstones = []Tombstone{{Content: e.content, ID: e.title}}
	case issue:
		change.Credentials = map[string]Value[Secret]{string(e.title): Decided(w.now, Secret(fmt.Sprint(number)))}
	case revocation:
		change.Credentials = map[string]Value[Secret]{string(e.title): Decided(w.now, Secret(""))}
	}
	change.Titles = []Title{title}
	w.events = append(w.events, e)
	w.live = w.live.join(replica{change, map[int]bool{number: true}, map[int]bool{number: true}})
}

// onDisk leaves out names and revisions, as a disk does.
func (w *world) onDisk(r replica) replica {
	r.Titles, r.holds = slices.Clone(r.Titles), maps.Clone(r.holds)
	for i := range r.Titles {
		r.Titles[i].Name, r.Titles[i].Revisions = nil, nil
	}
	maps.DeleteFunc(r.holds, func(n int, _ bool) bool { return w.events[n].kind == rename || w.events[n].kind == importing })
	return r
}

func (w *world) step() {
	switch n := w.random.IntN(12); {
	case n < 5:
		w.decide()
	case n < 7:
		w.copies = append(w.copies, w.live)
	case n < 8:
		w.copies = append(w.copies, w.onDisk(w.live))
	case n < 10:
		w.live = w.live.join(w.pick())
	case n < 11:
		w.newTerm()
	default: // every ledger is lost or rolled back
		w.live = w.pick()
		w.newTerm()
	}
}

// expected lists the facts that the live state must hold.
func (w *world) expected() map[string]bool {
	facts, buried := map[string]bool{}, map[string]bool{}
	for n := range w.live.holds {
		if e := w.events[n]; e.kind == deletion {
			buried[fmt.Sprint(e.title, e.content)] = true
		}
	}
	for n := range w.live.holds {
		e, replaced := w.events[n], false
		for other := range w.live.holds {
			if w.events[other].about() == e.about() && w.events[other].after[n] {
				replaced = true
			}
		}
		switch {
		case e.kind == importing:
			facts[fmt.Sprint("plays ", e.title, e.content)] = !buried[fmt.Sprint(e.title, e.content)]
		case e.kind == deletion, replaced:
		case e.kind == withdrawal, e.kind == release:
			facts[fmt.Sprint(e.about(), " ", e.kind == withdrawal)] = true
		case e.kind == revocation:
			facts[e.about()+" "] = true
		default:
			facts[fmt.Sprint(e.about(), " ", n)] = true
		}
	}
	maps.DeleteFunc(facts, func(_ string, holds bool) bool { return !holds })
	return facts
}

func (w *world) actual() map[string]bool {
	facts := map[string]bool{}
	for _, t := range w.live.Titles {
		for _, r := range t.Revisions {
			facts[fmt.Sprint("plays ", t.ID, r.Content)] = true
		}
		for _, d := range t.Access {
			facts[fmt.Sprintf("withdrawn %s %v", t.ID, d.Value == Withdrawn)] = true
		}
		for _, d := range t.Name {
			facts[fmt.Sprintf("name %s %s", t.ID, d.Value)] = true
		}
	}
	for name, value := range w.live.Credentials {
		for _, d := range value {
			facts[fmt.Sprintf("token %s %s", name, d.Value)] = true
		}
	}
	return facts
}

func newWorld(seed uint64) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), copies: []replica{{}}}
	w.newTerm()
	return w
}

const histories, steps = 1500, 60

func TestAStateHoldsExactlyTheDecisionsThatNoKnownOneFollowed(t *testing.T) {
	for seed := range uint64(histories) {
		w := newWorld(seed)
		for range steps {
			w.step()
			require.Equal(t, w.expected(), w.actual(), "seed %d", seed)
		}
	}
}

func TestTheOrderOfJoinsDoesNotMatter(t *testing.T) {
	for seed := range uint64(histories) {
		w := newWorld(seed)
		for range steps {
			w.step()
		}
		a, b, c := w.pick().State, w.pick().State, w.live.State
		require.Equal(t, Join(a, b), Join(b, a), "seed %d", seed)
		require.Equal(t, Join(Join(a, b), c), Join(a, Join(b, c)), "seed %d", seed)
		require.Equal(t, Join(a, c), Join(Join(a, c), a), "seed %d", seed)
	}
}

func TestTheOracleCatchesStampsThatAreBareIndexes(t *testing.T) {
	caught := 0
	for seed := range uint64(100) {
		w := newWorld(seed)
		w.reuseTermID = true
		for range steps {
			w.step()
			if !maps.Equal(w.expected(), w.actual()) {
				caught++
				break
			}
		}
	}
	require.Positive(t, caught)
}

func TestTheStricterOfTwoSurvivorsActs(t *testing.T) {
	here, there := Stamp{TermID: 1, Index: 9}, Stamp{TermID: 2, Index: 5}
	open := Title{Access: Decided(here, Open), From: Decided(here, media.Date(10)), Until: Decided(here, media.Date(0))}
	strict := Title{Access: Decided(there, Withdrawn), From: Decided(there, media.Date(20)), Until: Decided(there, media.Date(30))}

	unordered := open.Join(strict, NewOrder(nil))
	require.Equal(t, media.Availability{Withdrawn: true, From: 20, Until: 30}, unordered.Availability())
	require.True(t, unordered.AccessDisputed())

	ordered := open.Join(strict, NewOrder(Trail{{From: here, After: there}}))
	require.Equal(t, media.Availability{From: 10}, ordered.Availability())
	require.False(t, ordered.AccessDisputed())
}

func FuzzParseStamp(f *testing.F) {
	f.Add(Stamp{TermID: 0xabc, Index: 17}.String())
	f.Add("-")
	f.Fuzz(func(t *testing.T, text string) {
		stamp, err := ParseStamp(text)
		if err != nil {
			return
		}
		again, err := ParseStamp(stamp.String())
		require.NoError(t, err)
		require.Equal(t, stamp, again)
	})
}
