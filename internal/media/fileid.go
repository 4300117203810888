package media

import (
	"path"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
)

// FileID is enough to know a file again, by its place or by its content. It holds no secret, so it can be kept after
// its title was deleted. The ledger stores them, so no hash here may ever change.
type FileID struct {
	Place   uint64 // zero for a web server's URL, which no listing gives, and which may hold a secret
	Samples uint64 // of its size and three samples
	Digest  uint64 // zero if it was never read whole

	// These are from cluster version 10.
	Location string // of a master, so that an import can see whether it is still there: see Whereabouts
	Gone     bool   // an operator has said that it left its place for good
	// Returns counts how often it had come back to that place. Notes are never erased, so the highest count holds.
	Returns uint32
	// A note that names no file has what restricted the title when it was deleted: removed tracks, dates, and staging.
	Removed     Kinds
	From, Until Date
	// A title that was ever staged either still was, or had been Settled by a promotion or a discard.
	Staged, Settled bool
}

// A FileID is stored in the short form if that loses nothing, since earlier versions know no other.
type (
	shortFileID struct {
		_                      struct{} `cbor:",toarray"`
		Place, Samples, Digest uint64
	}
	longFileID struct {
		_                      struct{} `cbor:",toarray"`
		Place, Samples, Digest uint64
		Location               string
		Gone                   bool
		Returns                uint32
		Removed                Kinds
		From, Until            Date
		Staged, Settled        bool
	}
)

// OnlyHashes reports whether every cluster version can read it.
func (f FileID) OnlyHashes() bool { return f == f.Hashes() }

// Hashes leaves out all else.
func (f FileID) Hashes() FileID { return FileID{Place: f.Place, Samples: f.Samples, Digest: f.Digest} }

// MarshalCBOR implements cbor.Marshaler.
func (f FileID) MarshalCBOR() ([]byte, error) {
	if f.OnlyHashes() {
		return cbor.Marshal(shortFileID{Place: f.Place, Samples: f.Samples, Digest: f.Digest})
	}
	return cbor.Marshal(longFileID{
		Place: f.Place, Samples: f.Samples, Digest: f.Digest, Location: f.Location, Gone: f.Gone, Returns: f.Returns,
		Removed: f.Removed, From: f.From, Until: f.Until, Staged: f.Staged, Settled: f.Settled,
	})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (f *FileID) UnmarshalCBOR(data []byte) error {
	var short shortFileID
	if codec.Unmarshal(data, &short) == nil {
		*f = FileID{Place: short.Place, Samples: short.Samples, Digest: short.Digest}
		return nil
	}
	var long longFileID
	err := codec.Unmarshal(data, &long)
	*f = FileID{long.Place, long.Samples, long.Digest, long.Location, long.Gone, long.Returns, long.Removed, long.From, long.Until, long.Staged, long.Settled}
	return err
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

// Whereabouts is FileID with the location in full, if a listing could give that.
func (s *Source) Whereabouts() FileID {
	id := s.FileID()
	if id.Place != 0 {
		id.Location = s.Location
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

// FileIDs identifies each of the plan's Sources, once for each location.
func (p *Plan) FileIDs() (files []FileID) {
	for _, source := range p.Sources() {
		for _, one := range source.Locations() {
			files = append(files, one.FileID())
		}
	}
	return files
}
