package readlease

import (
	"context"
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

// earlierSetting holds the longest lease that a backup or a disk has shown, and that the ledger had lost.
func earlierSetting(h member.History) string { return "earlier-read-lease/" + h.String() }

func earlierLength(l *ledger.Ledger, h member.History) (time.Duration, ledger.Setting) {
	noted := ledger.Setting{Name: earlierSetting(h)}
	noted.Value, _ = l.Setting(noted.Name)
	length, _ := time.ParseDuration(string(noted.Value)) // zero if there is none
	return length, noted
}

// NoteEarlierLength gives the command which says that nodes may have leases of a length that the ledger had
// lost. Those are the nodes that a recovery gave up, and any member that has been silent since.
// It reports false if takedowns allow for that already.
func NoteEarlierLength(l *ledger.Ledger, h member.History, length Length) (_ ledger.Command, isNews bool) {
	known, noted := earlierLength(l, h)
	longer := ledger.Setting{Name: noted.Name, Value: []byte(length.Longest().String())}
	isNews = length.Longest() > max(known, min(DefaultLength, LengthIn(l).Longest()))
	return ledger.Command{If: []ledger.Setting{noted}, Settings: []ledger.Setting{longer}}, isNews
}

// earlierLengthInForce is zero once all leases of that length are recorded as ended.
func (k *Keeper) earlierLengthInForce() time.Duration {
	if _, ended := k.Ledger.Setting(k.endedSetting(givenUp)); ended {
		return 0
	}
	length, _ := earlierLength(k.Ledger, k.Consensus.History())
	return length
}

func (k *Keeper) earlierLeases() map[member.ID]time.Duration {
	return k.grants.unrenewed(k.earlierLengthInForce(), k.Consensus.History().GaveUpNodes())
}

// endedSetting names the node's last boot too, since a recovered cluster may give its id out again.
func (k *Keeper) endedSetting(id member.ID) string {
	if id == givenUp {
		earlier, _ := k.Ledger.Setting(earlierSetting(k.Consensus.History())) // news of a longer lease voids the end
		return "read-lease-ended/before/" + k.Consensus.History().String() + string(earlier)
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
			_ = k.endLeases(ctx) // it is tried again
		}
	}
}

func (k *Keeper) endLeases(ctx context.Context) error {
	former := k.formerHolders()
	if k.earlierLengthInForce() > 0 && !slices.Contains(former, givenUp) {
		former = append(former, givenUp)
	}
	if len(former) == 0 || k.Ledger.AwaitsRestore(k.Consensus.History()) { // whose backup may know of a longer lease
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	names := map[member.ID]string{} // from before the list, which allows for no later news of a length
	for _, id := range former {
		names[id] = k.endedSetting(id)
	}
	leases, err := k.listLeases(ctx)
	if err != nil {
		return err
	}
	var cmd ledger.Command
	for _, id := range former {
		othersMayHoldOne := id == givenUp && len(k.earlierLeases()) > 0
		if leases.Left[id] == 0 && !k.isMember(id) && !othersMayHoldOne {
			cmd.Settings = append(cmd.Settings, ledger.Switch(names[id], true))
		}
	}
	if len(cmd.Settings) > 0 {
		_, err = k.Commit(ctx, cmd)
	}
	return err
}
