package ledger

import (
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Reassignment has Successor owe the copy that Leaver has lost, if the holders are still From. It takes no receipt,
// since there are no bytes to hand over. The record keeps its hash and its number of holders, so the successor's
// repair treats it like any copy that its own disk has lost.
type Reassignment struct {
	_                 struct{} `cbor:",toarray"`
	Key               media.Key
	Digest            media.Digest
	From              []member.ID
	Leaver, Successor member.ID
}

func (t *txn) reassign(a *Reassignment) (Verdict, error) {
	r, verdict, err := t.compare(a.Key, a.Digest, a.From)
	if verdict != Accepted {
		return verdict, err
	}
	at := slices.Index(r.Holders, a.Leaver)
	if at < 0 || a.Successor == member.None || slices.Contains(r.Holders, a.Successor) {
		return BadCopies, nil
	}
	holders := slices.Clone(r.Holders)
	holders[at] = a.Successor
	t.swapHolders(a.Key, r, holders)
	return Accepted, nil
}
