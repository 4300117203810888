package recipe

import (
	"encoding/binary"
	"time"
)

// Container says how to open the source, and how to find a time in it.
type Container struct {
	Format string        `cbor:"1,keyasint"`           // libavformat's name for it
	Video  Stream        `cbor:"2,keyasint"`           // the title's video, by whose keyframes most containers seek
	Start  time.Duration `cbor:"3,keyasint,omitempty"` // of that stream's first packet
	// Index stands in for the index that some containers lack.
	Index Index `cbor:"4,keyasint,omitempty"`
	// Opening is what is read to open the file, so that all of it can be fetched at once.
	Opening []Range `cbor:"5,keyasint,omitempty"`
	// PIDRanges lists, in order, those of each stream whose PID changes.
	PIDRanges []PIDRange `cbor:"6,keyasint,omitempty"`
	// Headers lists those of each stream whose header changes.
	Headers []Header `cbor:"7,keyasint,omitempty"`
	// Counted, if set, is the time between pictures, whose own times are then passed over.
	Counted time.Duration `cbor:"8,keyasint,omitempty"`
	// CountsFields says that a counted picture lasts half as long again if it repeats a field.
	CountsFields bool `cbor:"80,keyasint,omitempty"`
	// Pauses are the times since Start that the count passes over.
	Pauses []TimeRange `cbor:"60,keyasint,omitempty"`
	// Repeated says that a release up to 0.4 only sampled the film, and that each keyframe it saw had parameter sets.
	// One that has none is of another encode, and relies on those of an earlier keyframe.
	Repeated bool `cbor:"9,keyasint,omitempty"`
	// Cut, if set, overrules the times of the file's first pictures.
	MidPictureStart *MidPictureStart `cbor:"10,keyasint,omitempty"`
	// Blocks, if set, overrules the times of a WAV's packets, and its demuxer's seeks.
	Blocks *Blocks `cbor:"70,keyasint,omitempty"`
	// Scanned says that the import saw every packet. Releases up to 0.4 did not record whether they had.
	Scanned bool `cbor:"50,keyasint,omitempty"`

	// Trimmed is that of the subtitles for which the source is being opened.
	Trimmed bool `cbor:"-"`
}

// Blocks describes a file whose packets all have the same size and length, but for the last.
type Blocks struct {
	_            struct{} `cbor:",toarray"`
	First, Bytes int64    // the first one's position, and the size of each
	Length       time.Duration
}

// MaxPauses bounds a container's pauses to about 2.5 KB.
const MaxPauses = 128

// MidPictureStart says when the first pictures of a program stream that begins within one are decoded.
type MidPictureStart struct {
	_           struct{} `cbor:",toarray"`
	Pictures    int
	First, Step time.Duration
}

// PIDRange is a range of a transport stream in which one PID carries a stream.
type PIDRange struct {
	_        struct{}      `cbor:",toarray"`
	Of, ID   int           // the PID by which the stream is known, and the one that it has here
	From, To int64         // the bytes to read, with the tables before its first packet; To is 0 for the last
	Shift    time.Duration // is added to its times, where the clock starts afresh with it
}

// MaxPIDRanges bounds those of one stream.
const MaxPIDRanges = 64

// Header is what a decoder must be told of a stream, if it starts at or after any of some positions.
// It holds until the stream's next of the same sort.
type Header struct {
	_      struct{} `cbor:",toarray"`
	Stream Stream
	InBand bool // it is parameter sets that an earlier packet carried, and not the container's
	Data   []byte
	From   []int64
}

// MaxHeaderBytes bounds a title's headers, with their positions.
const MaxHeaderBytes = 8 << 10

// Range is the bytes from one up to another.
type Range struct {
	_        struct{} `cbor:",toarray"`
	From, To int64
}

// MaxRanges bounds an Opening.
const MaxRanges = 32

// Stream names a stream of the source. Which field counts depends on the container.
type Stream struct {
	_               struct{} `cbor:",toarray"`
	Kind, Index, ID int
}

// MaxKeyframes bounds an Index to about 3 KB.
const MaxKeyframes = 512

// Keyframe is a keyframe's time, and where in the file to start reading for it.
type Keyframe struct {
	At       time.Duration
	Position int64
}

// Index is a list of keyframes, each as its distance from the last in milliseconds and in bytes.
type Index []byte

// NewIndex keeps as many of the keyframes, which must be in order, as fit. They stay evenly spread in time.
func NewIndex(keyframes []Keyframe) (index Index) {
	if len(keyframes) == 0 {
		return nil
	}
	spacing := max(time.Second, (keyframes[len(keyframes)-1].At-keyframes[0].At)/(MaxKeyframes-1)+time.Millisecond)
	var last Keyframe
	for i, m := range keyframes {
		tooClose := m.At < last.At+spacing || m.Position <= last.Position
		if i > 0 && tooClose {
			continue
		}
		m.At = m.At.Truncate(time.Millisecond)
		index = binary.AppendVarint(index, (m.At - last.At).Milliseconds())
		index = binary.AppendVarint(index, m.Position-last.Position)
		last = m
	}
	return index
}

// Keyframes lists the index.
func (index Index) Keyframes() (keyframes []Keyframe) {
	var m Keyframe
	for {
		millis, n := binary.Varint(index)
		bytes, k := binary.Varint(index[max(0, n):])
		if n <= 0 || k <= 0 {
			return keyframes
		}
		m = Keyframe{m.At + time.Duration(millis)*time.Millisecond, m.Position + bytes}
		keyframes, index = append(keyframes, m), index[n+k:]
	}
}
