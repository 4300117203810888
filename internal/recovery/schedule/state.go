package schedule

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
)

// stateName is a note of no kind, so no merge brings it: a ledger lists only the backups of its own past.
const stateName = "backups/v1"

// maxListed bounds the list while a bucket takes backups and refuses to delete any.
const maxListed = 2000

// Ledger is a node's replica.
type Ledger interface {
	Setting(name string) ([]byte, bool)
}

// State is what the ledger knows of the backups in one location.
type State struct {
	Location string  `json:"location"`
	Backups  []Entry `json:"backups"` // oldest first
	// Failure is why the last attempt failed, if it did. Failures counts those since the last backup.
	Failure  string    `json:"failure,omitempty"`
	Failures int       `json:"failures,omitempty"`
	FailedAt time.Time `json:"failed_at,omitzero"`
}

// Entry is one backup.
type Entry struct {
	Object string    `json:"object"` // below the location
	ID     string    `json:"id"`
	Made   time.Time `json:"made"`
	Bytes  int64     `json:"bytes,omitempty"` // zero until it has been read back
}

func (e Entry) isWhole() bool       { return e.Bytes > 0 }
func (e Entry) is(other Entry) bool { return e.ID == other.ID }

// Read gives the state of a plan's location. The backups in an earlier location are forgotten, and stay there.
func Read(l Ledger, plan Plan) State {
	stored, _ := l.Setting(stateName)
	return parse(stored, plan)
}

func parse(stored []byte, plan Plan) (s State) {
	if json.Unmarshal(stored, &s) != nil || s.Location != plan.Location {
		return State{Location: plan.Location}
	}
	return s
}

func (s State) setting() ledger.Setting {
	s.Backups = s.Backups[max(0, len(s.Backups)-maxListed):]
	value, _ := json.Marshal(s) // it is plain data
	return ledger.Setting{Name: stateName, Value: value}
}

// Last is the newest whole backup, or zero.
func (s State) Last() Entry {
	for _, entry := range slices.Backward(s.Backups) {
		if entry.isWhole() {
			return entry
		}
	}
	return Entry{}
}
