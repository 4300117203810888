package inventory

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fxamacker/cbor/v2"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

func TestNodesShareTheAddingUpAndNoneOfItIsLostWithOne(t *testing.T) {
	l, want := ledger.OpenMemory(), map[media.TitleID]int64{}
	var cmd ledger.Command
	for i := range 1000 {
		title := media.Title{ID: media.TitleID(fmt.Sprint("t", i)), Plan: media.StandInPlan(time.Minute, media.StandIn{})}
		cmd.Titles, want[title.ID] = append(cmd.Titles, title), int64(2*(i+1))
		cmd.Adopt = append(cmd.Adopt, ledger.Adoption{Key: title.Key(media.R360, 0), Record: ledger.Record{Size: uint32(i + 1), Holders: []member.ID{1, 2}}})
	}
	_, err := l.Apply(1, 1, cmd.Encode())
	require.NoError(t, err)
	var calls atomic.Int64
	sound := func(ctx context.Context, ranges []ledger.RecordRange) (map[media.TitleID]int64, error) {
		calls.Add(1)
		sent, err := cbor.Marshal(ranges)
		var received []ledger.RecordRange
		if err := errors.Join(err, codec.Unmarshal(sent, &received)); err != nil {
			panic(err)
		}
		return l.DiskBytes(ctx, received)
	}
	dead := func(context.Context, []ledger.RecordRange) (map[media.TitleID]int64, error) {
		return nil, errors.New("no answer")
	}
	for perPart, wantCalls := range map[uint64]int64{100: 3, 300: 1, 2000: 0} {
		calls.Store(0)
		got, err := sizesOf(t.Context(), l, []Peer{sound, dead, sound, sound}, perPart)
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.Equal(t, wantCalls, calls.Load())
	}
}
