package copies

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// Custody keeps the promise behind a receipt: a copy is not deleted while the ledger could accept its receipt, or
// names this node as its holder. It is a pure state machine, and lasts for one boot.
//
// The danger is a worker that gets a receipt, pauses, and claims the segment after the copy has been swept. To
// prevent that, each receipt carries a number, Until, which never falls. A sweep first condemns its copies and
// notes the highest Until so far. It then commits a void for that number, after which the ledger refuses all of
// those receipts. A later receipt has a higher number, and takes its copy off the condemned list. So once this node
// has applied the void, a copy that is still condemned and has no record can never get one.
type Custody struct {
	Node member.ID
	Boot member.Boot

	issued    member.LogIndex // the highest Until so far
	voiding   member.LogIndex // every further Until is above this
	condemned map[disk.Copy]struct{}
}

// IssueReceipt gives a receipt, good at least until the given entry, for a copy that has just been synced.
func (k *Custody) IssueReceipt(c disk.Copy, until member.LogIndex) ledger.Receipt {
	delete(k.condemned, c)
	k.issued = max(k.issued, k.voiding+1, until)
	return ledger.Receipt{Node: k.Node, Boot: k.Boot, Until: k.issued}
}

// Condemn begins a sweep of the given copies, in place of any earlier one. It returns what the
// ledger must apply before any of them is deleted.
func (k *Custody) Condemn(strays []disk.Copy) ledger.Void {
	k.condemned = make(map[disk.Copy]struct{}, len(strays))
	for _, c := range strays {
		k.condemned[c] = struct{}{}
	}
	k.voiding = k.issued
	return ledger.Void{Node: k.Node, Boot: k.Boot, Through: k.voiding}
}

// Released reports whether no receipt for a copy can still be accepted, by what this node's replica
// says of its boot. If so, and the replica is then found not to name the node, the copy may go.
func (k *Custody) Released(c disk.Copy, boot member.Boot, voided member.LogIndex) bool {
	_, condemned := k.condemned[c]
	return condemned && boot == k.Boot && voided >= k.voiding
}
