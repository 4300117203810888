package ledger

import (
	"encoding/binary"
	"errors"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A sender that hears no answer sends its command again, so the log can hold it twice, with other
// commands between. The ledger remembers the results of the latest commands that have a nonce, and
// answers a repeat from there. Otherwise a repeated pause would undo a later resume.

// remembered is far more than a cluster's operators and nodes send in the minute that a sender keeps trying.
const remembered = 1 << 15

func nonceKey(nonce []byte) []byte { return append([]byte{spaceResult}, nonce...) }

func ringKey(count uint64) []byte {
	return binary.BigEndian.AppendUint16([]byte{spaceNonce}, uint16(count%remembered))
}

// earlierResult fills in the result if the entry is a repeat.
func (l *Ledger) earlierResult(e *entry, result *Result) (repeat bool, err error) {
	if len(e.Nonce) == 0 {
		return false, nil
	}
	value, repeat, err := l.db.get(nonceKey(e.Nonce))
	if repeat {
		err = decode(value, result)
	}
	return repeat, err
}

// remember keeps a result in the place of the oldest.
func (t *txn) remember(nonce []byte, result *Result) error {
	if len(nonce) == 0 {
		return nil
	}
	place := ringKey(t.nonces)
	oldest, taken, err := t.ledger.db.get(place)
	if taken {
		t.batch.remove(nonceKey(oldest))
	}
	if taken && t.version >= member.Version6 {
		t.batch.set(nameKey(t.nonces-remembered), binary.BigEndian.AppendUint64(nil, uint64(termIDOf(oldest))))
	}
	t.nonces++
	t.batch.set(place, nonce)
	t.batch.set(nonceKey(nonce), must(encoding.Marshal(result)))
	t.batch.set([]byte{spaceCounts}, t.encodeCounts())
	return errors.Join(err, t.extendTrail(nonce))
}
