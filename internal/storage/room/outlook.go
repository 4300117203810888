package room

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// longest is the most that an Outlook says the room will last, and burstHorizon as far ahead as it looks from a burst.
const (
	longest      = 365 * 24 * time.Hour
	burstHorizon = 6 * time.Hour
)

// Node is a live node, with its disk.
type Node struct {
	ID   member.ID
	Host string
	Disk
}

// Outlook is the cluster's room. The zero value restricts nothing.
type Outlook struct {
	// Each of these four sets contains the one before it.
	Stalled   member.Set `cbor:"1,keyasint,omitempty"` // nodes whose copies don't count
	NoCopies  member.Set `cbor:"2,keyasint,omitempty"` // nodes that take no copy
	NoRepair  member.Set `cbor:"3,keyasint,omitempty"` // nodes that take only viewers' copies
	NoPrewarm member.Set `cbor:"4,keyasint,omitempty"`

	// The nodes in Short are running out of room, and hand copies to those in Roomy.
	Short member.Set `cbor:"5,keyasint,omitempty"`
	Roomy member.Set `cbor:"6,keyasint,omitempty"`

	// Degraded nodes keep answering late, for their links, cores or disks. Copies go to others first.
	Degraded member.Set `cbor:"20,keyasint,omitempty"`
	// Refusal says why no segment can be saved now, or is empty.
	Refusal string `cbor:"7,keyasint,omitempty"`
	// Closed says that new viewers may add no segments, so that those who are watching can finish.
	Closed bool `cbor:"12,keyasint,omitempty"`
	// Bytes is what further copies may take, with each file system counted once.
	Bytes uint64 `cbor:"8,keyasint,omitempty"`
	// Lasts is how long Bytes will last at the viewers' recent pace, or zero if they add nothing
	// that an archive does not make room for, or have not been at it for long enough to tell.
	Lasts time.Duration `cbor:"9,keyasint,omitempty"`
	// Burst says that Lasts rests on only some minutes of that pace.
	Burst bool `cbor:"40,keyasint,omitempty"`

	// Voteless has the nodes whose logs take no entries.
	Voteless member.Set `cbor:"42,keyasint,omitempty"`
	// Growth is the room for changes of the catalogue.
	Growth Growth `cbor:"41,keyasint,omitzero"`

	// Sharers counts the nodes on each node's file system, for those that evict and are not alone.
	Sharers map[member.ID]int `cbor:"10,keyasint,omitempty"`
	// ArchiveFault says why some node can't use the archive, or is empty.
	ArchiveFault string `cbor:"11,keyasint,omitempty"`
	// NoArchive has the nodes that were started without an archive, or whose archive fails, while others can use theirs.
	NoArchive member.Set `cbor:"30,keyasint,omitempty"`
	// InOneZone counts the segments that have both copies in one zone. CountedIn is zero unless all nodes have
	// counted them in the same zones.
	InOneZone uint64        `cbor:"31,keyasint,omitempty"`
	CountedIn member.Layout `cbor:"32,keyasint,omitempty"`
}

// volume is a file system, as one Disk, and the nodes on it.
type volume struct {
	Disk
	nodes []Node
}

// Assess gives the outlook for the nodes that are up.
func Assess(nodes []Node) Outlook {
	var o Outlook
	var sick []Node
	open := 0
	if len(nodes) > 0 {
		o.CountedIn = nodes[0].CountedIn
	}
	for _, n := range nodes {
		if n.takesViewers() {
			open++
		}
		o.InOneZone += n.InOneZone
		if n.CountedIn != o.CountedIn {
			o.CountedIn = 0
		}
		if n.Stalled {
			o.Stalled.Add(n.ID)
		}
		if n.Voteless {
			o.Voteless.Add(n.ID)
		}
		if n.Recording && !n.Stalled {
			o.Refusal = n.ID.String() + " is recording copies that outlived their ledger"
		}
		if fault := cmp.Or(n.ArchiveFault, n.ArchiveUnread); fault != "" && o.ArchiveFault == "" {
			o.ArchiveFault = n.ID.String() + ": " + fault
		}
		if n.Fault != "" {
			o.NoCopies.Add(n.ID)
			sick = append(sick, n)
		}
	}
	if able := len(nodes) - len(sick); able < 2 && len(sick) > 0 {
		o.Refusal = fmt.Sprintf("a segment needs two nodes to store it, and %d can (%s: %s)", able, sick[0].ID, sick[0].Fault)
	}
	tooFewOpen := open < 2 && open < len(nodes)
	o.Closed = o.Refusal != "" || tooFewOpen

	volumes := group(nodes)
	safe := survivesLargestLoss(nodes, volumes)
	for _, v := range volumes {
		for _, n := range v.nodes {
			if n.Fault != "" || !n.TakesRepair() {
				o.NoRepair.Add(n.ID)
			}
			if n.Evicts && len(v.nodes) > 1 {
				if o.Sharers == nil {
					o.Sharers = map[member.ID]int{}
				}
				o.Sharers[n.ID] = len(v.nodes)
			}
			n.Stored = v.Stored
			keptForRepair := !safe && n.PrewarmFloor == 0
			if o.NoRepair.Has(n.ID) || !n.TakesPrewarm() || keptForRepair {
				o.NoPrewarm.Add(n.ID)
			}
		}
	}
	o.noteMissingArchives(nodes)
	o.level(volumes)
	o.forecast(volumes)
	return o
}

