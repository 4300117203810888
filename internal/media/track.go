package media

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Rendition names one track of a title in keys, file names and URLs. Its kind and its name follow
// from its number alone, so neither needs the title's plan.
type Rendition uint8

// Kind says what a track carries.
type Kind uint8

// The kinds of track.
const (
	Video Kind = iota
	Audio
	Subtitles
)

// Kinds is a set of kinds. The ledger stores it.
type Kinds uint8

// With adds a kind.
func (s Kinds) With(k Kind) Kinds { return s | 1<<k }

// Has reports whether the set has a kind.
func (s Kinds) Has(k Kind) bool { return s.With(k) == s }

// MaxTracks is how many audio tracks, and how many of subtitles, a title can have.
const MaxTracks = 64

// prefixes start the names of the tracks that are not video.
var prefixes = [...]string{Audio: "audio", Subtitles: "subtitles"}

// Track is the nth track of a kind, counting from 0.
func (k Kind) Track(n int) Rendition { return Rendition(int(k)*MaxTracks + n) }

// Kind says what the track carries.
func (r Rendition) Kind() Kind { return Kind(r / MaxTracks) }

// Number is the n that Kind.Track was given.
func (r Rendition) Number() int { return int(r % MaxTracks) }

// Valid reports whether any title can have this track.
func (r Rendition) Valid() bool {
	if r.IsPrepared() {
		quick := r.Quick()
		return int(r.Form()) < len(forms) && quick.Valid() && quick != RLite && quick != RSource
	}
	return int(r) < len(rungs) || r.Kind() == Audio || r.Kind() == Subtitles
}

// String is a name such as 720p, 720p-av1, audio1 or subtitles2.
func (r Rendition) String() string {
	switch {
	case !r.Valid():
		return "rendition " + strconv.Itoa(int(r))
	case r.IsPrepared():
		return r.Quick().String() + "-" + r.Form().String()
	case r.Kind() == Video:
		return rungs[r].name
	}
	return prefixes[r.Kind()] + strconv.Itoa(r.Number()+1)
}

// ParseRendition reads exactly the names that String writes.
func ParseRendition(s string) (Rendition, error) {
	height, suffix, isPrepared := strings.Cut(s, "-")
	form, known := formNamed(suffix)
	for r, rung := range rungs {
		if rung.name == height && known == isPrepared && Rendition(r).In(form).Valid() {
			return Rendition(r).In(form), nil
		}
	}
	for _, kind := range []Kind{Audio, Subtitles} {
		digits, _ := strings.CutPrefix(s, prefixes[kind])
		if n, err := strconv.Atoi(digits); err == nil && n >= 1 && n <= MaxTracks && kind.Track(n-1).String() == s {
			return kind.Track(n - 1), nil
		}
	}
	return 0, fmt.Errorf("%q is not a rendition: use a name such as 720p, audio1 or subtitles1", s)
}

// Track is one rendition of a title. All tracks of a title share its segment boundaries.
type Track struct {
	Rendition Rendition `cbor:"1,keyasint"`
	// Price is the CPU time that SegmentLength of the track takes on one reference core.
	Price time.Duration `cbor:"2,keyasint"`
	// Standby marks a rung that is offered only when slots are short.
	Standby bool `cbor:"13,keyasint,omitempty"`
	// Copied marks a track that is the source's own samples, and so takes no encode.
	Copied bool `cbor:"14,keyasint,omitempty"`

	// The rest lets a viewer choose among sound and subtitles. Language and Name are a user's text.
	Language string `cbor:"3,keyasint,omitempty"` // a BCP 47 tag, or empty if unknown
	Name     string `cbor:"4,keyasint,omitempty"`
	Role     Role   `cbor:"5,keyasint,omitempty"`
	Default  bool   `cbor:"6,keyasint,omitempty"`
	Forced   bool   `cbor:"7,keyasint,omitempty"`
	// Labelled says that an operator has set those, so that an import leaves them alone.
	Labelled bool `cbor:"12,keyasint,omitempty"`
	// OwnTag is what its file had said by then. Cluster versions up to 9 did not keep that.
	OwnTag *Tag `cbor:"20,keyasint,omitempty"`

	// ID is the track's name, where the plan has to state it. Read it through Title.NameOf.
	ID TitleID `cbor:"8,keyasint,omitempty"`
	// Inputs is the encoder's hash of the source's content and of the part of the recipe that makes this track.
	Inputs string `cbor:"9,keyasint,omitempty"`
	// File is 0 for a track of the plan's own source, and otherwise counts the plan's Files from 1.
	File uint8 `cbor:"10,keyasint,omitempty"`
	// Nth counts from 1 among the tracks of its kind in the file's recipe. With 0, the rendition's number says it.
	Nth uint8 `cbor:"11,keyasint,omitempty"`
}

// InRecipe is the rendition by which the recipe of the track's file knows it. A track keeps its own rendition from
// one revision to the next, so the two can differ. A prepared track has that of its quick rung.
func (t *Track) InRecipe() Rendition {
	if t.Nth == 0 {
		return t.Rendition.Quick()
	}
	return t.Rendition.Kind().Track(int(t.Nth) - 1)
}

