// Package room decides which nodes may store which kinds of copies, so that background work never fills a disk that
// viewers need. Each node describes its Disk in its heartbeat. The coordinator calls Assess, and sends every node
// the resulting Outlook.
//
// As a disk fills, prewarm stops first, then repair, and last the copies for viewers. What is left then is a
// reserve for the ledger.
package room

import "github.com/wick-cluster/wick/internal/cluster/member"

// Disk is what one node says of the disk that holds its copies. The zero value is a sound disk of
// unknown size, which is how a node that does not say is treated.
type Disk struct {
	Fault   string `cbor:"1,keyasint,omitempty"` // why it takes no copies
	Stalled bool   `cbor:"2,keyasint,omitempty"` // it hangs, or its node's ledger does, so its copies don't count
	// Volume is the same for nodes that share a file system.
	Volume uint64 `cbor:"3,keyasint,omitempty"`
	Free   uint64 `cbor:"4,keyasint,omitempty"` // bytes, of the whole file system
	Total  uint64 `cbor:"5,keyasint,omitempty"`
	Stored uint64 `cbor:"6,keyasint,omitempty"` // bytes of this node's copies
	Growth uint64 `cbor:"7,keyasint,omitempty"` // bytes a second that viewers have lately added
	// Burst says that they have not been at it for long, so Growth says little of the days to come.
	Burst bool `cbor:"12,keyasint,omitempty"`
	// PrewarmFloor, if the operator set it, is the free space that prewarm leaves.
	PrewarmFloor uint64 `cbor:"8,keyasint,omitempty"`
	// Recording says that all saves wait while the node records copies that outlived their ledger.
	Recording bool `cbor:"9,keyasint,omitempty"`
	// Evicts says that the node has an archive to make room in, and ArchiveFault why it can't use one now.
	Evicts       bool   `cbor:"10,keyasint,omitempty"`
	ArchiveFault string `cbor:"11,keyasint,omitempty"`
	// ArchiveUnread says why it can't read an earlier location, which stops no eviction.
	ArchiveUnread string `cbor:"13,keyasint,omitempty"`
	// InOneZone is the node's share of the segments that have both copies in one zone, if the zones are CountedIn.
	InOneZone uint64        `cbor:"14,keyasint,omitempty"`
	CountedIn member.Layout `cbor:"15,keyasint,omitempty"`
	// Voteless says that the node's log takes no entries, so that it does not count toward a majority.
	Voteless bool `cbor:"17,keyasint,omitempty"`
	// Ledger is the same file system, unless the copies have one of their own.
	Ledger Space `cbor:"16,keyasint,omitzero"`
}

const hour = 3600 // seconds

// reserve is never given to copies, because the ledger shares the disk and must go on growing.
func (d Disk) reserve() uint64 { return min(d.Total/20, max(d.Total/2000, 128<<20)) }

// PlaybackShare is the free space that only segments for viewers may take.
func (d Disk) PlaybackShare() uint64 {
	share := min(d.Total/10, max(d.Total/50, 8<<30))
	if d.PrewarmFloor > 0 { // repair must get room before prewarm does
		share = min(share, d.PrewarmFloor/2)
	}
	return max(share, d.reserve())
}

// Full reports whether the disk has no room for any copy.
func (d Disk) Full() bool { return d.Free < d.reserve() }

// takesViewers reports whether the disk has room beyond what those who are watching may yet need:
// an hour at their recent pace, but no more than half of playback's share.
func (d Disk) takesViewers() bool {
	if d.Fault != "" {
		return false
	}
	return d.Total == 0 || d.Room() >= min(d.PlaybackShare()/2, d.Growth*hour)
}

// TakesRepair reports whether the disk has room beyond playback's.
func (d Disk) TakesRepair() bool { return d.Free >= d.PlaybackShare() }

// TakesPrewarm is the part of prewarm's rule that needs no other node's word: by default it takes
// at most half of the room that the disk would have without copies.
func (d Disk) TakesPrewarm() bool {
	switch {
	case d.Total == 0:
		return true
	case d.PrewarmFloor > 0:
		return d.Free >= d.PrewarmFloor
	case d.Evicts: // a third is less than any eviction leaves, so prewarm never drives one
		return d.spare() > 2*d.Stored
	default:
		return d.spare() > d.Stored
	}
}

// Excess is how many bytes of its copies a node should evict, if so many nodes share its disk. Of the
// room that copies could have, it keeps free what viewers fill in an hour without the archive, but at
// least a quarter and at most half.
func (d Disk) Excess(sharers int) uint64 {
	n := uint64(max(1, sharers))
	could := above(n*d.Stored+d.Free, 2*d.PlaybackShare()) / n
	limit := could - min(could/2, max(could/4, d.Growth*hour))
	if !d.Evicts || d.Total == 0 || d.Stored <= limit {
		return 0
	}
	excess := d.Stored - limit + could/8    // so that the next eviction is some way off
	if floor := d.PrewarmFloor; floor > 0 { // prewarm would take back whatever is freed above its floor
		excess = min(excess, above(floor, d.Free)/n)
	}
	return excess
}

// Room is what copies may still take.
func (d Disk) Room() uint64 { return above(d.Free, d.reserve()) }

// spare is the room beyond twice playback's share. A disk with none counts as running out.
func (d Disk) spare() uint64 { return above(d.Free, 2*d.PlaybackShare()) }

func above(n, floor uint64) uint64 { return n - min(n, floor) }
