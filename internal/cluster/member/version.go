package member

// Version numbers the formats that nodes share. A cluster writes nothing above its version, which
// rises once every member can read the next one, and never falls.
type Version uint8

// The versions.
const (
	Version1 Version = iota + 1 // the first release
	Version2
	Version3
	Version4

	// Oldest is the lowest version that a running node may have. Data of every version is read.
	Oldest = Version2
	// Newest is the highest version that this program reads.
	Newest = Version4
)
