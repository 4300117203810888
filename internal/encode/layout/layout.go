// Package layout reads the catalogue's column of that name, which says what a source's audio channels are.
//
// A layout lists the channels of all the source's audio streams, in the file's order. Each word is a whole
// mix, such as 5.1 or stereo, or one channel, such as L or LFE. Channels in a row make one mix until a name
// repeats. So "5.1 stereo" and "L R C LFE Ls Rs Lt Rt" are the same.
package layout

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode"

	"github.com/wick-cluster/wick/internal/engine/label"
)

// MaxLength bounds the text of a layout, in bytes.
const MaxLength = 512

// Layout is a parsed layout. Its zero value says nothing, and leaves every channel to the file's own labels.
type Layout struct {
	Mute  bool // the title is to have no audio
	Mixes []Mix
}

// Mix is the channels that a viewer hears together.
type Mix struct {
	Channels []string // by FFmpeg's names, or Unused
	Language string   // a tag of BCP 47, if the layout gives one
}

// Unused is a channel that belongs to no track.
const Unused = "-"

// mixes has the order of SMPTE and of FFmpeg, but for the one that is named after film.
var mixes = map[string]string{
	"mono": "FC", "1.0": "FC",
	"stereo": "FL FR", "2.0": "FL FR", "ltrt": "FL FR", "loro": "FL FR",
	"2.1":  "FL FR LFE",
	"3.0":  "FL FR FC",
	"3.1":  "FL FR FC LFE",
	"4.0":  "FL FR FC BC",
	"quad": "FL FR SL SR",
	"5.0":  "FL FR FC SL SR",
	"5.1":  "FL FR FC LFE SL SR", "5.1(side)": "FL FR FC LFE SL SR",
	"5.1(film)": "FL FC FR SL SR LFE",
	"6.1":       "FL FR FC LFE BC SL SR",
	"7.1":       "FL FR FC LFE BL BR SL SR",
}

var channels = map[string]string{
	"l": "FL", "fl": "FL", "lt": "FL", "lo": "FL", "dl": "FL",
	"r": "FR", "fr": "FR", "rt": "FR", "ro": "FR", "dr": "FR",
	"c": "FC", "fc": "FC",
	"lfe": "LFE",
	"ls":  "SL", "lss": "SL", "sl": "SL",
	"rs": "SR", "rss": "SR", "sr": "SR",
	"lrs": "BL", "lsr": "BL", "bl": "BL",
	"rrs": "BR", "rsr": "BR", "br": "BR",
	"cs": "BC", "s": "BC", "bc": "BC",
	"-": Unused, "x": Unused,
}

var dualMono = strings.NewReplacer("dual mono", "mono mono", "dual-mono", "mono mono", "dual_mono", "mono mono", "1+1", "mono mono")

// Parse reads a layout. An empty text gives the zero Layout.
func Parse(text string) (l Layout, _ error) {
	if len(text) > MaxLength {
		return l, fmt.Errorf("has %d bytes, and the limit is %d", len(text), MaxLength)
	}
	text = strings.ToLower(strings.TrimSpace(text))
	if text == "" || text == "none" {
		return Layout{Mute: text == "none"}, nil
	}
	open := false // the last mix may take more channels
	for _, word := range words(text) {
		name, code, hasLanguage := strings.Cut(word, ":")
		channel, isChannel := channels[name]
		switch mix, isMix := mixes[name]; {
		case isMix:
			l.Mixes, open = append(l.Mixes, Mix{Channels: strings.Fields(mix)}), false
		case !isChannel:
			return Layout{}, fmt.Errorf(`has the unknown word %.20q: list the mixes, as in "5.1 stereo", or the channels, as in "L R C LFE Ls Rs"`, name)
		case open && l.last().takes(channel):
			l.last().Channels = append(l.last().Channels, channel)
		default:
			l.Mixes, open = append(l.Mixes, Mix{Channels: []string{channel}}), true
		}
		if hasLanguage {
			l.last().Language = label.Language(code)
			if l.last().Language == "" {
				return Layout{}, fmt.Errorf("has the unknown language %.20q", code)
			}
		}
	}
	if !slices.ContainsFunc(l.Mixes, Mix.Heard) {
		return Layout{}, errors.New(`uses no channel: write "none" for a title without audio`)
	}
	return l, nil
}

func words(text string) (all []string) {
	separates := func(c rune) bool { return unicode.IsSpace(c) || strings.ContainsRune(",;+|/", c) }
	if strings.Contains(text, ".") { // the 1+1 in 5.1+1.0 is no dual mono
		text = strings.ReplaceAll(text, "+", " ")
	}
	return strings.FieldsFunc(dualMono.Replace(text), separates)
}

func (l *Layout) last() *Mix { return &l.Mixes[len(l.Mixes)-1] }

func (m Mix) takes(channel string) bool {
	return channel == Unused || !slices.Contains(m.Channels, channel)
}

// Heard reports whether a mix uses any of its channels.
func (m Mix) Heard() bool {
	return slices.ContainsFunc(m.Channels, func(channel string) bool { return channel != Unused })
}

// Channels counts those that the layout lists.
func (l Layout) Channels() (count int) {
	for _, m := range l.Mixes {
		count += len(m.Channels)
	}
	return count
}

// Same reports whether two valid texts mean the same.
func Same(a, b string) bool {
	first, _ := Parse(a)
	second, _ := Parse(b)
	return reflect.DeepEqual(first, second)
}
