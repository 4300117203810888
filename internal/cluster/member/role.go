package member

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Role is what the holder of an ID is to the cluster.
type Role uint8

// The roles.
const (
	RoleAnonymous Role = iota // has no id
	RoleWorker                // only encodes
	RoleMember                // votes, keeps copies and serves viewers
	RoleOperator              // a command that has the cluster's secret
)

// Operator is the ID under which commands call nodes. Members have lower ids, and workers higher ones.
const Operator ID = math.MaxUint32

// A worker's id is ten digits of base 36, as in w-3k9x2m7qab.
const (
	workerPrefix    = "w-"
	workerBase      = 36
	firstWorker  ID = 101_559_956_668_416 // 36 to the power of 9
)

// Role is the role that goes with the id.
func (id ID) Role() Role {
	switch {
	case id == None:
		return RoleAnonymous
	case id < Operator:
		return RoleMember
	case id == Operator:
		return RoleOperator
	}
	return RoleWorker
}

// NewWorkerID draws the id of a worker, from about 2^51.
func NewWorkerID() ID { return firstWorker + rand.N(firstWorker*(workerBase-1)) }

// WorkerIDOf is the id of the worker that has a public key. So no worker can ask for another's id.
func WorkerIDOf(publicKey []byte) ID {
	sum := sha256.Sum256(publicKey)
	return firstWorker + ID(binary.BigEndian.Uint64(sum[:]))%(firstWorker*(workerBase-1))
}

// ParseAnyID reads the ID of a member, a worker or the operator.
func ParseAnyID(s string) (ID, error) {
	digits, isWorker := strings.CutPrefix(s, workerPrefix)
	n, err := strconv.ParseUint(digits, workerBase, 64)
	if isWorker && err == nil && ID(n).Role() == RoleWorker {
		return ID(n), nil
	}
	return ParseID(s)
}
