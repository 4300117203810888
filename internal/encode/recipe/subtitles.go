package recipe

import (
	"encoding/binary"
	"path"
	"strconv"
	"strings"
	"time"
)

// Subtitles says how to make one subtitle track, of a stream or of a file beside the source.
type Subtitles struct {
	Stream Stream `cbor:"1,keyasint"`
	// Longest is how far before a segment recipe 2 searches a stream for cues that still show.
	Longest time.Duration `cbor:"2,keyasint,omitempty"`

	// Sidecar is the Name of the file.
	Sidecar string `cbor:"3,keyasint,omitempty"`
	Sum     uint64 `cbor:"4,keyasint,omitempty"` // of the file's cues

	// Format is that of a stream's packets, or WholeFile.
	Format string `cbor:"5,keyasint,omitempty"`
	// Part tells the track from others in its stream or file: it is a channel of captions, a class of SAMI,
	// or the cues that are forced.
	Part string `cbor:"6,keyasint,omitempty"`
	// Runs lead to every cue of a stream that its container's index does not.
	Runs Runs `cbor:"7,keyasint,omitempty"`
	// Final is the time of a stream's last packet, which no other ends.
	Final time.Duration `cbor:"8,keyasint,omitempty"`
	// FrameRate is the source's, for subtitles that count time in frames.
	FrameRate float64 `cbor:"9,keyasint,omitempty"`
	// Trimmed says that an MP4's edit list only cuts off the stream's ends. libavformat is then told to just shift
	// its times. Otherwise it moves the cut to the end of a cue, and all later cues with it.
	Trimmed bool `cbor:"10,keyasint,omitempty"`
	// Offset is the time in a sidecar at which the title starts.
	Offset time.Duration `cbor:"11,keyasint,omitempty"`
	// Stated says that the sidecar or its source gives that time, so it is no guess. Recipes up to 8 lack it.
	Stated bool `cbor:"90,keyasint,omitempty"`
	// Width and Height are the source's, for TTML that places its text by pixels.
	Width  int `cbor:"40,keyasint,omitempty"`
	Height int `cbor:"41,keyasint,omitempty"`
	// Modes lists where a stream's captions rely on a command that may lie before a run.
	Modes []CaptionMode `cbor:"70,keyasint,omitempty"`
}

// CaptionMode says that a command of CEA-608, such as the one for roll-up, holds between two times.
type CaptionMode struct {
	_        struct{} `cbor:",toarray"`
	From, To time.Duration
	Command  byte
}

// WholeFile is the Format of subtitles whose source is itself a subtitle file.
const WholeFile = "file"

// Master describes a title's video as its source has it. Subtitles that are added later are fitted to it.
type Master struct {
	FrameRate float64 `cbor:"1,keyasint"`
	Width     int     `cbor:"2,keyasint"`
	Height    int     `cbor:"3,keyasint"`
	Timecode  string  `cbor:"4,keyasint,omitempty"` // of the first picture
	// If the title is trimmed, these are the whole master's length, and how much of it lies before the title.
	Length  time.Duration `cbor:"5,keyasint,omitempty"`
	Skipped time.Duration `cbor:"6,keyasint,omitempty"`
	// Sound is from the first audible sample of its main audio to the last, by the source's clock. Recipes up to 7 lack it.
	Sound TimeRange `cbor:"80,keyasint,omitzero"`
}

// Run says that some cues show between two times, and where they lie in the file. A packet's place is the
// time of the last keyframe before it, so a seek to First comes to them. All four are in milliseconds.
type Run struct{ From, To, First, Last int64 }

// MaxRuns bounds the Runs of all of a title's tracks together, to about 4 KB.
const MaxRuns = 384

// Runs is a list of runs, each as its distances from the last one's start.
type Runs []byte

// NewRuns lists runs, which must be in order of From.
func NewRuns(list []Run) (runs Runs) {
	var before int64
	for _, r := range list {
		for _, n := range []int64{r.From - before, r.To - r.From, r.First - r.From, r.Last - r.First} {
			runs = binary.AppendVarint(runs, n)
		}
		before = r.From
	}
	return runs
}

// List gives the runs back.
func (runs Runs) List() (list []Run) {
	next := func() int64 {
		n, size := binary.Varint(runs)
		if size <= 0 {
			size = len(runs)
		}
		runs = runs[size:]
		return n
	}
	for r := (Run{}); len(runs) > 0; list = append(list, r) {
		r.From += next()
		r.To, r.First = r.From+next(), r.From+next()
		r.Last = r.First + next()
	}
	return list
}

// Sidecar is a subtitle file or audio near a source.
type Sidecar struct {
	// Name is what the file's name has in place of the source's extension, such as ".en.srt". If it has
	// a slash, it is the file's path from the source's folder instead.
	Name string `cbor:"Suffix"`
	// Remark is what the name says of the track, such as ".en.forced".
	Remark string `cbor:",omitempty"`
	// Doubtful says that the file is the source's only if its Remark is just a language and roles.
	Doubtful bool `cbor:",omitempty"`
	Text     []byte
}

// String names the file for an operator.
func (s Sidecar) String() string {
	if strings.Contains(s.Name, "/") {
		return strconv.Quote(strings.TrimPrefix(s.Name, "./"))
	}
	return strconv.Quote("*" + s.Name)
}

// OnlyText is why subtitles of pictures are left out.
const OnlyText = "it is pictures, and wick takes only text"

// Pictures reports whether the file is of pictures, and so not worth reading.
func (s Sidecar) Pictures() bool {
	extension := strings.ToLower(path.Ext(s.Name))
	return extension == ".sup" || extension == ".idx"
}

// Opening is the time within which the subtitles of a film of this length begin. It ends before a timecode of one hour.
// A start that an import guesses for a file never lies within it.
func Opening(length time.Duration) time.Duration { return min(length, 58*time.Minute) }
