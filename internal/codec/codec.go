// Package codec has the one set of rules by which wick reads the CBOR that its own programs wrote.
//
// Whatever could be written must be readable, or one odd item would cost a whole message. Paths,
// entity tags and other servers' errors are any bytes, so text is not checked for UTF-8. Lists are
// bounded only by the size of the data.
package codec

import (
	"io"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	// Strict also refuses a field that the program does not know, for data of which none may be passed over.
	Strict = mode(cbor.ExtraDecErrorUnknownField)
	usual  = mode(cbor.ExtraDecErrorNone)
)

func mode(extra cbor.ExtraDecErrorCond) cbor.DecMode {
	m, err := cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid, ExtraReturnErrors: extra}.DecMode()
	if err != nil {
		panic(err) // the options are constant
	}
	return m
}

// Unmarshal reads one value.
func Unmarshal(data []byte, into any) error { return usual.Unmarshal(data, into) }

// NewDecoder reads one value after another.
func NewDecoder(r io.Reader) *cbor.Decoder { return usual.NewDecoder(r) }
