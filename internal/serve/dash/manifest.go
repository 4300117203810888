// Package dash writes a title's DASH manifest, which names the same files as its HLS playlists.
//
// Like them, a manifest is a pure function of the title's plan and holds only relative URLs.
package dash

import (
	"encoding/xml"
	"fmt"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

const (
	roleScheme     = "urn:mpeg:dash:role:2011"
	channelsScheme = "urn:mpeg:dash:23003:3:audio_channel_configuration:2011"
	layoutScheme   = "urn:mpeg:mpegB:cicp:ChannelConfiguration"
	// subtitlesBandwidth is nominal: the attribute is required, and text is small.
	subtitlesBandwidth = 4000
)

type manifest struct {
	XMLName       xml.Name   `xml:"urn:mpeg:dash:schema:mpd:2011 MPD"`
	Prefixes      []xml.Attr `xml:",any,attr"`
	Profiles      string     `xml:"profiles,attr"`
	Type          string     `xml:"type,attr"`
	Duration      string     `xml:"mediaPresentationDuration,attr"`
	MinBufferTime string     `xml:"minBufferTime,attr"`
	Period        period
}

type period struct {
	ID    string          `xml:"id,attr"`
	Start string          `xml:"start,attr"`
	Cues  *eventStream    `xml:"EventStream"`
	Sets  []adaptationSet `xml:"AdaptationSet"`
}

type adaptationSet struct {
	ID                   int    `xml:"id,attr"`
	ContentType          string `xml:"contentType,attr"`
	MimeType             string `xml:"mimeType,attr"`
	Language             string `xml:"lang,attr,omitempty"`
	SelectionPriority    int    `xml:"selectionPriority,attr,omitempty"`
	MaxWidth             int    `xml:"maxWidth,attr,omitempty"`
	MaxHeight            int    `xml:"maxHeight,attr,omitempty"`
	MaxFrameRate         string `xml:"maxFrameRate,attr,omitempty"`
	PictureShape         string `xml:"par,attr,omitempty"`
	SegmentAlignment     bool   `xml:"segmentAlignment,attr"`
	StartWithSAP         int    `xml:"startWithSAP,attr"`
	ContentProtection    []contentProtection
	SupplementalProperty []descriptor
	Label                string `xml:",omitempty"`
	Accessibility        []descriptor
	Role                 []descriptor
	Representation       []representation
}

type descriptor struct {
	Scheme string `xml:"schemeIdUri,attr"`
	Value  string `xml:"value,attr"`
}

type representation struct {
	ID                        string `xml:"id,attr"`
	Codecs                    string `xml:"codecs,attr,omitempty"`
	Bandwidth                 int    `xml:"bandwidth,attr"`
	Width                     int    `xml:"width,attr,omitempty"`
	Height                    int    `xml:"height,attr,omitempty"`
	PixelShape                string `xml:"sar,attr,omitempty"`
	FrameRate                 string `xml:"frameRate,attr,omitempty"`
	SamplingRate              uint32 `xml:"audioSamplingRate,attr,omitempty"`
	AudioChannelConfiguration []descriptor
	EssentialProperty         []descriptor
	SupplementalProperty      []descriptor
	SegmentTemplate           template
}

type template struct {
	Timescale      uint64 `xml:"timescale,attr"`
	Duration       uint64 `xml:"duration,attr,omitempty"`
	StartNumber    int    `xml:"startNumber,attr"`
	Initialization string `xml:"initialization,attr,omitempty"`
	Media          string `xml:"media,attr"`

	SegmentTimeline *timeline
}

// Manifest writes the MPD.
func Manifest(o offer.Offer) []byte {
	var sets []adaptationSet
	for rank, ladder := range o.Ladders() {
		sets = append(sets, videoSets(o, ladder, rank)...)
	}
	for _, t := range o.Sound {
		set, r := newSet(o, t, "audio", "audio/mp4"), newRepresentation(o, t)
		r.SamplingRate, r.AudioChannelConfiguration = t.Timescale, []descriptor{channelsOf(o, t)}
		if t.Objects > 0 {
			r.SupplementalProperty = []descriptor{
				{"tag:dolby.com,2018:dash:EC3_ExtensionType:2018", "JOC"},
				{"tag:dolby.com,2018:dash:EC3_ExtensionComplexityIndex:2018", fmt.Sprint(t.Objects)},
			}
		}
		set.Role, set.Representation = soundRoles(t, o.Sound), []representation{r}
		sets = append(sets, set)
	}
	for _, t := range o.Subtitles {
		t.Codecs, t.Bandwidth, t.Timescale = "wvtt", subtitlesBandwidth, cueTimescale
		set := newSet(o, t, "text", "application/mp4")
		set.Role, set.Representation = subtitleRoles(t), []representation{newRepresentation(o, t)}
		sets = append(sets, set)
	}
	text, _ := xml.MarshalIndent(manifest{ // fails only for a type that XML has no form of
		Prefixes: prefixesOf(o), Profiles: "urn:mpeg:dash:profile:isoff-live:2011", Type: "static",
		Duration: duration(o.Plan.Length()), MinBufferTime: duration(media.SegmentLength),
		Period: period{ID: "0", Start: "PT0S", Cues: cuesOf(o.Plan), Sets: appendThumbnails(sets, o)},
	}, "", " ")
	return slices.Concat([]byte(xml.Header), text, []byte("\n"))
}

// videoSets gives the sets of one of the offer's ladders. A player takes the last ladder that it can play.
func videoSets(o offer.Offer, ladder []offer.Track, rank int) (sets []adaptationSet) {
	for i, t := range ladder {
		if i == 0 || !sameKey(t, ladder[i-1]) {
			sets = append(sets, newSet(o, t, "video", "video/mp4"))
		}
		video := &sets[len(sets)-1]
		r := newRepresentation(o, t)
		r.Width, r.Height, r.FrameRate = t.Width, t.Height, frameRate(o.Plan, t)
		video.Representation = append(video.Representation, r)
		if len(ladder) < len(o.Video) {
			video.SelectionPriority = rank + 1
		}
	}
	if o.Exact {
		for i := range sets {
			describePictures(&sets[i])
		}
	}
	allowSwitching(sets)
	return sets
}

func newSet(o offer.Offer, t offer.Track, contentType, mimeType string) adaptationSet {
	set := adaptationSet{
		ID: int(t.Rendition), ContentType: contentType, MimeType: mimeType, SegmentAlignment: true, StartWithSAP: 1,
		Language: t.Language, Label: t.Name, ContentProtection: protectionOf(o, t),
	}
	if t.Default {
		set.SelectionPriority = 2 // the rest have 1
	}
	if purpose, ok := map[media.Role]string{media.Description: "1", media.Captions: "2"}[t.Role]; ok {
		set.Accessibility = []descriptor{{"urn:tva:metadata:cs:AudioPurposeCS:2007", purpose}}
	}
	return set
}

func newRepresentation(o offer.Offer, t offer.Track) representation {
	segments := timed(o, t)
	segments.Initialization = t.Folder + "$RepresentationID$/init.mp4"
	segments.Media = t.Folder + "$RepresentationID$/$Number$.m4s" + offer.Query(o.Ticket)
	return representation{ID: t.Rendition.String(), Codecs: t.Codecs, Bandwidth: t.Bandwidth, SegmentTemplate: segments}
}

// describePictures gives a set of video what the DASH Industry Forum's guidelines ask for. All rungs have square pixels.
func describePictures(set *adaptationSet) {
	fastest := new(big.Rat)
	for i, r := range set.Representation {
		set.Representation[i].PixelShape = "1:1"
		set.MaxWidth, set.MaxHeight = max(set.MaxWidth, r.Width), max(set.MaxHeight, r.Height)
		if rate, _ := new(big.Rat).SetString(r.FrameRate); rate.Cmp(fastest) > 0 {
			fastest = rate
		}
	}
	shape := big.NewRat(int64(set.MaxWidth), int64(set.MaxHeight))
	set.MaxFrameRate, set.PictureShape = fastest.RatString(), fmt.Sprint(shape.Num(), ":", shape.Denom())
}

// channelsOf describes a track's channels. The scheme that counts them is AAC's, and players of AC-3 look for a
// layout. wick passes on only 5.0 and 5.1, whose numbers in ISO/IEC 23091-3 are 5 and 6.
func channelsOf(o offer.Offer, t offer.Track) descriptor {
	if o.Exact && t.Copied {
		return descriptor{layoutScheme, fmt.Sprint(t.Channels)}
	}
	return descriptor{channelsScheme, fmt.Sprint(t.Channels)}
}

// soundRoles calls only the default's own language and role main, since players start with that.
func soundRoles(t offer.Track, all []offer.Track) []descriptor {
	chosen := all[slices.IndexFunc(all, func(t offer.Track) bool { return t.Default })]
	roles := []descriptor{{roleScheme, "alternate"}}
	if t.Language == chosen.Language && t.Role == chosen.Role {
		roles[0].Value = "main"
	}
	if role, ok := map[media.Role]string{media.Commentary: "commentary", media.Description: "description", media.Dub: "dub"}[t.Role]; ok {
		roles = append(roles, descriptor{roleScheme, role})
	}
	return roles
}

func subtitleRoles(t offer.Track) []descriptor {
	roles := []descriptor{{roleScheme, "subtitle"}}
	switch {
	case t.Forced:
		roles[0].Value = "forced-subtitle"
	case t.Role == media.Captions:
		roles[0].Value = "caption"
	case t.Role == media.Commentary:
		roles = append(roles, descriptor{roleScheme, "commentary"})
	}
	if t.Default {
		roles = append(roles, descriptor{roleScheme, "main"})
	}
	return roles
}

// frameRate is an exact fraction, since a track has a whole number of frames in every segment.
func frameRate(plan *media.Plan, t offer.Track) string {
	frames := int64(math.Round(t.FrameRate / plan.FrameRate() * float64(plan.SegmentFrames)))
	return big.NewRat(frames*int64(plan.Timescale), int64(plan.SegmentFrames)*int64(plan.FrameTicks)).RatString()
}

// duration rounds down, and stays below a whole number of segments that floating point can't hold
// exactly, or a player would ask for one more.
func duration(d time.Duration) string {
	if d%time.Second != 0 {
		d--
	}
	return fmt.Sprintf("PT%d.%06dS", d/time.Second, d%time.Second/time.Microsecond)
}