func (o *Outlook) noteMissingArchives(nodes []Node) {
	if !slices.ContainsFunc(nodes, func(n Node) bool { return n.Evicts }) {
		return
	}
	worksSomewhere := slices.ContainsFunc(nodes, func(n Node) bool { return n.Evicts && n.ArchiveFault == "" })
	for _, n := range nodes {
		if worksSomewhere && n.ArchiveFault != "" {
			o.NoArchive.Add(n.ID)
		}
		described := n.Disk != Disk{}
		if described && !n.Evicts {
			o.NoArchive.Add(n.ID)
			o.ArchiveFault = cmp.Or(o.ArchiveFault, n.ID.String()+": it was started without --archive, so it evicts nothing")
		}
	}
}

// group leaves out the disks of unknown size.
func group(nodes []Node) (volumes []*volume) {
	byID := make(map[uint64]*volume, len(nodes))
	for _, n := range nodes {
		if n.Total == 0 {
			continue
		}
		v := byID[n.Volume]
		if v == nil || n.Volume == 0 {
			v = &volume{Disk: Disk{Free: n.Free, Total: n.Total, PrewarmFloor: n.PrewarmFloor}}
			byID[n.Volume], volumes = v, append(volumes, v)
		}
		if n.Evicts && n.ArchiveFault == "" {
			n.Growth = 0
		}
		v.Free, v.Stored, v.Growth = min(v.Free, n.Free), v.Stored+n.Stored, v.Growth+n.Growth
		v.nodes = append(v.nodes, n)
	}
	return volumes
}

// survivesLargestLoss reports whether the copies of any one host could be made again on the others,
// and leave them twice playback's share. In a cluster of one host, it is any one node.
func survivesLargestLoss(nodes []Node, volumes []*volume) bool {
	domain := func(n Node) string { return n.ID.String() }
	for _, n := range nodes {
		if n.Host != nodes[0].Host {
			domain = func(n Node) string { return n.Host }
		}
	}
	var spare uint64
	loss := map[string]uint64{} // a domain's copies, and the spare room that goes with it
	for _, v := range volumes {
		shared := false
		for _, n := range v.nodes {
			loss[domain(n)] += n.Stored
			shared = shared || domain(n) != domain(v.nodes[0])
		}
		spare += v.spare()
		if !shared {
			loss[domain(v.nodes[0])] += v.spare()
		}
	}
	for _, lost := range loss {
		if lost > spare {
			return false
		}
	}
	return true
}

// level pairs the volumes that are running out with those that have over twice their room.
func (o *Outlook) level(volumes []*volume) {
	var mean uint64
	for _, v := range volumes {
		mean += v.Room() / uint64(len(volumes))
	}
	for _, v := range volumes {
		for _, n := range v.nodes {
			switch {
			case v.spare() == 0 && v.Room() < mean/2:
				o.Short.Add(n.ID)
			case v.spare() > 0 && v.Room() >= mean && n.Fault == "":
				o.Roomy.Add(n.ID)
			}
		}
	}
	if o.Short.Len() == 0 || o.Roomy.Len() == 0 {
		o.Short, o.Roomy = nil, nil
	}
}

func (o *Outlook) forecast(volumes []*volume) {
	var growth uint64
	var trend bool
	for _, v := range volumes {
		growth += v.Growth
		trend = trend || slices.ContainsFunc(v.nodes, func(n Node) bool { return n.Growth > 0 && !n.Burst })
		for _, n := range v.nodes {
			if n.Fault == "" {
				o.Bytes += v.Room()
				break
			}
		}
	}
	if growth > 0 {
		o.Lasts = max(time.Second, time.Duration(min(o.Bytes/growth, uint64(longest/time.Second)))*time.Second)
	}
	if !trend && o.Lasts > burstHorizon {
		o.Lasts = 0
	}
	o.Burst = !trend && o.Lasts > 0
}
