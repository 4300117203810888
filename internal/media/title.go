package media

import (
	"math"
	"time"
)

// MaxLength is the longest play time of a title.
const MaxLength = 24 * time.Hour

// TitleID is a title's id in the catalogue, the id of one of its revisions, or a hashed name.
type TitleID string

// Title is one revision of an entry of the catalogue: a list of tracks, which never changes.
type Title struct {
	ID         TitleID `cbor:"1,keyasint"`
	Name       string  `cbor:"2,keyasint,omitempty"`
	Popularity float64 `cbor:"3,keyasint,omitempty"`
	Plan       Plan    `cbor:"4,keyasint"`

	// The ledger fills in the rest, which does not travel with a title.
	Availability `cbor:"-"`
	Replaced     bool    `cbor:"-"` // there is a newer revision
	Staged       bool    `cbor:"-"` // it is newer than the revision at which the title is held, so only a preview plays it
	Live         TitleID `cbor:"-"` // the id of that revision, if there is one
}

// Plan fixes, at import, everything that a title's bytes depend on besides its id.
// Boundaries fall on whole frames. Exactly one of StandIn and Source is set.
type Plan struct {
	Timescale     uint32 `cbor:"1,keyasint"` // ticks a second
	FrameTicks    uint32 `cbor:"2,keyasint"` // ticks a frame
	Frames        uint32 `cbor:"3,keyasint"` // in the whole title
	SegmentFrames uint32 `cbor:"4,keyasint"` // in every segment but the last, and those beside a cue
	// PartFrames is the length of a part of video: a run of frames that is encoded alone.
	PartFrames uint32 `cbor:"5,keyasint"`
	// Build names the encoder version that makes this title's bytes. No other may.
	Build   string   `cbor:"6,keyasint"`
	StandIn *StandIn `cbor:"7,keyasint,omitempty"`
	Source  *Source  `cbor:"8,keyasint,omitempty"`
	// Listed is read through Tracks. If it is empty, the title has the ladder alone, at list prices.
	Listed []Track `cbor:"9,keyasint,omitempty"`

	// Named says that the revision's number is in no key and in no cacheable URL. Releases up to 0.4 made none such.
	Named bool `cbor:"10,keyasint,omitempty"`
	// Salt goes into the name of the revision, and of the tracks of a plan that lists none.
	Salt string `cbor:"11,keyasint,omitempty"`
	// Files are the sources of tracks that don't come from the plan's own, such as a dub that was added later.
	Files []File `cbor:"12,keyasint,omitempty"`
	// Unwanted is how cluster versions up to 9 recorded removals. It counts only while Removals is nil.
	Unwanted []string  `cbor:"13,keyasint,omitempty"`
	Removals *Removals `cbor:"14,keyasint,omitempty"`
	// Cues are the frames, in order, before which advertisements may go. See cues.go.
	Cues []uint32 `cbor:"20,keyasint,omitempty"`

	// whole is the plan from which OfFile took this one.
	whole *Plan
}

// File is a further source of tracks, with the encoder version that follows its recipe.
type File struct {
	Build  string `cbor:"1,keyasint"`
	Source Source `cbor:"2,keyasint"`
	// Added says that an operator added the file. An import found any other beside the title's source.
	Added bool `cbor:"3,keyasint,omitempty"`
	// FormerPath is set if the file counts as added only because a new master left it behind. It is the Origin's Path
	// that it had beside its own master.
	FormerPath string `cbor:"4,keyasint,omitempty"`
}

// StandIn is the profile of the stand-in encoder.
type StandIn struct {
	Burn       float64 `cbor:"1,keyasint"` // share of an encode's time that burns CPU
	BytesScale float64 `cbor:"2,keyasint"` // multiplies bitrates

	Prices PriceList `cbor:"3,keyasint,omitzero"`
}

// StandInBuild is the Build of every title that the stand-in encoder makes.
const StandInBuild = "stand-in/1"

