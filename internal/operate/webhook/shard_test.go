package webhook

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestAShardKeepsItsNoticesWhenItIsPacked(t *testing.T) {
	shard := noticeShard{}
	for i, s := range []subject{{Title: "a"}, {Title: "a", Warmth: true}, {Title: "b"}} {
		shard[s.hash()] = subjectNotice{s, notice{Version: 1<<63 + uint64(i), Serial: 1<<31 + uint32(i), Delivered: i == 1}}
	}
	older := decodeShard(shard.asCBOR())
	require.Equal(t, shard, older)
	newer := decodeShard(older.packed())
	require.Len(t, newer, len(shard))
	for hash, entry := range shard {
		require.Equal(t, entry.notice, newer[hash].notice)
	}
}

func FuzzShard(f *testing.F) {
	f.Add(noticeShard{1: {}}.packed())
	f.Add(noticeShard{1: {}}.asCBOR())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		shard := decodeShard(encoded)
		require.Len(t, decodeShard(shard.packed()), len(shard))
	})
}

// asCBOR is how ledgers before cluster version 8 hold a shard.
func (s noticeShard) asCBOR() []byte {
	notices := make(map[subject]notice, len(s))
	for _, entry := range s {
		notices[entry.subject] = entry.notice
	}
	encoded, _ := cbor.Marshal(notices) // strings and numbers can't fail
	return encoded
}
