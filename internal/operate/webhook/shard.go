package webhook

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/codec"
)

// Every node holds every hook's shards in memory. So from cluster version 8 a shard is packed: it has a record of
// fixed size for each subject, however long the title's id is. Before that it is a CBOR map from subjects to notices.

const (
	// packedMark begins a packed shard, and no CBOR map.
	packedMark = "\x02"
	// recordSize is that of the subject's hash, and the notice's version, serial and flag.
	recordSize = 8 + 8 + 4 + 1
)

// noticeShard has notices by the hashes of their subjects.
type noticeShard map[uint64]subjectNotice

type subjectNotice struct {
	subject subject // unknown if the shard was packed
	notice  notice
}

// hash is stored, so it may never change.
func (s subject) hash() uint64 {
	if s.Warmth {
		return ^xxhash.Sum64String(string(s.Title))
	}
	return xxhash.Sum64String(string(s.Title))
}

// decodeShard leaves out what it can't read, which is then told again.
func decodeShard(encoded []byte) noticeShard {
	shard := noticeShard{}
	records, isPacked := bytes.CutPrefix(encoded, []byte(packedMark))
	if !isPacked {
		var notices map[subject]notice
		_ = codec.Unmarshal(encoded, &notices)
		for s, n := range notices {
			shard[s.hash()] = subjectNotice{s, n}
		}
		return shard
	}
	for r := range slices.Chunk(records, recordSize) {
		if len(r) == recordSize {
			n := notice{Version: binary.BigEndian.Uint64(r[8:]), Serial: binary.BigEndian.Uint32(r[16:]), Delivered: r[20] == 1}
			shard[binary.BigEndian.Uint64(r)] = subjectNotice{notice: n}
		}
	}
	return shard
}

func (s noticeShard) packed() []byte {
	packed := append(make([]byte, 0, len(packedMark)+len(s)*recordSize), packedMark...)
	for hash, entry := range s {
		var delivered byte
		if entry.notice.Delivered {
			delivered = 1
		}
		packed = binary.BigEndian.AppendUint64(packed, hash)
		packed = binary.BigEndian.AppendUint64(packed, entry.notice.Version)
		packed = binary.BigEndian.AppendUint32(packed, entry.notice.Serial)
		packed = append(packed, delivered)
	}
	return packed
}
