package media

import (
	"path"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// FileID is enough to know a file again, by its place or by its content. It has only hashes, so it can be kept
// after its title was deleted. The ledger stores them, so no hash here may ever change.
type FileID struct {
	_       struct{} `cbor:",toarray"`
	Place   uint64   // zero for a web server's URL, which no listing gives, and which may hold a secret
	Samples uint64   // of its size and three samples
	Digest  uint64   // zero if it was never read whole
}

// IsListable reports whether a location is one that the listing of a folder or a bucket could give.
func IsListable(location string) bool {
	return strings.HasPrefix(location, "/") || strings.HasPrefix(location, "s3://")
}

// PlaceID knows only where a file lies.
func PlaceID(location string) FileID {
	if !IsListable(location) {
		return FileID{}
	}
	if path.IsAbs(location) {
		location = path.Clean(location)
	}
	return FileID{Place: xxhash.Sum64String(location)}
}

// FileID identifies the source's file.
func (s *Source) FileID() FileID {
	id := PlaceID(s.Location)
	id.Samples = xxhash.Sum64String(withoutStamp(s.Fingerprint))
	if s.Digest != nil {
		id.Digest = xxhash.Sum64(s.Digest)
	}
	return id
}

// SamePlace reports whether two files lay at one location.
func (f FileID) SamePlace(other FileID) bool { return f.Place != 0 && f.Place == other.Place }

// SameContent compares all that both know of the content.
func (f FileID) SameContent(other FileID) bool {
	if f.Digest != 0 && other.Digest != 0 {
		return f.Digest == other.Digest
	}
	return f.Samples != 0 && f.Samples == other.Samples
}

// Matches reports whether two files have the same place or the same content.
func (f FileID) Matches(other FileID) bool { return f.SamePlace(other) || f.SameContent(other) }

// FileIDs identifies each of the plan's Sources.
func (p *Plan) FileIDs() (files []FileID) {
	for _, source := range p.Sources() {
		files = append(files, source.FileID())
	}
	return files
}
