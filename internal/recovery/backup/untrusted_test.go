package backup

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// withUntrusted merges the disk of a node that was left out.
func (c cluster) withUntrusted(t *testing.T, disk merge.Source) {
	source, err := Restrictions(c.Ledger, disk, merge.TermID(rand.Uint64()))
	require.NoError(t, err)
	c.with(t, source)
}

// readLeftOut merges a copy's disk into a copy of the cluster, as one that is not trusted. That must take down all
// that a trusted merge would, and neither loosen nor destroy anything.
func (s *story) readLeftOut(other storyCopy) {
	c, trusted := s.live.rolledBack(s.t, s.live.snapshot(s.t)), s.knows.TakeIn(other.knows.OnDisk())
	c.term += 1 << 20
	c.withUntrusted(s.t, other.disk)
	for _, title := range storyTitles {
		was, now := s.live.current(s.t, media.TitleID(title)), c.current(s.t, media.TitleID(title))
		require.Equal(s.t, s.knows.Films(title), s.checkRevisions(c, s.knows, title), "the films of %s", title)
		if was == nil {
			continue
		}
		require.Equal(s.t, was.Protection, now.Protection)
		losesFilm := !subset(s.knows.Films(title), trusted.Films(title))
		losesClear := trusted.Protected(title) && was.Protection == ""
		if was.Withdrawn || trusted.Closed(title) || losesFilm || losesClear {
			require.True(s.t, now.Withdrawn, "%s plays", title)
		}
		if s.knows.Follows(other.knows) {
			require.Equal(s.t, was.Withdrawn, now.Withdrawn, "a disk with no news has withdrawn %s", title)
		}
	}
}

func subset(some, all []int) bool {
	has := map[int]bool{}
	for _, film := range all {
		has[film] = true
	}
	for _, film := range some {
		if !has[film] {
			return false
		}
	}
	return true
}

func TestAnUntrustedDiskOnlyNarrowsDates(t *testing.T) {
	dates := func(from, until media.Date) ledger.Command {
		return edit(ledger.Edit{ID: "a", From: &from, Until: &until})
	}
	for _, c := range []struct{ from, until, wantFrom, wantUntil media.Date }{
		{from: 15, until: 25, wantFrom: 15, wantUntil: 20},
		{from: 5, until: 18, wantFrom: 10, wantUntil: 18},
		{wantFrom: 10, wantUntil: 20},
	} {
		lost := empty().must(t, replaceWith(first)).must(t, dates(10, 20))
		next := lost.recovered(t, lost.snapshot(t))
		next.withUntrusted(t, lost.must(t, dates(c.from, c.until)).note(t))
		require.Equal(t, media.Availability{From: c.wantFrom, Until: c.wantUntil}, next.current(t, "a").Availability)
	}
}

func TestAnUntrustedDiskWithdrawsATitleThatIsImportedLater(t *testing.T) {
	lost := empty().must(t, replaceWith(first))
	backup, next := lost.backUp(t), lost.recovered(t, nil)
	next.withUntrusted(t, lost.must(t, withdraw("a", true)).note(t))
	next.merge(t, backup, keyOf(1))
	require.True(t, next.current(t, "a").Withdrawn)
}
