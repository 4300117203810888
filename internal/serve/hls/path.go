package hls

import (
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// Root starts the path of everything that a player fetches.
const Root = "/titles/"

// RevisionHeader has the number of the revision that a viewer is admitted to, which no URL of its tracks shows.
const RevisionHeader = "X-Wick-Revision"

const (
	mediaName = "index.m3u8"
	initName  = "init.mp4"
	boxSuffix = ".m4s"
	vttSuffix = ".vtt"

	viewerFolder = "viewer/"
	viewerPrefix = "viewer-"
)

// Kind is a sort of file.
type Kind uint8

// The kinds of file.
const (
	MasterPlaylist Kind = iota
	MediaPlaylist
	Init
	// Segment is a segment as it is saved: MP4, or for subtitles, WebVTT text.
	Segment
	// Manifest is DASH's one playlist.
	Manifest
	// BoxedSubtitles is a segment of subtitles in MP4, for DASH.
	BoxedSubtitles
	// Steering tells one viewer's player which rungs it may use.
	Steering

	// The rest are for trick play. The first two redirect to files that never change.
	ThumbnailsEntrance
	PosterEntrance
	Thumbnails // WebVTT that names the parts of each Sheet
	SheetPlaylist
	Sheet
	Poster // its index is a frame's
	SmallPoster
	IFramePlaylist
	IFrame
)

// IsOfTitle reports whether such a file is about a whole title, and lies in that title's own folder.
func (k Kind) IsOfTitle() bool {
	return k == MasterPlaylist || k == Manifest || k == Steering || titleStills[k] != ""
}

// File is one thing that a player can fetch. The parts of Key that its Kind has no use for are zero.
type File struct {
	Kind Kind
	Key  media.Key
	// Rungs, from 1 to 3, makes a MasterPlaylist or a Manifest one that has only so many of the
	// lowest tiers of video. With 0 it has the whole ladder, and is where a viewer begins.
	// It may also be media.LastResort.
	Rungs int
	// Based makes a Manifest one whose URLs name its revision's folder. It has a name of its own, so that no URL's text
	// changes.
	Based bool
	// KeyTag names the keys of a protected title. It follows the name of the title's folder.
	KeyTag string
	// Ticketed makes a MediaPlaylist or a short ladder one viewer's own. A cache ignores the ticket
	// in its query, so it needs another path than the playlist that all viewers share.
	// No playlist leads to a Ticketed segment, but a program may look for one beside its playlist.
	Ticketed bool
}

// IsEntrance reports whether the file is one that no cache keeps, and that stands for a title as it is now.
func (f File) IsEntrance() bool { return f.Kind.IsOfTitle() && f.Kind != Thumbnails && f.Rungs == 0 }

// openings are the files at the top of a title's folder, by name.
var openings = func() map[string]File {
	files := map[string]File{offer.SteeringName: {Kind: Steering}}
	for kind, name := range titleStills {
		files[name] = File{Kind: kind}
	}
	for rungs := media.LastResort; rungs < media.Tiers; rungs++ {
		for _, f := range []File{{Kind: MasterPlaylist}, {Kind: Manifest}, {Kind: Manifest, Based: true}} {
			f.Rungs = rungs
			files[f.Name()] = f
			f.Ticketed = rungs != 0
			files[f.Name()] = f
		}
	}
	return files
}()

// ParsePath reads an unescaped URL path. Each file has exactly one cacheable path, so a cache holds it once.
func ParsePath(path string) (File, bool) {
	rest, ok := strings.CutPrefix(path, Root)
	id, rest, _ := strings.Cut(rest, "/")
	if !ok || id == "" {
		return File{}, false
	}
	f, ok := openings[rest]
	id, f.KeyTag = drm.CutTag(id)
	f.Key.Title = media.TitleID(id)
	if ok {
		return f, true
	}

	rest, f.Ticketed = strings.CutPrefix(rest, viewerFolder)
	rendition, name, _ := strings.Cut(rest, "/")
	var err error
	f.Key.Rendition, err = media.ParseRendition(rendition)
	if err != nil {
		return File{}, false
	}
	switch name {
	case mediaName:
		f.Kind = MediaPlaylist
	case initName:
		f.Kind = Init
	default:
		digits, _, _ := strings.Cut(name, ".")
		index, _ := strconv.ParseUint(digits, 10, 32) // a bad number is spelled differently below
		f.Kind, f.Key.Index = Segment, uint32(index)
		if f.Key.Rendition.Kind() == media.Subtitles && strings.HasSuffix(name, boxSuffix) {
			f.Kind = BoxedSubtitles
		}
		if f.Name() != name {
			return f.asStill(name)
		}
	}
	return f, true
}

// MasterBeside puts the multivariant playlist in place of whatever follows the title's folder in a path.
func MasterBeside(path string) string {
	prefix, rest, _ := strings.Cut(path, Root)
	id, _, _ := strings.Cut(rest, "/")
	return prefix + Root + id + "/" + File{Kind: MasterPlaylist}.Name()
}

// Path is the inverse of ParsePath.
func (f File) Path() string {
	title := Root + string(f.Key.Title) + "/"
	if f.KeyTag != "" {
		title = Root + string(f.Key.Title) + drm.TagMark + f.KeyTag + "/"
	}
	if f.Kind.IsOfTitle() {
		return title + f.Name()
	}
	return title + f.folder() + f.Name()
}

// folder is that of a track's file, inside its title's.
func (f File) folder() string {
	if f.Ticketed {
		return viewerFolder + f.Key.Rendition.String() + "/"
	}
	return f.Key.Rendition.String() + "/"
}

// SegmentFolder is the URL of a track's own folder, relative to a viewer's playlist of it.
func SegmentFolder(r media.Rendition) string { return "../../" + r.String() + "/" }

// Name is the file's URL relative to any other in its folder.
func (f File) Name() string {
	if f.Kind.IsStill() {
		return stillName(f.Kind, f.Key.Index)
	}
	prefix, short := "", ""
	if f.Ticketed {
		prefix = viewerPrefix
	}
	if f.Rungs > 0 {
		short = "-" + media.Ladder[f.Rungs-1].String()
	}
	if f.Rungs == media.LastResort {
		short = "-" + media.RLite.String()
	}
	switch f.Kind {
	case MasterPlaylist:
		return prefix + "master" + short + ".m3u8"
	case Manifest:
		if f.Based {
			return prefix + "based-manifest" + short + ".mpd"
		}
		return prefix + "manifest" + short + ".mpd"
	case Steering:
		return offer.SteeringName
	case MediaPlaylist:
		return mediaName
	case Init:
		return initName
	}
	return string(appendSegmentName(nil, f.Key.Index, f.Kind == Segment && f.Key.Rendition.Kind() == media.Subtitles))
}

func appendSegmentName(out []byte, index uint32, text bool) []byte {
	out = strconv.AppendUint(out, uint64(index), 10)
	if text {
		return append(out, vttSuffix...)
	}
	return append(out, boxSuffix...)
}
