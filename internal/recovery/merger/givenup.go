package merger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/recovery/decisions"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A member that a recovery gave up may return with the only record of a takedown. It can commit nothing, and
// the operator will soon empty its folder. So the coordinator reads its file and merges that, as the member
// itself would after a start with only its segments.

const (
	readDiskPath    = "/v8/read-disk"
	readDiskTimeout = 5 * time.Second
	givenUpPoll     = time.Second
)

type diskRange struct {
	Offset uint64 `cbor:"1,keyasint"`
	Size   uint32 `cbor:"2,keyasint"`
}

// readOwnDisk answers only on the side of a split that has lost, so that decisions flow one way.
func (m *Merger) readOwnDisk(_ context.Context, _ member.ID, part diskRange) ([]byte, error) {
	if !m.Superseded() {
		return nil, errors.New("this node's history goes on")
	}
	return m.Decisions.ReadAt(int(part.Offset), int(part.Size))
}

// mergeGivenUpDisks merges the file of each member that follows another history, once, until ctx ends.
func (m *Merger) mergeGivenUpDisks(ctx context.Context) {
	merged := map[member.ID]bool{}
	complain := rate.Sometimes{Interval: time.Minute}
	for sleep.UntilTick(ctx, givenUpPoll) {
		if leader, _ := m.Consensus.Leader(); leader != m.Self || !m.Consensus.History().Recovered() {
			continue
		}
		apart := m.Apart()
		maps.DeleteFunc(merged, func(id member.ID, _ bool) bool { return !slices.Contains(apart, id.String()) })
		for _, node := range m.Consensus.Members() {
			if merged[node.ID] || !slices.Contains(apart, node.ID.String()) {
				continue
			}
			err := m.mergeGivenUpDisk(ctx, node.ID)
			merged[node.ID] = err == nil
			if err != nil && ctx.Err() == nil {
				complain.Do(func() {
					m.Log.Warn("could not merge the takedowns of a given-up node yet", "node", node.ID, "error", err)
				})
			}
		}
	}
}

func (m *Merger) mergeGivenUpDisk(ctx context.Context, node member.ID) error {
	file, err := m.openRemoteDisk(ctx, node, readDiskPath)
	if err != nil {
		return err
	}
	return m.mergeDisk(ctx, file)
}

func (m *Merger) openRemoteDisk(ctx context.Context, node member.ID, path string) (*decisions.File, error) {
	return decisions.OpenRemote(func(offset, size int) (data []byte, err error) {
		ctx, cancel := context.WithTimeout(ctx, readDiskTimeout)
		defer cancel()
		err = m.CallPeer(ctx, node, path, diskRange{uint64(offset), uint32(size)}, &data)
		return data, err
	})
}
