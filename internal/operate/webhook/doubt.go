package webhook

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// The ledger can be wrong about what a receiver heard last, in two ways. A deposed coordinator's event may arrive
// after its successor's. Or the ledgers go back to snapshots, and forget the events since. The node that finds this
// out commits a doubt, and the coordinator then tells those subjects again, under new ids.

// doubt has the serial of each subject's event that may have come late. An empty one doubts every subject.
type doubt map[subject]uint32

const doubtPrefix = "doubt/"

// raise commits a doubt unless its hook has been removed.
func (cfg Config) raise(ctx context.Context, hook Hook, d doubt) {
	value, _ := cbor.Marshal(d) // strings and numbers can't fail
	cfg.insist(ctx, ledger.Command{
		Settings: []ledger.Setting{{Name: hook.stateName(doubtPrefix + rand.Text()), Value: value}},
		If:       []ledger.Setting{hook.Setting()},
	})
}

// insist commits a command, and tries until ctx ends.
func (cfg Config) insist(ctx context.Context, command ledger.Command) {
	for {
		_, err := cfg.Commit(ctx, command)
		if err == nil || !sleep.For(ctx, firstRetry) {
			return
		}
	}
}

// settleDoubts forgets the notices that are in doubt, and lists their subjects.
func (t *told) settleDoubts(facts factTree) (forgotten []subject) {
	for _, setting := range t.ledger.Settings(t.hook.stateName(doubtPrefix)) {
		if slices.Contains(t.settled, setting.Name) {
			continue
		}
		t.settled = append(t.settled, setting.Name)
		var d doubt
		_ = codec.Unmarshal(setting.Value, &d) // one that can't be read doubts all
		if len(d) == 0 {
			t.forgetAll()
			forgotten = facts.subjects()
		}
		for s, late := range d {
			if t.get(s).Serial != late { // it has overtaken a later event
				t.set(s, notice{})
				forgotten = append(forgotten, s)
			}
		}
	}
	return forgotten
}

func (t *told) forgetAll() {
	for shard := range shards {
		if len(t.decoded(shard)) > 0 {
			t.notices[shard], t.unsaved[shard] = noticeShard{}, true
		}
	}
}
