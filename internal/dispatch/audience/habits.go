// Package audience learns what viewers will ask for. It is pure.
//
// A segment that somebody has asked for is saved, so only what carries over to other segments is worth
// learning. The demand for one is its title's share of the arrivals, times its track's share of the
// viewers, times the requests that one viewer makes at its position.
package audience

import (
	"fmt"
	"math"
	"sort"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/media"
)

// HabitsSetting is the ledger's setting in which the coordinator keeps Habits.
const HabitsSetting = "audience/v1/habits"

// edges cut a title into bands, within which segments count as equally wanted.
var edges = [...]uint32{0, 2, 8, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1024, 1536, 2048, 4096, math.MaxUint32}

const (
	bands = len(edges) - 1
	rungs = media.Tiers // viewers are told apart by tier, whatever a title's ladder
)

// The viewer that is assumed until real ones have been seen.
const (
	fromOpening = 2.0 / 3 // runs of requests that begin at the first segment, for each viewer
	fromMiddle  = 5.0 / 6 // runs that begin anywhere: resumes and seeks
	buffered    = 8       // segments that every run fetches
	runLength   = 50      // further segments, on average
)

// Band gives the band of a segment, and the first index past that band.
func Band(index uint32) (band int, end uint32) {
	band = sort.Search(bands-1, func(b int) bool { return edges[b+1] > index })
	return band, edges[band+1]
}

// width counts the segments that a title has in a band.
func width(band int, segments uint32) float64 {
	return float64(min(edges[band+1], segments) - min(edges[band], segments))
}

// Profile is how often one viewer asks for a segment of each band of a title, in any rung.
type Profile [bands]float64

// assumed is the profile of a title for the assumed viewer.
func assumed(segments uint32) (p Profile) {
	for b := 0; b < bands && edges[b] < segments; b++ {
		middle := float64(edges[b]+min(edges[b+1], segments)) / 2
		stays := math.Exp(-max(0, middle-buffered) / runLength)
		p[b] = fromOpening*stays + fromMiddle*(min(middle, buffered)+runLength*(1-stays))/float64(segments)
	}
	return p
}

// Habits is how viewers watch, whatever the title.
type Habits struct {
	// Mix is the share of viewers who want each rung.
	Mix [rungs]float64 `cbor:"1,keyasint"`
	// Reach is the requests in each band, over those of the assumed viewer.
	Reach [bands]float64 `cbor:"2,keyasint"`
	// Tracks is the share of viewers who take each sort of sound and subtitles.
	Tracks map[Sort]float64 `cbor:"3,keyasint,omitempty"`
}

// Assumed is what is believed of viewers before any has come.
func Assumed() *Habits {
	h := &Habits{}
	for _, r := range media.Ladder {
		h.Mix[r] = r.Share()
	}
	for b := range h.Reach {
		h.Reach[b] = 1
	}
	return h
}

// Settings is the part of the ledger in which what is learnt is kept.
type Settings interface {
	Setting(name string) ([]byte, bool)
}

// ReadHabits gives what the coordinator has learnt so far. It works on any node.
func ReadHabits(s Settings) *Habits {
	var h Habits
	if !read(s, HabitsSetting, &h) {
		return Assumed()
	}
	return &h
}

// read reports whether a setting is there and can be decoded. One that can't is learnt again.
func read(s Settings, name string, into any) bool {
	value, ok := s.Setting(name)
	return ok && codec.Unmarshal(value, into) == nil
}

// Shares is the share of viewers who watch each rung, among those who are offered only so many.
func (h *Habits) Shares(offered int) (shares [rungs]float64) {
	for wanted, share := range h.Mix {
		shares[min(wanted, offered-1)] += share
	}
	return shares
}

// Profile gives the profile of a title of so many segments.
func (h *Habits) Profile(segments uint32) Profile {
	p := assumed(segments)
	for b := range p {
		p[b] *= h.Reach[b]
	}
	return p
}

// Requests is how many segments a viewer fetches of one track, in a title of so many.
func (h *Habits) Requests(segments uint32) (all float64) {
	for b, demand := range h.Profile(segments) {
		all += demand * width(b, segments)
	}
	return all
}

// Unsaved is the share of a viewer's requests to one track that will find nothing saved, given which of
// all its segments are. That is far below the share of unsaved segments once a title's start is saved.
func (h *Habits) Unsaved(saved []bool) float64 {
	var missed float64
	counts := CountUnsaved(0, saved)
	for b, demand := range h.Profile(uint32(len(saved))) {
		missed += demand * counts[b]
	}
	return missed / max(h.Requests(uint32(len(saved))), math.SmallestNonzeroFloat64)
}

// CountUnsaved counts by band, among consecutive segments that begin at the given index.
func CountUnsaved(first uint32, saved []bool) (counts [bands]float64) {
	band, _ := Band(first)
	for i, is := range saved {
		if first+uint32(i) == edges[band+1] {
			band++
		}
		if !is {
			counts[band]++
		}
	}
	return counts
}

// Sort is what tracks of sound or subtitles have in common when viewers take them equally often.
type Sort struct {
	_        struct{} `cbor:",toarray"`
	Kind     media.Kind
	Language string
	Role     media.Role
	Chosen   bool // players take it unless the viewer chooses another
}

// SortOf gives the sort of a track that is not video.
func SortOf(t *media.Track) Sort {
	return Sort{Kind: t.Rendition.Kind(), Language: t.Language, Role: t.Role, Chosen: t.Default || t.Forced || t.Rendition == media.Audio.Track(0)}
}

// Takes is the share of viewers who take a sort of track.
func (h *Habits) Takes(s Sort) float64 {
	if share, ok := h.Tracks[s]; ok {
		return share
	}
	return s.assumed()
}

func (s Sort) assumed() float64 {
	if s.Chosen {
		return 1
	}
	return 0.05
}

func encode(v any) []byte {
	data, err := cbor.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", v, err)) // every type here is encodable
	}
	return data
}

// Encode gives the value of HabitsSetting.
func (h *Habits) Encode() []byte { return encode(h) }
