package readlease

import (
	"crypto/rand"
	"encoding/json"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
)

// The limits of a lease's length.
const (
	DefaultLength = 30 * time.Second
	MinLength     = 3 * time.Second
	MaxLength     = 24 * time.Hour
)

// Length is how long read leases last. It is in the ledger, so that all nodes agree.
//
// A node that is cut off does not hear that the length was reduced, and keeps its longer lease. So a
// reduction has two steps. The first keeps the old length in Outstanding, and takedowns wait for that.
// The second clears it, once every node has the first step or has run out of lease.
//
// A rise lengthens only the leases that are asked for afterwards, so it revives none of a node that is dead.
type Length struct {
	Current     time.Duration `json:"current"`
	Outstanding time.Duration `json:"outstanding,omitempty"`
	// Reduction tells a first step from another with the same lengths, since each needs a wait of its own.
	Reduction string `json:"reduction,omitempty"`
}

// Settings is a ledger, or a view of one.
type Settings interface {
	Setting(name string) (value []byte, isSet bool)
}

// LengthIn reads the length from a ledger.
func LengthIn(l Settings) Length {
	length := Length{Current: DefaultLength}
	value, isSet := l.Setting(ledger.ReadLease)
	if isSet {
		_ = json.Unmarshal(value, &length) // only Setting writes it
	}
	return length
}

// Longest is the length of the longest lease that any node may hold.
func (l Length) Longest() time.Duration { return max(l.Current, l.Outstanding) }

// ChangedTo is the first step of a change of the length.
func (l Length) ChangedTo(next time.Duration) Length {
	if next >= l.Longest() {
		return Length{Current: next}
	}
	return Length{Current: next, Outstanding: l.Longest(), Reduction: rand.Text()}
}

// Setting is the length as the ledger stores it.
func (l Length) Setting() ledger.Setting {
	value, _ := json.Marshal(l) // numbers and a string can't fail
	return ledger.Setting{Name: ledger.ReadLease, Value: value}
}
