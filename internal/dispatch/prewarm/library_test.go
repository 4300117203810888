package prewarm_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/prewarm"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// library is a planner on a real ledger's catalogue and settings. Only which segments are saved is made up.
type library struct {
	*ledger.Ledger
	*prewarm.Planner
	t      testing.TB
	now    time.Time
	saved  map[media.Key]bool
	random *rand.Rand
	read   int // titles
	nodes  int // that its fleet has, with no archive
	// monitored is a title of whose arrivals none plays.
	monitored media.TitleID
}

func id(rank int) media.TitleID { return media.TitleID(fmt.Sprint("t", rank)) }

// newLibrary has titles of so many segments, whose popularity follows Zipf's law.
func newLibrary(t testing.TB, titles, segments int, adjust ...func(*media.Title)) *library {
	l := &library{Ledger: ledger.OpenMemory(), t: t, now: time.Unix(1e9, 0), saved: map[media.Key]bool{}, random: rand.New(rand.NewPCG(1, 2))}
	l.apply(ledger.Command{})
	var rows []media.Title
	for rank := 1; rank <= titles; rank++ {
		row := media.Title{ID: id(rank), Popularity: 1 / float64(rank), Plan: standIn(segments)}
		for _, f := range adjust {
			f(&row)
		}
		rows = append(rows, row)
	}
	for batch := range slices.Chunk(rows, 1000) {
		l.apply(ledger.Command{Titles: batch})
	}
	l.elect()
	return l
}

func standIn(segments int) media.Plan {
	return media.StandInPlan(time.Duration(segments)*media.SegmentLength, media.StandIn{Burn: 1, BytesScale: 1})
}

func (l *library) elect() { l.Planner = prewarm.New(l.now, l) }

func (l *library) apply(c ledger.Command) {
	result, err := l.Apply(l.Applied()+1, 1, c.Encode())
	require.NoError(l.t, err)
	require.Empty(l.t, result.(*ledger.Result).Refused)
}

func (l *library) Saved(first media.Key, count uint32) ([]bool, error) {
	saved := make([]bool, count)
	for i := range saved {
		saved[i] = l.saved[first.At(first.Index+uint32(i))]
	}
	return saved, nil
}

// offered gives the next segments, up to about n, and leaves them unsaved.
func (l *library) offered(n int, pinned bool) (keys []media.Key) {
	next := l.Next
	if pinned {
		next = l.NextPinned
	}
	for range 100 {
		more, err := next(l.now, n-len(keys))
		require.NoError(l.t, err)
		keys = append(keys, more...)
		if len(keys) >= n {
			break
		}
	}
	return keys
}

// warm saves the next segments.
func (l *library) warm(n int, pinned bool) []media.Key {
	keys := l.offered(n, pinned)
	for _, key := range keys {
		l.saved[key] = true
	}
	return keys
}

// wait lets time pass with no slot free.
func (l *library) wait(d time.Duration) {
	for end := l.now.Add(d); l.now.Before(end); {
		l.now = l.now.Add(time.Second)
		l.Played(slices.DeleteFunc(l.Unproven(), func(id media.TitleID) bool { return id == l.monitored }))
		l.offered(0, false)
		if settings := l.Keep(l.now); settings != nil {
			l.apply(ledger.Command{Settings: settings})
		}
	}
}

// watch plays a viewer behind a CDN, of whose requests the planner hears only the misses.
func (l *library) watch(title media.TitleID, rungs int, first, count uint32, tracks ...media.Rendition) {
	l.Arrived(l.now, title, rungs)
	l.wait(time.Second)
	for _, r := range tracks {
		for i := range count {
			if key := (media.Key{Title: title, Rendition: r, Index: first + i}); !l.saved[key] {
				l.saved[key] = true
				l.Missed(key)
			}
		}
	}
}

func share(keys []media.Key, is func(media.Key) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(keys), func(k media.Key) bool { return !is(k) }))) / float64(len(keys))
}

func of(title media.TitleID) func(media.Key) bool {
	return func(k media.Key) bool { return k.Title == title }
}

func in(r media.Rendition) func(media.Key) bool {
	return func(k media.Key) bool { return k.Rendition == r }
}

func (l *library) TitlesByPopularity(after *media.Title, limit int) ([]*media.Title, error) {
	page, err := l.Ledger.TitlesByPopularity(after, limit)
	l.read += len(page)
	return page, err
}

func (l *library) Newest(id media.TitleID) (*media.Title, bool, error) {
	l.read++
	return l.Ledger.Newest(id)
}

func pinsOf(ids ...media.TitleID) (pins []prewarm.Pin) {
	for _, id := range ids {
		pins = append(pins, prewarm.Pin{ID: id})
	}
	return pins
}
