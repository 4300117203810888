package webhook

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// The ledger can be wrong about what a receiver heard last, in two ways. A deposed coordinator's event may arrive
// after its successor's. Or the ledgers go back to snapshots, and forget the events since. The node that finds this
// out commits a doubt, and the coordinator then tells those subjects again, under new ids.

// doubt has the serial of each subject's event that may have come late. An empty one doubts every subject.
type doubt map[subject]uint32

const (
	doubtPrefix = "doubt/"
	// footprintNote has the ledger's footprint. It lies with the segments, which may stay when the ledger goes back.
	footprintNote = "webhooks-v1"
)

// Notes are small files that a node keeps apart from its ledger.
type Notes interface {
	ReadNote(name string) ([]byte, error)
	WriteNote(name string, content []byte) error
}

// raise commits a doubt unless its hook has been removed. It tries until ctx ends.
func (cfg Config) raise(ctx context.Context, hook Hook, d doubt) {
	value, _ := cbor.Marshal(d) // strings and numbers can't fail
	command := ledger.Command{
		Settings: []ledger.Setting{{Name: hook.stateName(doubtPrefix + rand.Text()), Value: value}},
		If:       []ledger.Setting{hook.Setting()},
	}
	for {
		_, err := cfg.Commit(ctx, command)
		if err == nil || !sleep.For(ctx, firstRetry) {
			return
		}
	}
}

// settleDoubts forgets the notices that are in doubt, and lists their subjects.
func (t *told) settleDoubts(l *ledger.Ledger) (forgotten []subject) {
	for _, setting := range l.Settings(t.hook.stateName(doubtPrefix)) {
		if slices.Contains(t.settled, setting.Name) {
			continue
		}
		t.settled = append(t.settled, setting.Name)
		var d doubt
		_ = codec.Unmarshal(setting.Value, &d) // one that can't be read doubts all
		for shard := range shards {
			for s, last := range t.decoded(shard) {
				late, named := d[s]
				overtaken := named && late != last.Serial
				if overtaken || len(d) == 0 {
					t.set(s, notice{})
					forgotten = append(forgotten, s)
				}
			}
		}
	}
	return forgotten
}

// watchForRollback doubts everything if the ledger lacks entries that this node had applied before it last
// stopped. It then keeps the note by which the node's next start can tell.
func (cfg Config) watchForRollback(ctx context.Context) {
	if cfg.Barrier(ctx) != nil {
		return // the node stops
	}
	noted, _ := cfg.Notes.ReadNote(footprintNote) // without it, there is nothing to go by
	if cfg.Ledger.Lacks(noted) {
		for _, hook := range All(cfg.Ledger) {
			cfg.raise(ctx, hook, doubt{})
		}
	}
	for sleep.UntilTick(ctx, lookEvery) {
		if !cfg.Ledger.Has(member.Version7) || len(All(cfg.Ledger)) == 0 {
			continue
		}
		footprint := cfg.Ledger.Footprint()
		if !bytes.Equal(footprint, noted) && cfg.Notes.WriteNote(footprintNote, footprint) == nil {
			noted = footprint
		}
	}
}
