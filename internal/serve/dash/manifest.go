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
	for i, t := range o.Video {
		if i == 0 || !sameKey(t, o.Video[i-1]) {
			sets = append(sets, newSet(o, t, "video", "video/mp4"))
		}
		video := &sets[len(sets)-1]
		r := newRepresentation(o, t)
		r.Width, r.Height, r.FrameRate = t.Width, t.Height, frameRate(o.Plan, t)
		video.Representation = append(video.Representation, r)
	}
	allowSwitching(sets)
	for _, t := range o.Sound {
		set, r := newSet(o, t, "audio", "audio/mp4"), newRepresentation(o, t)
		r.SamplingRate, r.AudioChannelConfiguration = t.Timescale, []descriptor{{channelsScheme, fmt.Sprint(t.Channels)}}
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
	plan := o.Plan
	// The track's own timescale, if a segment is a whole number of its ticks.
	scale, ticks := uint64(plan.Timescale), uint64(plan.SegmentFrames)*uint64(plan.FrameTicks)
	if own := uint64(t.Timescale); ticks*own%scale == 0 {
		scale, ticks = own, ticks*own/scale
	}
	var listed *timeline
	if len(plan.Cues) > 0 {
		scale, ticks, listed = uint64(plan.Timescale), 0, timelineOf(plan)
	}
	return representation{ID: t.Rendition.String(), Codecs: t.Codecs, Bandwidth: t.Bandwidth, SegmentTemplate: template{
		Timescale: scale, Duration: ticks, SegmentTimeline: listed, Initialization: t.Folder + "$RepresentationID$/init.mp4",
		Media: t.Folder + "$RepresentationID$/$Number$.m4s" + offer.Query(o.Ticket),
	}}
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
