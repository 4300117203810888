package media

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// PriceList has the stand-in encoder imitate the costs of real sources. Its times are CPU time for one segment.
// The zero value stands for the standard list.
type PriceList struct {
	Video [Tiers]time.Duration `cbor:"1,keyasint" json:"video_ns"`
	// Audio, if set, gives every title a silent track of audio.
	Audio time.Duration `cbor:"2,keyasint,omitempty" json:"audio_ns"`
	// LeadIn is the most that a node pays on top if it did not make the video just before.
	LeadIn time.Duration `cbor:"3,keyasint,omitempty" json:"lead_in_ns"`
	// Scatter is the standard deviation of the logarithm of a segment's true cost over its price.
	Scatter float64 `cbor:"4,keyasint,omitempty" json:"scatter"`
	// Lite, if set, gives every title that standby rung.
	Lite time.Duration `cbor:"5,keyasint,omitempty" json:"lite_ns,omitempty"`
}

const maxPrice = time.Minute

// ParsePriceList reads a list such as "360p=1.5,480p=1.7,720p=2.1,1080p=3,audio=0.1,lead-in=1,scatter=0.3".
// Times are in seconds, and only the four rungs are required.
func ParsePriceList(text string) (l PriceList, _ error) {
	times := map[string]*time.Duration{"lite": &l.Lite, "audio": &l.Audio, "lead-in": &l.LeadIn}
	for tier, r := range Ladder {
		times[r.String()] = &l.Video[tier]
	}
	for entry := range strings.SplitSeq(text, ",") {
		name, number, _ := strings.Cut(strings.TrimSpace(entry), "=")
		value, err := strconv.ParseFloat(number, 64)
		readable := err == nil && value >= 0
		switch {
		case readable && name == "scatter" && value <= 1:
			l.Scatter = value
		case readable && times[name] != nil && value <= maxPrice.Seconds():
			*times[name] = time.Duration(value * float64(time.Second)).Round(time.Millisecond)
		default:
			return PriceList{}, fmt.Errorf("%q is not one of 360p, 480p, 720p, 1080p, lite, audio or lead-in with 0 to 60 seconds, or scatter with 0 to 1", entry)
		}
	}
	for tier, r := range Ladder {
		if l.Video[tier] == 0 {
			return PriceList{}, fmt.Errorf("the list has no price for %s", r)
		}
	}
	return l, nil
}

// String is the text that ParsePriceList reads, or "standard".
func (l PriceList) String() string {
	if l.Standard() {
		return "standard"
	}
	var text strings.Builder
	for tier, r := range Ladder {
		fmt.Fprintf(&text, "%s=%.3f,", r, l.Video[tier].Seconds())
	}
	if l.Lite > 0 {
		fmt.Fprintf(&text, "lite=%.3f,", l.Lite.Seconds())
	}
	fmt.Fprintf(&text, "audio=%.3f,lead-in=%.3f,scatter=%g", l.Audio.Seconds(), l.LeadIn.Seconds(), l.Scatter)
	return text.String()
}

// Standard reports whether this is the standard list.
func (l PriceList) Standard() bool { return l == PriceList{} }

// tracks gives nil for the standard list, since a plan need not list that.
func (l PriceList) tracks() (tracks []Track) {
	if l.Standard() {
		return nil
	}
	for tier, r := range Ladder {
		tracks = append(tracks, Track{Rendition: r, Price: l.Video[tier]})
	}
	if l.Lite > 0 {
		tracks = append(tracks, Track{Rendition: RLite, Price: l.Lite, Standby: true})
	}
	if l.Audio > 0 {
		tracks = append(tracks, Track{Rendition: Audio.Track(0), Price: l.Audio, Default: true})
	}
	return tracks
}
