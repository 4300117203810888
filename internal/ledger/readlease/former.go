package readlease

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node that is cut off and then removed still holds its lease, so takedowns wait for former members too.
// A former member gets no new lease. Once its last one has ended, the leader says so in the ledger,
// and later leaders need not wait for it again.

// givenUp stands for the nodes that a recovery gave up, of which its ledger may know nothing.
const givenUp = member.None

// endEvery is how often the leader looks for leases of former members that have ended.
const endEvery = time.Second

// endedSetting names the node's last boot too, since a recovered cluster may give its id out again.
func (k *Keeper) endedSetting(id member.ID) string {
	if id == givenUp {
		return "read-lease-ended/before/" + k.Consensus.History().String()
	}
	return fmt.Sprintf("read-lease-ended/%s/%x", id, uint64(k.Ledger.Boot(id)))
}

func (k *Keeper) isMember(id member.ID) bool {
	return slices.ContainsFunc(k.Consensus.Members(), func(m member.Member) bool { return m.ID == id })
}

// formerHolders lists the nodes that are no members any more, and whose lease is not known to have ended.
func (k *Keeper) formerHolders() []member.ID {
	ids := k.Ledger.BootedNodes()
	if k.Consensus.History().GaveUpNodes() {
		ids = append(ids, givenUp)
	}
	return slices.DeleteFunc(ids, func(id member.ID) bool {
		_, ended := k.Ledger.Setting(k.endedSetting(id))
		return ended || k.isMember(id)
	})
}

func (k *Keeper) possibleHolders() []member.ID {
	ids := k.formerHolders()
	for _, m := range k.Consensus.Members() {
		ids = append(ids, m.ID)
	}
	return ids
}

func (k *Keeper) keepEndingLeases(ctx context.Context) {
	for sleep.For(ctx, endEvery) {
		if leader, _ := k.Consensus.Leader(); leader == k.Self {
			_ = errors.Join(k.endLeases(ctx), k.endLostLeases(ctx), k.endUnknownLeases(ctx)) // they are tried again
		}
	}
}

func (k *Keeper) endLeases(ctx context.Context) error {
	former := k.formerHolders()
	if len(former) == 0 || k.Ledger.AwaitsRestore(k.Consensus.History()) { // whose backup may know of a longer lease
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	leases, err := k.listLeases(ctx)
	if err != nil {
		return err
	}
	var cmd ledger.Command
	for _, id := range former {
		if leases.Left[id] == 0 && !k.isMember(id) {
			cmd.Settings = append(cmd.Settings, ledger.Switch(k.endedSetting(id), true))
		}
	}
	if len(cmd.Settings) > 0 {
		_, err = k.Commit(ctx, cmd)
	}
	return err
}
