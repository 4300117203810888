package hls

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// Master writes the multivariant playlist. Each rung is one variant for each group of sound.
func Master(o offer.Offer) []byte {
	out, groups := append(make([]byte, 0, 768), header...), soundGroups(o)
	out = appendSessionKeys(out, o)
	if o.Steered {
		out = fmt.Appendf(out, "#EXT-X-CONTENT-STEERING:SERVER-URI=%q,PATHWAY-ID=%q\n", steeringURL(o), wholePathway)
	}
	for _, g := range groups {
		out = appendGroup(out, o, "AUDIO", g)
	}
	out = appendGroup(out, o, "SUBTITLES", group{id: "subtitles", tracks: o.Subtitles})
	for _, way := range pathways(o) {
		for _, g := range groups {
			out = appendVariants(out, o, g, way)
		}
	}
	return appendStills(out, o)
}

// group is the tracks among which a viewer chooses.
type group struct {
	id     string
	tracks []offer.Track
	// instead has the track that plays in the place of one of those, and under its attributes.
	instead map[int]offer.Track
	// hls.js takes a variant with 5.1 for a step up, and drops its sound at each change of group. Either of these keeps
	// it from that. See journal/sound-groups.md.
	//
	// needsNoHDCP has the group's variants say so, since hls.js ranks by that first.
	needsNoHDCP bool
	// leastPeak has them declare as much as those with 5.1, since hls.js then takes each pair for one variant.
	leastPeak int
}

func (g group) plays(i int) offer.Track {
	if t, ok := g.instead[i]; ok {
		return t
	}
	return g.tracks[i]
}

// aacSurround is the id of the group with 5.1 in the codec of stereo.
const aacSurround = "surround"

// soundGroups gives at least one group. HLS wants the same members in all, so a mix that has no surround
// is in that group with its stereo, and a player that changes groups keeps its viewer's choice.
func soundGroups(o offer.Offer) []group {
	if o.Edition == media.OneGroup {
		return []group{{id: "audio", tracks: o.Sound}}
	}
	stereo := group{id: "stereo"}
	surrounds := map[string]map[int]offer.Track{} // by the id of their group
	for _, t := range o.Sound {
		if t.Channels <= 2 {
			stereo.tracks = append(stereo.tracks, t)
			continue
		}
		id := aacSurround
		if t.Copied { // a player that lacks its codec leaves out the whole group
			id = t.Codecs
		}
		if surrounds[id] == nil {
			surrounds[id] = map[int]offer.Track{}
		}
		surrounds[id][len(stereo.tracks)-1] = t
	}
	mayBeCached := !o.Exact && o.Ticket == "" // with an earlier release's claim
	if o.Scheme == "" || mayBeCached {
		stereo.needsNoHDCP = len(surrounds) > 0
	} else if o.ForBrowser { // only its licence knows what a protected title needs
		for _, t := range surrounds[aacSurround] {
			stereo.leastPeak = max(stereo.leastPeak, t.Bandwidth)
		}
	}
	groups := []group{stereo}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(surrounds))) { // AAC first
		groups = append(groups, group{id: id, tracks: stereo.tracks, instead: surrounds[id]})
	}
	return groups
}

func appendVariants(out []byte, o offer.Offer, sound group, way pathway) []byte {
	// A variant declares the dearest sound that can play with it.
	peak, average := sound.leastPeak, 0
	var codecs []string
	for i := range sound.tracks {
		t := sound.plays(i)
		peak, average = max(peak, t.Bandwidth), max(average, t.AverageBandwidth)
		if !slices.Contains(codecs, t.Codecs) {
			codecs = append(codecs, t.Codecs)
		}
	}
	groups := ""
	if sound.needsNoHDCP {
		groups += ",HDCP-LEVEL=NONE"
	}
	if len(sound.tracks) > 0 {
		groups += fmt.Sprintf(",AUDIO=%q", sound.id)
	}
	if len(o.Subtitles) > 0 {
		groups += `,SUBTITLES="subtitles"`
	}

	first := FirstListed(o)
	for _, v := range slices.Concat(way.rungs[first:first+1], way.rungs[:first], way.rungs[first+1:]) {
		out = fmt.Appendf(out,
			"#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d,CODECS=%q,RESOLUTION=%dx%d,FRAME-RATE=%.3f%s,CLOSED-CAPTIONS=NONE\n%s\n",
			v.Bandwidth+peak, v.AverageBandwidth+average, strings.Join(append([]string{v.Codecs}, codecs...), ","),
			v.Width, v.Height, v.FrameRate, groups+preference(o, v)+way.attribute, playlistOf(o, v))
	}
	return out
}

