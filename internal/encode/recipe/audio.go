package recipe

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Every audio track is AAC-LC at this rate, in frames of this many samples.
const (
	AudioRate  = 48_000
	AudioFrame = 1024
)

// Audio says how to make one audio track.
type Audio struct {
	// Feeds are mixed together. There are several where a master has one channel a stream.
	Feeds    []Feed `cbor:"1,keyasint"`
	Surround bool   `cbor:"2,keyasint,omitempty"` // 5.1, not stereo
	// Measured is set if the import has made every segment.
	Measured *Bitrates `cbor:"3,keyasint,omitempty"`
	// ChosenBitrate, if set, is the average that a profile asks for.
	ChosenBitrate int `cbor:"4,keyasint,omitempty"`
	// Gain, if set, multiplies every sample.
	Gain float32 `cbor:"5,keyasint,omitempty"`
	// Ceiling, if set, is where the limiter holds samples after that gain. It is lower than usual, since AAC overshoots.
	Ceiling float32 `cbor:"8,keyasint,omitempty"`
	// Lacking says that the track is silent, or only a part of the programme. Any whole one is a better default.
	Lacking bool `cbor:"9,keyasint,omitempty"`
	// Dolby is set if the one feed is passed through as it is.
	Dolby *Dolby `cbor:"6,keyasint,omitempty"`
	// Copied is set if the one feed's own frames of AAC are served. They are these of the title's.
	Copied *FrameRange `cbor:"7,keyasint,omitempty"`
	// The keys 90 and 91 are taken: recipe 9 has a dub's language and role under them.
}

// IsWholeProgramme reports whether one of a plan's tracks is audio that is fit to play unasked.
func IsWholeProgramme(plan *media.Plan, track media.Track) bool {
	isForAll := track.Role == media.Main || track.Role == media.Dub
	if track.Rendition.Kind() != media.Audio || !isForAll {
		return false
	}
	r, n, err := OfTrack(plan.OfFile(track.File), track.Rendition)
	return err != nil || !r.AudioTracks[n].Lacking // only a recipe can say otherwise
}

// LacksProgramme reports whether a plan has no such track.
func LacksProgramme(plan *media.Plan) bool {
	return !slices.ContainsFunc(plan.Tracks(), func(t media.Track) bool { return IsWholeProgramme(plan, t) })
}

// FrameRange is the frames from First up to, but not including, End.
type FrameRange struct {
	_          struct{} `cbor:",toarray"`
	First, End int64
}

// Contains reports whether a frame is in the range.
func (r FrameRange) Contains(frame int64) bool { return r.First <= frame && frame < r.End }

// AudioTime is how long so many frames of AAC last.
func AudioTime(frames int64) time.Duration {
	return time.Duration(frames*AudioFrame) * time.Millisecond / (AudioRate / 1000)
}

// Bitrates are those of whole segments, in bits a second.
type Bitrates struct {
	_             struct{} `cbor:",toarray"`
	Peak, Average int
}

// Feed is one of the source's audio streams.
type Feed struct {
	Stream Stream `cbor:"1,keyasint"`
	// Speakers, if set, are where the stream's channels belong. One that is 0 belongs to another track.
	Speakers []Speaker `cbor:"2,keyasint,omitempty"`
	// The codec's frames end at sample Phase + n × Grid, whatever the container's rounded times say.
	Grid  int64 `cbor:"3,keyasint"`
	Phase int64 `cbor:"4,keyasint,omitempty"`
	// The stream has no packet outside these times. If both are zero, they are not known.
	Start time.Duration `cbor:"5,keyasint,omitempty"`
	End   time.Duration `cbor:"6,keyasint,omitempty"`
	// Checked has a segment fail if its audio does not decode, unless that lies in one of the Gaps.
	// If End is known too, the import has heard audio at all other times from Start to End less Slack.
	Checked bool        `cbor:"7,keyasint,omitempty"`
	Gaps    []TimeRange `cbor:"8,keyasint,omitempty"`
	Primers []Primer    `cbor:"9,keyasint,omitempty"`
	// Programme, if set, is the channel to play, from 1, of each packet that says that it holds two programmes.
	Programme int `cbor:"30,keyasint,omitempty"`
}

