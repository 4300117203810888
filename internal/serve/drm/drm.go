// Package drm holds a protected title's keys, and what playlists say about them.
//
// A title has one set of keys for each scheme that it is served in. Each set has a tag, which is part of every URL
// that it encrypts. The tag hashes all that the set puts into a segment or a playlist, so no URL's bytes can change.
package drm

import (
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
)

// Class is a group of tracks that share a key, so that a licence can allow one group and not another.
type Class string

// The classes.
const (
	Audio Class = "audio"
	SD    Class = "sd"
	HD    Class = "hd"
	// UHD is the one class that a set may lack. Its rungs then have the key of HD.
	UHD Class = "uhd"
)

// Classes lists them all.
var Classes = []Class{Audio, SD, HD, UHD}

// The largest pictures that count as SD and as HD.
const (
	MaxSDHeight = 576
	MaxHDPixels = 1920 * 1080
)

// Protection is how a title is encrypted.
type Protection struct {
	Sets []*Set `cbor:"1,keyasint"`
	// Request is a hash of what a key server was asked, if the keys came from one.
	Request string `cbor:"2,keyasint,omitempty"`
	// Login is a hash of all that was sent to that server to name the account, secrets included. Older keys lack it.
	Login string `cbor:"3,keyasint,omitempty"`
}

// Set has a key for each of its classes, in one scheme.
type Set struct {
	Scheme cenc.Scheme    `cbor:"1,keyasint"`
	Keys   map[Class]*Key `cbor:"2,keyasint"`
	Tag    string         `cbor:"3,keyasint"` // such as cbcs-k3v7q2m4x6b5n7rt
	// BySize classes a rung by its picture too, and not by its name alone. No picture is enlarged, so the rung
	// "720p" of a PAL master has 576 lines. Sets from before version 7 lack it, and keep their bytes.
	BySize bool `cbor:"4,keyasint,omitempty"`
}

// Key is a content key, and how each key system is told of it.
type Key struct {
	Content cenc.Key `cbor:"1,keyasint"`
	Signals []Signal `cbor:"2,keyasint"`
}

// NewSet takes a key for each class, with or without UHD.
func NewSet(scheme cenc.Scheme, keys map[Class]*Key) *Set {
	set, hash := &Set{Scheme: scheme, Keys: keys}, sha256.New()
	for _, class := range set.Classes() {
		key := keys[class]
		fmt.Fprintf(hash, "%s %x %x\n", key.Content.ID, key.Content.Secret.Derive("tag"), key.Content.IV)
		for _, s := range key.Signals {
			fmt.Fprintf(hash, "%s %x %q %q\n", s.System, s.PSSH, s.HLS, s.DASH)
		}
	}
	set.Tag = newTag(scheme, hash.Sum(nil))
	return set
}

// Classes lists those for which the set has a key, in the order of all classes.
func (s *Set) Classes() []Class {
	return slices.DeleteFunc(slices.Clone(Classes), func(class Class) bool { return s.Keys[class] == nil })
}

func newTag(scheme cenc.Scheme, hash []byte) string {
	return string(scheme) + "-" + strings.ToLower(base32.StdEncoding.EncodeToString(hash[:10]))
}

// ClassedBySize gives a new set BySize, and so another tag. One with the same key for SD and HD needs neither.
func (s *Set) ClassedBySize() *Set {
	if s.Keys[SD].Content.ID == s.Keys[HD].Content.ID {
		return s
	}
	hash := sha256.Sum256([]byte(s.Tag + " by size"))
	return &Set{Scheme: s.Scheme, Keys: s.Keys, Tag: newTag(s.Scheme, hash[:]), BySize: true}
}

// DefaultIV is the constant IV of a title's key, unless a key server brings its own.
func DefaultIV(secret cenc.Secret, title media.TitleID) [16]byte {
	return [16]byte(secret.Derive("constant IV of " + string(title)))
}

// KeyOf gives the key of a rendition. It is nil for subtitles, which no player can decrypt, and if the set is nil.
func (s *Set) KeyOf(r media.Rendition, v media.Variant) *Key {
	switch {
	case s == nil || r.Kind() == media.Subtitles:
		return nil
	case r.Kind() == media.Audio:
		return s.Keys[Audio]
	case r.Height() <= MaxSDHeight:
		return s.Keys[SD]
	case s.Keys[UHD] != nil && r.Height() > media.R1080.Height() && v.Width*v.Height > MaxHDPixels:
		return s.Keys[UHD]
	case r == media.RSource: // the master's own video is never SD
	case s.BySize && media.Lines(v.Width, v.Height) <= MaxSDHeight:
		return s.Keys[SD]
	}
	return s.Keys[HD]
}

// Tagged finds the set that a URL names, or gives nil.
func (p *Protection) Tagged(tag string) *Set {
	for _, set := range p.Sets {
		if set.Tag == tag {
			return set
		}
	}
	return nil
}

// Preferring gives the set of a scheme, or the only one.
func (p *Protection) Preferring(scheme cenc.Scheme) *Set {
	at := slices.IndexFunc(p.Sets, func(s *Set) bool { return s.Scheme == scheme })
	return p.Sets[max(0, at)]
}

// PSSH gives the boxes for an init segment. The first only names the key, in the W3C's form that any system may read.
func (k *Key) PSSH() []byte {
	boxes := cenc.PSSH(commonSystem, []cenc.KeyID{k.Content.ID}, nil)
	for _, s := range k.Signals {
		boxes = append(boxes, s.PSSH...)
	}
	return boxes
}

// HLS gives one line of a playlist for each key system, under a tag such as EXT-X-KEY. A nil key has none.
func (k *Key) HLS(tag string) (lines string) {
	if k == nil {
		return ""
	}
	for _, s := range k.Signals {
		if s.HLS != "" {
			lines += "#" + tag + ":" + s.HLS + "\n"
		}
	}
	return lines
}

// TagMark joins a tag to the name of a track or a revision, in the name of a URL's folder.
const TagMark = "~"

// CutTag divides the name of a URL's folder. The tag is empty if there is none. No name's last part has a tag's dash.
func CutTag(folder string) (name, tag string) {
	at := strings.LastIndex(folder, TagMark)
	if at < 0 || !strings.Contains(folder[at:], "-") {
		return folder, ""
	}
	return folder[:at], folder[at+len(TagMark):]
}
