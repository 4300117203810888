package commit

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// stuttering is a leader that applies each entry twice, as happens when answers are lost.
type stuttering struct {
	voter
	ledger  *ledger.Ledger
	largest int
}

func (s *stuttering) Propose(_ context.Context, data []byte) (any, error) {
	s.largest = max(s.largest, len(data))
	if _, err := s.ledger.Apply(s.ledger.Applied()+1, 1, data); err != nil {
		return nil, err
	}
	return s.ledger.Apply(s.ledger.Applied()+1, 1, data)
}

func newStuttering(t *testing.T) (*stuttering, *Client) {
	leader := &stuttering{voter: voter{&election{leader: 1}, 1}, ledger: ledger.OpenMemory()}
	_, err := leader.Propose(t.Context(), ledger.Command{}.Encode())
	require.NoError(t, err)
	return leader, New(leader, peertest.New(t, 1).Net(1), leader.ledger)
}

func sourcedTitles(count, recipeBytes int) (titles []media.Title) {
	for i := range count {
		plan := media.StandInPlan(time.Minute, media.StandIn{})
		plan.StandIn, plan.Source = nil, &media.Source{Location: fmt.Sprint("/films/", i), Recipe: bytes.Repeat([]byte{1}, recipeBytes)}
		titles = append(titles, media.Title{ID: media.TitleID(fmt.Sprint("t", i)), Plan: plan})
	}
	return titles
}

func TestNoEntryOfALargeChangeIsLargerThanAPiece(t *testing.T) {
	for name, titles := range map[string][]media.Title{
		"many titles": sourcedTitles(5000, 10), "large titles": sourcedTitles(30, 100<<10), "one huge title": sourcedTitles(1, 3<<20),
	} {
		leader, client := newStuttering(t)
		result, err := client.Commit(t.Context(), ledger.Command{Titles: titles})
		require.NoError(t, err, name)
		require.Equal(t, []int{len(titles), len(titles)}, []int{result.Added, leader.ledger.TitleCount()}, name)
		require.Less(t, leader.largest, ledger.MaxPiece+100, name)
		require.Empty(t, leader.ledger.StagedChanges(), name)
	}
}

// slowLink is a leader whose entries take time by their size. It notes when each large one began and ended.
type slowLink struct {
	*stuttering
	began, ended []time.Time
}

func (s *slowLink) Propose(ctx context.Context, data []byte) (any, error) {
	if len(data) > ledger.MaxPiece/2 {
		s.began = append(s.began, time.Now())
		time.Sleep(time.Duration(len(data)) * time.Microsecond)
		s.ended = append(s.ended, time.Now())
	}
	return s.stuttering.Propose(ctx, data)
}

// Package raft's TestASmallCommitDoesNotWaitBehindALargeChange shows that saves wait for no change that is sent so.
func TestALargeChangeGoesInSmallPiecesWithRestsBetween(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader := &slowLink{stuttering: &stuttering{voter: voter{&election{leader: 1}, 1}, ledger: ledger.OpenMemory()}}
		_, err := leader.Propose(t.Context(), ledger.Command{}.Encode())
		require.NoError(t, err)
		client := New(leader, peertest.InMemory(t, 1).Net(1), leader.ledger)
		_, err = client.Commit(t.Context(), ledger.Command{Titles: sourcedTitles(1, 3<<20)})
		require.NoError(t, err)

		require.Less(t, leader.largest, 256<<10+100)
		require.GreaterOrEqual(t, len(leader.began), 12)
		for piece, next := range leader.began[1:] {
			took := leader.ended[piece].Sub(leader.began[piece])
			require.GreaterOrEqual(t, next.Sub(leader.ended[piece]), 2*took, "the rest after piece %d", piece)
		}
	})
}

func TestAChangeWhoseFirstPartIsRefusedHasNoEffect(t *testing.T) {
	leader, client := newStuttering(t)
	result, err := client.Commit(t.Context(), ledger.Command{
		If:   []ledger.Setting{{Name: "token", Value: []byte("revoked since")}},
		Then: []ledger.Command{{Titles: sourcedTitles(3, 0)}},
	})
	require.NoError(t, err)
	require.Equal(t, ledger.Unmet, result.Refused)
	require.Zero(t, leader.ledger.TitleCount())
	require.Empty(t, leader.ledger.StagedChanges())
}

func TestALaterPartSkipsOnlyTheTitlesThatARuleRefuses(t *testing.T) {
	leader, client := newStuttering(t)
	crossed := ledger.Edit{ID: "t1", From: new(media.Date(2)), Until: new(media.Date(1))}
	result, err := client.Commit(t.Context(), ledger.Command{Then: []ledger.Command{
		{Titles: sourcedTitles(3, 0), Edits: []ledger.Edit{crossed, {ID: "unknown", Name: new("x")}}},
		{Settings: []ledger.Setting{ledger.Switch("last", true)}},
	}})
	require.NoError(t, err)
	require.Equal(t, &ledger.Result{Added: 2, Skipped: []media.TitleID{"t1", "unknown"}}, result)
	require.Equal(t, 2, leader.ledger.TitleCount())
	require.Len(t, leader.ledger.Settings("last"), 1)
}