// Slack is how far a feed's End lies past its last audio, since not every packet says how long it is.
const Slack = time.Second

// TimeRange is the time from one moment to another.
type TimeRange struct {
	_        struct{} `cbor:",toarray"`
	From, To time.Duration
}

// DescribeRanges says where the first few ranges lie in a title that starts at origin.
func DescribeRanges(ranges []TimeRange, origin time.Duration) string {
	const named = 3
	var places []string
	var rest time.Duration
	for i, x := range ranges {
		if i < named {
			places = append(places, fmt.Sprintf("for %s at %s", (x.To-x.From).Round(time.Millisecond), max(0, x.From-origin).Round(10*time.Millisecond)))
		} else {
			rest += x.To - x.From
		}
	}
	if len(ranges) > named {
		places = append(places, fmt.Sprintf("and %d more of %s in all", len(ranges)-named, rest.Round(time.Millisecond)))
	}
	return strings.Join(places, ", ")
}

// Primer is a packet without which a decoder can't make out those after it.
type Primer struct {
	_      struct{} `cbor:",toarray"`
	At     time.Duration
	Packet []byte
}

// The bounds of a feed.
const (
	MaxGaps        = 32
	MaxPrimers     = 4
	MaxPrimerBytes = 6 << 10 // a frame of AAC with eight channels
)

// Speaker is a channel's place. The first six are in the order of 5.1.
type Speaker uint8

// The places.
const (
	Left Speaker = iota + 1
	Right
	Centre
	Bass
	LeftSurround
	RightSurround
	BackCentre
	// MaybeBass is a channel with no label, at the bass's place in the order. A mix keeps it, since
	// it may hold speech.
	MaybeBass
)

// Channels counts the track's channels.
func (s *Audio) Channels() int {
	if s.Surround {
		return 6
	}
	return 2
}

// Bitrate is the track's average, in bits a second. Two segments of stereo must come to over 128 kB,
// or Shaka waits for the picture before it judges the network, and takes a cold start for a slow line.
func (s *Audio) Bitrate() int {
	if s.ChosenBitrate > 0 {
		return s.ChosenBitrate
	}
	if s.Surround {
		return 320_000
	}
	return 160_000
}

// Peak is the bitrate that no segment's frames exceed.
func (s *Audio) Peak() int { return s.Bitrate() * 9 / 8 }

// Budget is the most bytes for a segment's frames. One frame's worth is kept back, since they may last
// longer than the segment. A very short one has the bytes of a longer, and players count it with the one before.
func (s *Audio) Budget(frames int64) int {
	const fewest = 12
	return int(int64(s.Peak()/8) * (max(frames, fewest) - 1) * AudioFrame / AudioRate)
}

// Config is the track's AudioSpecificConfig.
func (s *Audio) Config() []byte { return []byte{0x11, 0x80 | byte(s.Channels())<<3} }

// AudioFrames gives the AAC frames of a segment: those that start within it, and never none.
func AudioFrames(plan *media.Plan, index uint32) (first, count int64) {
	return FramesStartingIn(plan, index, AudioFrame, 0)
}

// FramesStartingIn is AudioFrames for frames of any size, the first of which starts at the sample numbered phase.
func FramesStartingIn(plan *media.Plan, index uint32, size, phase int64) (first, count int64) {
	starting := func(frame uint32) int64 {
		unit := int64(plan.Timescale) * size
		return (int64(frame)*int64(plan.FrameTicks)*AudioRate - phase*int64(plan.Timescale) + unit - 1) / unit
	}
	span := plan.Segment(index)
	first = starting(span.First)
	return first, max(1, starting(span.First+span.Count)-first)
}
