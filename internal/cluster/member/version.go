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
	Version5
	Version6
	Version7
	Version8
	Version9
	Version10

	// Previous is the version of the last release, the only other that may run beside this program.
	// Data of every version is read.
	Previous = Version9
	// Newest is the version of this program.
	Newest = Version10
)
