package media

import (
	"bytes"
	"slices"
)

// A title's file is its digest and a list of locations. Every block that is read is held to the digest, so any
// location will do, and wick never has to know which copy an operator means to erase.

// MaxLocations bounds a file's list, which a signed URL that is renewed daily would otherwise lengthen for ever.
const MaxLocations = 8

// Copy is a further location of a Source. Its fields mean what the Source's do.
type Copy struct {
	Location    string   `cbor:"1,keyasint"`
	Fingerprint string   `cbor:"2,keyasint"`
	Mark        uint64   `cbor:"5,keyasint,omitempty"`
	Version     string   `cbor:"6,keyasint,omitempty"`
	Within      []string `cbor:"7,keyasint,omitempty"`
}

func (s *Source) asCopy() Copy { return Copy{s.Location, s.Fingerprint, s.Mark, s.Version, s.Within} }

func (c Copy) equal(other Copy) bool {
	samePlace := c.Location == other.Location && slices.Equal(c.Within, other.Within)
	return samePlace && c.Fingerprint == other.Fingerprint && c.Mark == other.Mark && c.Version == other.Version
}

// SameRecord reports whether two sources are one file at the same locations, as far as was last known. Their recipes may differ.
func (s *Source) SameRecord(other *Source) bool {
	return bytes.Equal(s.Digest, other.Digest) && s.asCopy().equal(other.asCopy()) && slices.EqualFunc(s.Copies, other.Copies, Copy.equal)
}

// SameDigest reports whether two sources are proved to have the same content.
func (s *Source) SameDigest(other *Source) bool {
	return s.Digest != nil && bytes.Equal(s.Digest, other.Digest)
}

// Locations gives a record with no copies for each location, in the order in which a read tries them.
func (s *Source) Locations() []Source {
	all := make([]Source, 0, 1+len(s.Copies))
	for _, c := range append([]Copy{s.asCopy()}, s.Copies...) {
		all = append(all, s.at([]Copy{c}))
	}
	return all
}

// LiesAt reports whether a location is one of the file's.
func (s *Source) LiesAt(location string) bool {
	return s.Location == location || slices.ContainsFunc(s.Copies, isAt(location))
}

// With is the source with the first location of another record of the same content. That goes first if it leads.
// Otherwise a known location keeps its turn, and a new one goes second. So a full list loses its oldest location,
// and never the one that led.
func (s *Source) With(found *Source, leads bool) Source {
	all := append([]Copy{s.asCopy()}, s.Copies...)
	switch known := slices.IndexFunc(all, isAt(found.Location)); {
	case leads:
		all = slices.Insert(slices.DeleteFunc(all, isAt(found.Location)), 0, found.asCopy())
	case known >= 0:
		all[known] = found.asCopy()
	default:
		all = slices.Insert(all, 1, found.asCopy())
	}
	return s.at(all)
}

// WithAllOf is the source with the locations that only another record has, last and as far as there is room.
func (s *Source) WithAllOf(other *Source) Source {
	all := append([]Copy{s.asCopy()}, s.Copies...)
	for _, c := range append([]Copy{other.asCopy()}, other.Copies...) {
		if !s.LiesAt(c.Location) {
			all = append(all, c)
		}
	}
	return s.at(all)
}

// Without is the source less a location, unless that is its only one.
func (s *Source) Without(location string) Source {
	if len(s.Copies) == 0 {
		return *s
	}
	return s.at(slices.DeleteFunc(append([]Copy{s.asCopy()}, s.Copies...), isAt(location)))
}

func (s *Source) at(all []Copy) Source {
	first := all[0]
	moved := Source{
		Recipe: s.Recipe, Digest: s.Digest,
		Location: first.Location, Fingerprint: first.Fingerprint, Mark: first.Mark, Version: first.Version, Within: first.Within,
	}
	if len(all) > 1 {
		moved.Copies = all[1:min(len(all), MaxLocations)]
	}
	return moved
}

func isAt(location string) func(Copy) bool {
	return func(c Copy) bool { return c.Location == location }
}
