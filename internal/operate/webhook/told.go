package webhook

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"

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
	ledger  *ledger.Ledger
	notices [shards]noticeShard // nil until it is needed
	unsaved map[int]bool        // shards
	settled []string            // the names of doubts that are to be deleted
}

func shardOf(s subject) int { return int(crc32.ChecksumIEEE([]byte(s.Title)) % shards) }

func (t *told) settingName(shard int) string {
	return t.hook.stateName(fmt.Sprintf("told/%02x", shard))
}

func loadTold(l *ledger.Ledger, hook Hook) *told {
	return &told{hook: hook, ledger: l, unsaved: map[int]bool{}}
}

func (t *told) decoded(shard int) noticeShard {
	if t.notices[shard] == nil {
		encoded, _ := t.ledger.Setting(t.settingName(shard))
		t.notices[shard] = decodeShard(encoded)
	}
	return t.notices[shard]
}

// dropDecoded leaves the shards that are saved to the ledger, where they take a third of the room.
func (t *told) dropDecoded() {
	for shard := range shards {
		if !t.unsaved[shard] {
			t.notices[shard] = nil
		}
	}
}

func (t *told) get(s subject) notice { return t.decoded(shardOf(s))[s.hash()].notice }

func (t *told) set(s subject, n notice) {
	t.decoded(shardOf(s))[s.hash()] = subjectNotice{s, n}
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
		settings = append(settings, ledger.Setting{Name: t.settingName(shard), Value: t.notices[shard].packed()})
	}
	for _, name := range t.settled { // last, since the settings may take several commits
		settings = append(settings, ledger.Setting{Name: name})
	}
	clear(t.unsaved)
	t.settled = nil
	return settings
}
