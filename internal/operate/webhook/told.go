package webhook

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
)

// shards is how many settings hold what one receiver was told, so that one event rewrites few bytes.
const shards = 256

// notice is the last event about a subject that was sent, or was about to be.
type notice struct {
	_         struct{} `cbor:",toarray"`
	Version   uint64   // of the fact
	Serial    uint32   // random, so that a state that returns has a new id, even after a restore
	Delivered bool
}

// told is what one receiver was told.
type told struct {
	hook    Hook
	encoded [shards][]byte
	notices [shards]map[subject]notice // nil until it is needed
	unsaved map[int]bool               // shards
	settled []string                   // the names of doubts that are to be deleted
}

func shardOf(s subject) int { return int(crc32.ChecksumIEEE([]byte(s.Title)) % shards) }

func (t *told) settingName(shard int) string {
	return t.hook.stateName(fmt.Sprintf("told/%02x", shard))
}

func loadTold(l *ledger.Ledger, hook Hook) *told {
	t := &told{hook: hook, unsaved: map[int]bool{}}
	for shard := range shards {
		t.encoded[shard], _ = l.Setting(t.settingName(shard))
	}
	return t
}

func (t *told) decoded(shard int) map[subject]notice {
	if t.notices[shard] == nil {
		t.notices[shard] = map[subject]notice{}
		_ = codec.Unmarshal(t.encoded[shard], &t.notices[shard]) // what can't be read is told again
	}
	return t.notices[shard]
}

// dropDecoded keeps only the encoded form of the shards that are saved, which is a third of the size.
func (t *told) dropDecoded() {
	for shard := range shards {
		if !t.unsaved[shard] {
			t.notices[shard] = nil
		}
	}
}

func (t *told) get(s subject) notice { return t.decoded(shardOf(s))[s] }

func (t *told) set(s subject, n notice) {
	t.decoded(shardOf(s))[s] = n
	t.unsaved[shardOf(s)] = true
}

// eventID is the same for each attempt at one event, whichever node makes it.
func (t *told) eventID(s subject) string {
	n := t.get(s)
	return fmt.Sprintf("msg_%.12x", sha256.Sum256(fmt.Appendln(nil, t.hook.id(), s.Title, n.Version, n.Serial)))
}

// takeUnsaved gives the settings that have changed since the last call.
func (t *told) takeUnsaved() (settings []ledger.Setting) {
	for shard := range t.unsaved {
		value, _ := cbor.Marshal(t.notices[shard]) // strings and numbers can't fail
		t.encoded[shard] = value
		settings = append(settings, ledger.Setting{Name: t.settingName(shard), Value: value})
	}
	for _, name := range t.settled { // last, since the settings may take several commits
		settings = append(settings, ledger.Setting{Name: name})
	}
	clear(t.unsaved)
	t.settled = nil
	return settings
}
