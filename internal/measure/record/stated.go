package record

import "math"

// Stated is something that whoever made the run did to the cluster, and so knows without asking the cluster.
// It is all that the checker accepts as an excuse.
type Stated struct {
	Kind    StatedKind
	Subject string // the id of a node or a title, where the kind has one
	Interval
}

// StatedKind is a kind of Stated. Its text is the flag that states it to "wick check".
type StatedKind string

// The kinds.
const (
	Down       StatedKind = "down"        // a node was dead or paused
	CutOff     StatedKind = "cut-off"     // a node ran, but was parted from the majority
	NoMajority StatedKind = "no-majority" // no majority could work together
	NoRoom     StatedKind = "no-room"     // the cluster was short of slots or disk
	Slow       StatedKind = "slow"        // disks, links, encoders or sources were slow or failing, which excuses no start
	Withdrawn  StatedKind = "withdrawn"   // a title, or one revision such as film~1, was withdrawn or deleted
	TakenDown  StatedKind = "taken-down"  // such a takedown had returned, and no release had been sent
	Replaced   StatedKind = "replaced"    // a revision such as film~2 had been imported
)

// Forever is the end of what has not ended.
const Forever = Time(math.MaxInt64 / 2)
