package ledger

import (
	"encoding/binary"
	"errors"
)

// A nonce makes one node's attempts count once. But a client may repeat its request at another node, and two
// nodes may both send a step of a staged change. Their commands have different nonces and the same Command.Once,
// which is a key that each sender derives. The ledger keeps the results of the latest keys in a ring.

// keptKeys is how many keys the ring holds. A request with an Idempotency-Key takes two.
const keptKeys = 1 << 16

func onceKey(key []byte) []byte { return append([]byte{spaceOnce}, key...) }

// ResultOf gives the result of the command that was applied under a key, unless that is long ago.
func (l *Ledger) ResultOf(key []byte) (result Result, applied bool, err error) {
	return lookup(l.db, onceKey(key), func(value []byte) (result Result, err error) {
		err = decode(value, &result)
		return result, err
	})
}

// repeatsKey fills in the result if a command with the entry's key was applied before.
func (l *Ledger) repeatsKey(e *entry, result *Result) (bool, error) {
	if len(e.Once) == 0 {
		return false, nil
	}
	first, applied, err := l.ResultOf(e.Once)
	if applied {
		*result = first
		result.Repeated = true
	}
	return applied, err
}

// rememberKey keeps a result in the place of the oldest. A refused command did nothing, and may be tried again.
func (t *txn) rememberKey(e *entry, result *Result) error {
	mayRetry := result.Refused != "" && !e.afterSeal()
	if len(e.Once) == 0 || mayRetry {
		return nil
	}
	counter := []byte{spaceOnceRing}
	stored, _, counterErr := t.ledger.db.get(counter)
	count := (&fields{rest: stored}).number() // zero before the first
	slot := binary.BigEndian.AppendUint16([]byte{spaceOnceRing}, uint16(count%keptKeys))
	oldest, taken, err := t.ledger.db.get(slot)
	if taken {
		t.batch.remove(onceKey(oldest))
	}
	t.batch.set(counter, appendNumbers(nil, count+1))
	t.batch.set(slot, e.Once)
	t.batch.set(onceKey(e.Once), must(encoding.Marshal(result)))
	return errors.Join(counterErr, err)
}