// Role says whom an audio track or subtitles is for.
type Role uint8

// The roles.
const (
	Main        Role = iota
	Commentary       // talk about the title
	Description      // the picture told in words, for those who can't see it
	Captions         // speech and noises in writing, for those who can't hear them
	Dub              // speech in another language than the original
)

// ladderTracks are the tracks of a plan that lists none.
var ladderTracks = func() (tracks []Track) {
	for _, r := range Ladder {
		tracks = append(tracks, Track{Rendition: r, Price: r.Price()})
	}
	return tracks
}()

// Tracks lists the title's ladder from the lowest rung up, its standby rungs, its audio and its subtitles. The caller
// must not change the list.
func (p *Plan) Tracks() []Track {
	if len(p.Listed) == 0 {
		return ladderTracks
	}
	return p.Listed
}

// Track finds one of the title's tracks, which may be a prepared one, or gives nil.
func (p *Plan) Track(r Rendition) *Track {
	if r.IsPrepared() {
		return p.preparedTrack(r)
	}
	tracks := p.Tracks()
	if i := slices.IndexFunc(tracks, func(t Track) bool { return t.Rendition == r }); i >= 0 {
		return &tracks[i]
	}
	return nil
}

// Has reports whether the title has the segment with this rendition and index.
func (p *Plan) Has(key Key) bool { return key.Index < p.Segments() && p.Track(key.Rendition) != nil }

// CheckTracks says why this program could not serve the plan's tracks. It is for new plans, and no rule of the ledger.
func (p *Plan) CheckTracks() error {
	tracks := p.Tracks()
	for i, t := range tracks {
		if !t.Rendition.Valid() || t.Price <= 0 || p.Track(t.Rendition) != &tracks[i] {
			return errors.New("its tracks are unknown, unpriced or listed twice")
		}
		if i > 0 && CompareTracks(tracks[i-1], t) > 0 {
			return errors.New("its tracks are out of order")
		}
	}
	if len(p.Ladder()) == 0 {
		return errors.New("it has no video")
	}
	return nil
}

// CompareTracks gives the order in which a plan lists its tracks. It leaves that among audio, and among subtitles, open.
func CompareTracks(a, b Track) int {
	switch {
	case a.Rendition.Kind() != Video || b.Rendition.Kind() != Video:
		return cmp.Compare(a.Rendition.Kind(), b.Rendition.Kind())
	case a.Standby == b.Standby:
		return cmp.Compare(a.Rendition.Height(), b.Rendition.Height())
	case a.Standby:
		return 1
	}
	return -1
}

// Variant is what a playlist declares about a track.
type Variant struct {
	Codecs           string
	Bandwidth        int // peak, in bits a second
	AverageBandwidth int
	Timescale        uint32 // ticks a second of the times in its segments

	Width, Height int     // of video
	FrameRate     float64 // of video
	Channels      int     // of audio
	Objects       int     // of audio in Atmos
	Grid          Grid    // of audio

	// The rest comes from a rung's recipe, and fixes the playlists that caches keep. See recipe.Rules.
	Edition                    Edition
	Stitchable, ExactPlaylists bool
	IFramePeak                 int // 0 unless the import measured it
}

// Grid places the frames of an audio track, which no boundary of a segment can cut. The zero value says nothing.
type Grid struct {
	Frame, Phase int64 // the nth starts at the tick Phase + n × Frame
	Flush        bool  // the last is cut short where the title ends
}

// Lines is the height by which a picture is classed. One that is wider than 16:9 counts by its width, so that
// 1280 by 534 is 720p.
func Lines(width, height int) int { return max(height, width*9/16) }

// Edition numbers the ways to write a title's playlists, since a title keeps its own for ever.
type Edition uint8

// The editions.
const (
	// OneGroup has all sound in one group, and no language where none is known.
	OneGroup Edition = iota
	// ByChannels has a group for each count of channels, and calls an unknown language und. A track
	// of surround sound comes right after the stereo of the same mix.
	ByChannels
)

// CountsWithPrevious reports whether HLS reckons a segment's bitrate together with that of the one before. It does
// so for one of under half the usual length.
func (p *Plan) CountsWithPrevious(index uint32) bool {
	return index > 0 && 2*p.Segment(index).Count < p.SegmentFrames
}

// Peak is a track's highest bitrate as HLS reckons it, from the bytes of each segment.
func (p *Plan) Peak(size func(index uint32) int) (peak int) {
	for index := range p.Segments() {
		bytes, frames := size(index), p.Segment(index).Count
		if p.CountsWithPrevious(index) {
			bytes, frames = bytes+size(index-1), frames+p.Segment(index-1).Count
		}
		peak = max(peak, int(math.Ceil(float64(8*bytes)/p.Time(frames).Truncate(time.Millisecond).Seconds()*1.001)))
	}
	return peak
}
