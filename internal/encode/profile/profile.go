// Package profile reads and checks what operators define for titles: a ladder, and how audio is made.
//
// A ladder is a list of rungs, such as "144:100k:15fps,720,source". Each rung is a height, and may have a cap
// of bitrate, a cap of frame rate, or both.
package profile

import (
	"fmt"
	"regexp"

	"github.com/wick-cluster/wick/internal/media"
)

// Standard is the name by which a catalogue asks for no profile.
const Standard = "standard"

// The bounds of a profile's StereoBitrate.
const (
	MinStereoBitrate = 32_000
	MaxStereoBitrate = 256_000
)

// Profile says which tracks a title gets. Its zero value is the standard one.
type Profile struct {
	Name          string `cbor:"1,keyasint,omitempty"`
	Rungs         string `cbor:"2,keyasint,omitempty"` // as Ladder.String writes them
	StereoBitrate int    `cbor:"3,keyasint,omitempty"` // in bits a second, or 0 for the usual
	// PassAC3 offers surround in AC-3 or E-AC-3 as it is, beside its AAC.
	PassAC3 bool `cbor:"4,keyasint,omitempty"`
}

// Definition is a profile as the ledger holds it. A title's recipe has only the Profile.
type Definition struct {
	Profile
	// Prepare, if set, has the forms in which idle cores make the ladders of its titles.
	Prepare *media.Forms `cbor:"20,keyasint,omitempty"`
	// Deleted says that only Prepare is left, for the titles that still have the profile.
	Deleted bool `cbor:"21,keyasint,omitempty"`
}

// Ladder reads the profile's rungs.
func (p Profile) Ladder() (Ladder, error) {
	if p.Rungs == "" {
		return standardLadder(), nil
	}
	return ParseLadder(p.Rungs)
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$`)

// CheckName says why a profile can't have a name.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf("%.60q is no name of a profile: use up to 40 letters, digits, dots, dashes and underscores", name)
	}
	return nil
}
