// Package directory tells workers what they must know of a cluster that they are no members of.
//
// A member learns who the coordinator is from consensus, and where copies may go from its ledger. A worker
// has neither. It trades its token for a certificate at any member (enrol.go), and then keeps a long poll open
// at two members, which answer whenever their directory changes (publish.go, follow.go). So the coordinator
// does none of this work, no single member's loss keeps a worker from finding the next one, and no member
// stores anything about a worker.
package directory

import (
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/storage/room"
)

// Directory is the cluster as one member knows it. It has only what seldom changes, since each change goes to every
// worker.
type Directory struct {
	History     member.History  `cbor:"1,keyasint"`
	Epoch       member.Epoch    `cbor:"2,keyasint"`
	Coordinator member.ID       `cbor:"3,keyasint"` // None if the member knows of none
	Members     []member.Member `cbor:"4,keyasint"`

	Up       member.Set   `cbor:"5,keyasint,omitempty"`
	Draining member.Set   `cbor:"6,keyasint,omitempty"`
	Room     room.Outlook `cbor:"7,keyasint"` // only its sets of nodes that take no copies, or are short of room
	// Builds lists the encoders that the most popular titles need.
	Builds []string `cbor:"8,keyasint,omitempty"`

	// Authority has signed this member's certificate. Authorities are all that the member trusts, oldest first:
	// there are several during "wick secret rotate".
	Authority   peer.Authority   `cbor:"9,keyasint,omitzero"`
	Authorities []peer.Authority `cbor:"10,keyasint,omitempty"`

	// Shares is nil if the cluster has never been divided.
	Shares *share.Table `cbor:"11,keyasint,omitempty"`
}

// follows reports whether a directory names a coordinator that is no older than another's.
func (d *Directory) follows(other *Directory) bool {
	return d.Coordinator != member.None && d.History == other.History && d.Epoch >= other.Epoch
}
