// Package playlist reads HLS playlists with a player's library, which shares no code with the package that writes them.
package playlist

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	hls "github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// MaxSize bounds a playlist, unpacked.
const MaxSize = 16 << 20

// Playlist is either kind of HLS playlist. Thousands stay in memory, so its entries hold no pointers.
type Playlist struct {
	// Listing covers every line, less what is one viewer's own: queries, steering, and the folder of its playlists.
	Listing record.Fingerprint

	Variants []Variant // lowest first
	Listed   int       // the place in Variants of the one that is listed first
	Steering string    // the URI of the steering manifest, if there is one

	Init string
	// Prepared has the forms of its prepared ladders.
	Prepared  media.Forms
	Encrypted bool
	uris      string // end to end
	entries   []entry
}

// Variant is one rung, with the audio that a viewer gets who does not choose.
type Variant struct {
	Video, Audio  Track // Sound has no URI if the video's segments hold it, or there is none
	Peak, Average int   // bits a second
}

// Track is a rendition, and where its media playlist is.
type Track struct {
	Rendition media.Rendition
	URI       string
}

type entry struct {
	uriEnd uint32
	millis uint32
}

// Len counts the segments.
func (p *Playlist) Len() int { return len(p.entries) }

// URI is where a segment is.
func (p *Playlist) URI(index int) string {
	start := uint32(0)
	if index > 0 {
		start = p.entries[index-1].uriEnd
	}
	return p.uris[start:p.entries[index].uriEnd]
}

// Duration is the play time of a segment.
func (p *Playlist) Duration(index int) time.Duration {
	return time.Duration(p.entries[index].millis) * time.Millisecond
}

// Parse reads a playlist of the given kind, which may be gzipped, and refuses one that is not whole.
func Parse(body []byte, kind record.DocumentKind) (*Playlist, error) {
	body, err := unpack(body)
	if err != nil {
		return nil, err
	}
	p, hash := new(Playlist), sha256.New()
	for line := range bytes.SplitSeq(body, []byte("\n")) {
		if bytes.HasPrefix(line, []byte("#EXT-X-CONTENT-STEERING")) {
			continue
		}
		p.Encrypted = p.Encrypted || bytes.HasPrefix(line, []byte("#EXT-X-KEY:"))
		listed, _, _ := bytes.Cut(line, []byte("?"))
		listed = bytes.Replace(listed, []byte("viewer/"), nil, 1)
		hash.Write(listed)
		hash.Write([]byte("\n"))
	}
	p.Listing = record.FingerprintOf(media.Digest(hash.Sum(nil)))
	if kind == record.Multivariant {
		return p, p.readVariants(body)
	}
	return p, p.readSegments(body)
}

func unpack(body []byte) ([]byte, error) {
	if bytes.HasPrefix(body, []byte{0x1f, 0x8b}) {
		packed, err := gzip.NewReader(bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		body, err = io.ReadAll(io.LimitReader(packed, MaxSize+1))
		if err != nil {
			return nil, err
		}
	}
	if len(body) > MaxSize {
		return nil, fmt.Errorf("it is over %d MiB", MaxSize>>20)
	}
	return body, nil
}

// trackAt knows a rendition by the folder of its playlist. A small source keeps its own height in the upper rungs.
func trackAt(uri string, kind media.Kind) (Track, error) {
	file, _, _ := strings.Cut(uri, "?")
	r, err := media.ParseRendition(path.Base(path.Dir(file)))
	if err != nil || r.Kind() != kind {
		return Track{}, fmt.Errorf("%.80q names no rendition of its kind", file)
	}
	return Track{r, strings.Clone(uri)}, nil
}

func (p *Playlist) readVariants(body []byte) error {
	var list hls.Multivariant
	if err := list.Unmarshal(body); err != nil {
		return err
	}
	for _, listed := range list.Variants {
		video, err := trackAt(listed.URI, media.Video)
		if err != nil {
			return err
		}
		form := video.Rendition.Form()
		if form != media.Quick {
			p.Prepared = p.Prepared.With(form)
		}
		if form == media.AV1 { // the viewers play H.264, as every device does
			continue
		}
		audio, err := defaultAudio(list.Renditions, listed.Audio)
		if err != nil {
			return err
		}
		p.Variants = append(p.Variants, Variant{video, audio, listed.Bandwidth, *cmp.Or(listed.AverageBandwidth, &listed.Bandwidth)})
	}
	if len(p.Variants) == 0 {
		return errors.New("it has no variant in H.264")
	}
	// A rung is listed once for each group of audio tracks. The first is kept.
	first := p.Variants[0].Video.Rendition
	slices.SortStableFunc(p.Variants, func(a, b Variant) int { return cmp.Compare(a.Video.Rendition.Height(), b.Video.Rendition.Height()) })
	p.Variants = slices.CompactFunc(p.Variants, func(a, b Variant) bool { return a.Video.Rendition == b.Video.Rendition })
	for rung, v := range p.Variants {
		if v.Peak <= 0 {
			return fmt.Errorf("its %s variant has no bandwidth", v.Video.Rendition)
		}
		if v.Video.Rendition == first {
			p.Listed = rung
		}
	}
	steering := steeringTag.FindSubmatch(body)
	if steering != nil {
		p.Steering = string(steering[1])
	}
	return nil
}

// steeringTag finds the one tag that the library does not know.
var steeringTag = regexp.MustCompile(`(?m)^#EXT-X-CONTENT-STEERING:.*SERVER-URI="([^"]+)"`)

// RenditionOr gives the rendition whose segments a media playlist lists. That is the one which was asked for,
// unless the init segment lies in another's folder.
func (p *Playlist) RenditionOr(asked media.Rendition) media.Rendition {
	listed, err := trackAt(p.Init, asked.Kind())
	if err != nil {
		return asked
	}
	return listed.Rendition
}

func defaultAudio(renditions []*hls.MultivariantRendition, group string) (Track, error) {
	if group == "" {
		return Track{}, nil
	}
	var chosen *hls.MultivariantRendition
	for _, r := range renditions {
		firstDefault := chosen != nil && r.Default && !chosen.Default
		better := chosen == nil || firstDefault
		if r.Type == hls.MultivariantRenditionTypeAudio && r.GroupID == group && better {
			chosen = r
		}
	}
	if chosen == nil {
		return Track{}, fmt.Errorf("it lists no sound of the group %.40q", group)
	}
	if chosen.URI == nil {
		return Track{}, nil
	}
	return trackAt(*chosen.URI, media.Audio)
}

func (p *Playlist) readSegments(body []byte) error {
	var list hls.Media
	if err := list.Unmarshal(body); err != nil {
		return err
	}
	if !list.Endlist || list.Map == nil {
		return errors.New("it lacks #EXT-X-MAP or #EXT-X-ENDLIST")
	}
	var uris []byte
	for i, s := range list.Segments {
		if s.Duration <= 0 || s.Duration > time.Hour {
			return fmt.Errorf("segment %d lasts %s", i, s.Duration)
		}
		uris = append(uris, s.URI...)
		p.entries = append(p.entries, entry{uint32(len(uris)), uint32(s.Duration.Round(time.Millisecond).Milliseconds())})
	}
	p.Init, p.uris = strings.Clone(list.Map.URI), string(uris)
	return nil
}
