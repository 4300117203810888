// Package wire defines the messages between the coordinator, workers and origins.
//
//	origin to coordinator   Demand           the segments that viewers wait for, and new viewers
//	coordinator to origin   Answers          records, verdicts on new viewers, and the View
//	coordinator to worker   Orders           grants and releases of leases
//	worker to coordinator   Report, Result   the leases that it holds, and how each ended
//
// Any of them may be lost, late or repeated. Workers and origins therefore keep restating all that they hold or
// want, and every message is safe to handle twice. The coordinator's messages carry its epoch, so that a deposed
// one can be ignored.
package wire

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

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

// Uplink is a message to the coordinator.
type Uplink struct {
	Report  *Report  `cbor:"1,keyasint,omitempty"`
	Results []Result `cbor:"2,keyasint,omitempty"`
	Demand  *Demand  `cbor:"3,keyasint,omitempty"`
}
