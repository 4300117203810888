package present

import (
	"context"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// askedAtOnce is how many members a node asks in one round, besides the coordinator. In an outage every node asks.
const askedAtOnce = 2

// News is what a node knows. Records of segments are no decisions: the survivors of a lost majority
// differ by a few of them, and must all go on serving.
type News struct {
	History member.History  `cbor:"1,keyasint"`
	Applied member.LogIndex `cbor:"2,keyasint"`
	Decided member.LogIndex `cbor:"3,keyasint"` // the last change of the catalogue or of access, or a later entry
}

// Tell answers another node, once this one has applied an index or ctx has ended.
func (w *Watch) Tell(ctx context.Context, awaited member.LogIndex) News {
	for w.Ledger.Applied() < awaited && sleep.For(ctx, poll) {
		continue
	}
	return News{w.Consensus.History(), w.Ledger.Applied(), member.LogIndex(w.decided.Load())}
}

func (w *Watch) followDecisions() {
	access := w.Ledger.SettingsUnder(w.Access...)
	w.Ledger.Watch(func(change ledger.Change) {
		before := access
		if change.Settings || change.Restored {
			access = w.Ledger.SettingsUnder(w.Access...)
		}
		if change.Catalog || change.Restored || change.Settings && !reflect.DeepEqual(before, access) {
			w.noteDecision(change.Index)
		}
	})
	w.noteDecision(w.Ledger.Applied())
}

func (w *Watch) noteDecision(index member.LogIndex) {
	w.noting.Lock()
	defer w.noting.Unlock()
	raise(&w.decided, index)
	w.Consensus.NoteDecision(member.LogIndex(w.decided.Load()))
}

func raise(highest *atomic.Uint64, to member.LogIndex) {
	for was := highest.Load(); was < uint64(to) && !highest.CompareAndSwap(was, uint64(to)); {
		was = highest.Load()
	}
}

// survey asks the coordinator, and the other members in turn.
func (w *Watch) survey(ctx context.Context, round int) {
	told, _ := w.Consensus.LeadersDecision()
	raise(&w.heardOf, told)
	began, others := time.Now(), w.others()
	leader, _ := w.Consensus.Leader()
	asked := map[member.ID]bool{leader: true}
	for i := range min(askedAtOnce, len(others)) {
		asked[others[(int(w.Self)+round*askedAtOnce+i)%len(others)]] = true
	}
	delete(asked, member.None)
	var asking sync.WaitGroup
	for node := range asked {
		asking.Go(func() {
			if news, err := w.Ask(ctx, node, 0); err == nil && news.History == w.Consensus.History() {
				if raise(&w.heardOf, news.Decided); node == leader {
					w.toldAt.Store(&began)
				}
			}
		})
	}
	asking.Wait()
}

// Lacking lists the members that have not said, before ctx ends, that they have this node's last decision.
// It does not wait for those that are not up.
func (w *Watch) Lacking(ctx context.Context, up member.Set) []member.ID {
	decided, others := member.LogIndex(w.decided.Load()), w.others()
	var asking sync.WaitGroup
	for i, node := range others {
		if up.Has(node) {
			asking.Go(func() {
				if news, err := w.Ask(ctx, node, decided); err == nil && news.History == w.Consensus.History() && news.Applied >= decided {
					others[i] = member.None
				}
			})
		}
	}
	asking.Wait()
	return slices.DeleteFunc(others, func(id member.ID) bool { return id == member.None })
}

func (w *Watch) others() (ids []member.ID) {
	for _, m := range w.Consensus.Members() {
		if m.ID != w.Self {
			ids = append(ids, m.ID)
		}
	}
	return ids
}
