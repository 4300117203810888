// Package wire defines the messages between the coordinator, workers and origins.
//
//	origin to coordinator   Demand           the segments that viewers wait for, and new viewers
//	coordinator to origin   Answers          records, verdicts on new viewers, and the View
//	coordinator to worker   Orders           grants and releases of leases
//	worker to coordinator   Report, Result   the leases that it holds, and how each ended
//
// In a cluster of several shares, a deputy takes the coordinator's place in each of those, and there are two more:
//
//	deputy to coordinator   Load             its share's slots, and how many it wants
//	coordinator to deputy   Briefing         the members, the majority, and the sums of all shares
//
// Any of them may be lost, late or repeated. Workers and origins therefore keep restating all that they hold or
// want, and every message is safe to handle twice. The coordinator's messages carry its epoch, and a deputy's its
// lease too, so that a deposed one can be ignored.
package wire

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/codec"
)

// version leads every message. Fields can be added to the numbered structs without changing it.
const version = 1

// Encode serializes a message of this package.
func Encode(msg any) []byte {
	body, err := cbor.Marshal(msg)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", msg, err)) // every type here is encodable
	}
	return append([]byte{version}, body...)
}

// Decode reads what Encode wrote.
func Decode(data []byte, msg any) error {
	if len(data) == 0 || data[0] != version {
		return errors.New("unknown message version")
	}
	return codec.Unmarshal(data[1:], msg)
}

// Uplink is a message to a share's queue, or to the coordinator as such.
type Uplink struct {
	Report  *Report      `cbor:"1,keyasint,omitempty"`
	Results []Result     `cbor:"2,keyasint,omitempty"`
	Demand  *Demand      `cbor:"3,keyasint,omitempty"`
	Share   share.Number `cbor:"4,keyasint,omitempty"` // which those are for

	// Holder is the heartbeat of a member whose reports go to another node than the coordinator.
	Holder   *Holder   `cbor:"5,keyasint,omitempty"`
	Load     *Load     `cbor:"6,keyasint,omitempty"`
	Briefing *Briefing `cbor:"7,keyasint,omitempty"`
}
