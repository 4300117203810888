// Package member names the nodes of a cluster and the numbers that order their authority.
package member

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

// ID identifies a node for life, across restarts and lost disks. It is also the node's Raft id.
// Workers and the operator have ids too, which no member can have: see Role.
type ID uint64

// None is the ID of no node.
const None ID = 0

func (id ID) String() string {
	if id.Role() == RoleWorker {
		return workerPrefix + strconv.FormatUint(uint64(id), workerBase)
	}
	return "n" + strconv.FormatUint(uint64(id), 10)
}

// ParseID reads a node's ID as String writes it. It refuses a worker's.
func ParseID(s string) (ID, error) {
	digits, ok := strings.CutPrefix(s, "n")
	n, err := strconv.ParseUint(digits, 10, 32)
	if !ok || err != nil || n == 0 {
		return None, fmt.Errorf("%q is not a node id such as n7", s)
	}
	return ID(n), nil
}

// Epoch is a coordinator's authority: the Raft term in which it leads.
type Epoch uint64

// LogIndex is a position in the replicated log.
type LogIndex uint64

// Boot is a random number that a node draws each time it starts.
type Boot uint64

// Member is one node of the cluster.
type Member struct {
	ID       ID     `cbor:"1,keyasint"`
	Host     string `cbor:"2,keyasint"`           // failure domain
	PeerAddr string `cbor:"3,keyasint"`           // host:port that other nodes dial
	URL      string `cbor:"4,keyasint"`           // where viewers and operators reach it
	Zone     string `cbor:"5,keyasint,omitempty"` // a group of hosts that may fail together, or "" if the operator named none
}

// Set is a set of members, as a bitmap. The zero value is empty.
type Set []byte

// Has reports whether id is in the set.
func (s Set) Has(id ID) bool { return int(id/8) < len(s) && s[id/8]&(1<<(id%8)) != 0 }

// Add puts id in the set.
func (s *Set) Add(id ID) {
	if id.Role() == RoleWorker {
		panic("a bitmap has no room for the id of a worker")
	}
	if short := int(id/8) + 1 - len(*s); short > 0 {
		*s = append(*s, make([]byte, short)...)
	}
	(*s)[id/8] |= 1 << (id % 8)
}

// Len counts the nodes in the set.
func (s Set) Len() (n int) {
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}
