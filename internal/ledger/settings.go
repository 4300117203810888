package ledger

// The settings through which operators steer the running parts.
const (
	// WarmPrefix and a title's id pin the title at the head of prewarm. The value is when, as
	// eight big-endian bytes of Unix nanoseconds.
	WarmPrefix = "warm/"
	// DrainPrefix and a node's id ask for that node to be emptied.
	DrainPrefix = "drain/"
	// PrewarmPaused stops background prewarm.
	PrewarmPaused = "prewarm-paused"
	// Restoring is there while a backup is being merged in, so the ledger may lack records of copies on disk.
	Restoring = "restoring"
)

// Switch sets or deletes a setting whose presence is all that matters.
func Switch(name string, on bool) Setting {
	if on {
		return Setting{Name: name, Value: []byte{1}}
	}
	return Setting{Name: name}
}