// preference has players take the ladder with the fewest bits that they can play, and keep to it. Without a score hls.js
// goes by its own list of codecs, and without a range Shaka changes ladders in mid-play. One ladder needs neither.
func preference(o offer.Offer, v offer.Track) string {
	if len(o.Ladders()) == 1 {
		return ""
	}
	return fmt.Sprintf(",VIDEO-RANGE=SDR,SCORE=%d.%d", v.Rendition.Height(), v.Rendition.Form())
}

// FirstListed is the place of the rung that is listed first. Some players start on that, so it is usually 720p or
// the nearest below.
func FirstListed(o offer.Offer) (first int) {
	if o.LowestFirst {
		return 0
	}
	for i, v := range o.Ladders()[0] {
		if v.Rendition.Tier() <= media.R720.Tier() {
			first = i
		}
	}
	return first
}

// playlistOf is the relative URL of a track's media playlist.
func playlistOf(o offer.Offer, t offer.Track) string {
	file := File{Kind: MediaPlaylist, Key: media.Key{Rendition: t.Rendition}, Ticketed: o.Ticket != ""}
	return t.Folder + file.folder() + file.Name() + offer.Query(o.Ticket)
}

var characteristics = map[media.Role]string{
	media.Commentary:  "public.auxiliary-content",
	media.Description: "public.accessibility.describes-video",
	media.Captions:    "public.accessibility.transcribes-spoken-dialog,public.accessibility.describes-music-and-sound",
	media.Dub:         "public.translation.dubbed",
}

// quotable keeps a user's text inside its quotes. HLS has no escapes, so the characters that would
// end the string become their look-alikes, and an invisible joiner parts the pairs that players
// take for a tag or a variable.
var quotable = strings.NewReplacer(`"`, "”", `\`, "⧵", "#EXT", "#\u2060EXT", "{$", "{\u2060$")

func appendGroup(out []byte, o offer.Offer, kind string, g group) []byte {
	taken := map[string]bool{}
	for i, t := range g.tracks {
		name := quotable.Replace(t.Name)
		for taken[name] { // two names that differed only in look-alikes
			name += "\u2060"
		}
		taken[name] = true
		out = fmt.Appendf(out, `#EXT-X-MEDIA:TYPE=%s,GROUP-ID="%s",NAME="%s"`, kind, g.id, name)
		if t.Language != "" {
			out = fmt.Appendf(out, ",LANGUAGE=%q", t.Language)
		}
		out = fmt.Appendf(out, ",DEFAULT=%s,AUTOSELECT=%s", yesNo(t.Default), yesNo(automatic(g.tracks, i)))
		if t.Rendition.Kind() == media.Subtitles {
			out = fmt.Appendf(out, ",FORCED=%s", yesNo(t.Forced))
		} else {
			out = fmt.Appendf(out, `,CHANNELS="%s"`, channels(g.plays(i).Variant))
		}
		if c := characteristics[t.Role]; c != "" {
			out = fmt.Appendf(out, ",CHARACTERISTICS=%q", c)
		}
		out = fmt.Appendf(out, ",URI=\"%s\"\n", playlistOf(o, g.plays(i)))
	}
	return out
}

// automatic reports whether a player may choose a track unasked. Of those that it could not tell
// apart by a viewer's preferences, one is: the default, or else the first with the fewest channels.
func automatic(tracks []offer.Track, at int) bool {
	t := tracks[at]
	if t.Default || t.Role == media.Commentary {
		return t.Default
	}
	for i, other := range tracks {
		alike := other.Language == t.Language && other.Role == t.Role && other.Forced == t.Forced
		winsTie := other.Channels == t.Channels && i < at
		preferred := other.Default || other.Channels < t.Channels || winsTie
		if alike && preferred {
			return false
		}
	}
	return true
}

func yesNo(yes bool) string {
	if yes {
		return "YES"
	}
	return "NO"
}

// channels counts the objects of Atmos, whose coding is called JOC, in place of its channels.
func channels(v media.Variant) string {
	if v.Objects > 0 {
		return fmt.Sprint(v.Objects, "/JOC")
	}
	return fmt.Sprint(v.Channels)
}