// Source is a media file. Its recipe is fixed at import. The rest says where the file is and how
// to know it, and may be replaced for as long as the file's content is the same.
type Source struct {
	Location    string `cbor:"1,keyasint"`           // a path that all nodes share, or a URL
	Fingerprint string `cbor:"2,keyasint"`           // its size, its time or ETag, and a hash of three samples
	Recipe      []byte `cbor:"3,keyasint"`           // the encoder's own notes on how to make each segment
	Digest      []byte `cbor:"4,keyasint,omitempty"` // hashes of all its content, once that has been read
	Mark        uint64 `cbor:"5,keyasint,omitempty"` // stands for the version of the file that was last found to be the title's
	Version     string `cbor:"6,keyasint,omitempty"` // a bucket's own id of that version
	// Within, if set, are the prefixes that a token for titles imported it from. No read of it leaves them and the node's present ones.
	Within []string `cbor:"7,keyasint,omitempty"`
	// Copies are the further locations of a file that has a digest, from cluster version 10. See locations.go.
	Copies []Copy `cbor:"8,keyasint,omitempty"`
}

// StandInPlan plans a title of the given length for the stand-in encoder, at 30 frames a second.
func StandInPlan(length time.Duration, profile StandIn) Plan {
	const fps = 30
	return Plan{
		Timescale:     90_000,
		FrameTicks:    90_000 / fps,
		Frames:        max(1, uint32(math.Round(length.Seconds()*fps))),
		SegmentFrames: 4 * fps,
		PartFrames:    2 * fps,
		Build:         StandInBuild,
		StandIn:       &profile,
		Listed:        profile.Prices.tracks(),
	}
}

// Span is a run of frames.
type Span struct{ First, Count uint32 }

// Segments counts the segments of one rendition.
func (p *Plan) Segments() uint32 { return (p.Frames + p.SegmentFrames - 1) / p.SegmentFrames }

// Segment gives the frames of a segment. The index must be below Segments.
func (p *Plan) Segment(index uint32) Span {
	first := p.boundary(index)
	return Span{first, p.boundary(index+1) - first}
}

// partFrames is the length of a track's parts. Only video is dear enough to be cut up, and a prepared
// segment does without the second keyframe.
func (p *Plan) partFrames(r Rendition) uint32 {
	if r.Kind() == Video && !r.IsPrepared() {
		return p.PartFrames
	}
	return p.SegmentFrames
}

// Parts counts the parts of a segment.
func (p *Plan) Parts(key Key) int {
	whole, length := p.Segment(key.Index), p.partFrames(key.Rendition)
	isLast := whole.First+whole.Count == p.Frames
	if isLast || whole.Count == p.SegmentFrames {
		return int((whole.Count + length - 1) / length)
	}
	return int(max(1, min(whole.Count, p.SegmentFrames)/length)) // beside a cue, a part may be longer than usual
}

// Part gives the frames of one part of a segment.
func (p *Plan) Part(key Key, part int) Span {
	whole, length := p.Segment(key.Index), p.partFrames(key.Rendition)
	skip := uint32(part) * length
	if part == p.Parts(key)-1 {
		length = whole.Count - skip
	}
	return Span{whole.First + skip, length}
}

// Time is the play time of so many frames.
func (p *Plan) Time(frames uint32) time.Duration {
	ticks, scale := time.Duration(frames)*time.Duration(p.FrameTicks), time.Duration(p.Timescale)
	return ticks/scale*time.Second + ticks%scale*time.Second/scale
}

// FrameRate is the frames in a second.
func (p *Plan) FrameRate() float64 { return float64(p.Timescale) / float64(p.FrameTicks) }

// Length is the play time of the whole title.
func (p *Plan) Length() time.Duration { return p.Time(p.Frames) }

// Price is the CPU time that a span of one of the title's tracks takes on a reference core.
func (p *Plan) Price(r Rendition, s Span) time.Duration {
	return time.Duration(float64(p.Track(r).Price) * float64(p.Time(s.Count)) / float64(SegmentLength))
}
