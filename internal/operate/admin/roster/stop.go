package roster

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// stoppingPrefix marks the boot of a node that has leave to stop. The node counts as down until the
// ledger names another boot. The mark is in the ledger because the node may be the coordinator.
const stoppingPrefix = "stopping/"

// stopsWithin is how long a coordinator believes a mark. By then the node has stopped, or never heard its answer.
const stopsWithin = 30 * time.Second

// Stop gets this node leave to stop for a restart. It is refused if the rest could not commit.
func (r *Roster) Stop(ctx context.Context) error {
	err := r.askOf(ctx, stop, r.Net.Self())
	if errors.Is(err, errOlderCoordinator) {
		return nil // which leaves the check to the command
	}
	return err
}

// stop marks the node before it checks, so that of two coordinators at least one sees both marks.
func (r *Roster) stop(ctx context.Context, id member.ID) error {
	name := stoppingPrefix + id.String()
	if err := r.set(ctx, ledger.Setting{Name: name, Value: bootValue(r.Ledger.Boot(id))}); err != nil {
		return err
	}
	delete(r.markedAt, id)
	away := r.stopping()
	err := r.Consensus.Spare(ctx, append(slices.Clip(away), id)...)
	// A refusal takes seconds, in which a node that was restarting may have come back.
	if stillAway := r.stopping(); err != nil && len(stillAway) < len(away) {
		err = r.Consensus.Spare(ctx, append(stillAway, id)...)
	}
	if err != nil {
		r.unmark(ctx, name)
	}
	return err
}

func bootValue(boot member.Boot) []byte { return binary.BigEndian.AppendUint64(nil, uint64(boot)) }

// sighting is when this node first saw a boot marked.
type sighting struct {
	boot member.Boot
	at   time.Time
}

// stopping lists the nodes that have leave to stop, and are not back.
func (r *Roster) stopping() (ids []member.ID) {
	for _, id := range nodesUnder(r.Ledger, stoppingPrefix) {
		boot := r.Ledger.Boot(id)
		if value, _ := r.Ledger.Setting(stoppingPrefix + id.String()); !slices.Equal(value, bootValue(boot)) {
			continue
		}
		if seen, ok := r.markedAt[id]; !ok || seen.boot != boot {
			r.markedAt[id] = sighting{boot, time.Now()}
		}
		if time.Since(r.markedAt[id].at) < stopsWithin {
			ids = append(ids, id)
		}
	}
	return ids
}
