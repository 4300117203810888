package hls

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/stills"
)

// titleStills are the names of the files of trick play that lie in a title's own folder.
var titleStills = map[Kind]string{
	ThumbnailsEntrance: "thumbnails.vtt",
	PosterEntrance:     "poster.jpg",
	Thumbnails:         "thumbnails-" + stills.Edition + ".vtt",
}

// rungStills are those that lie beside the segments of the rung that they are made from. A star stands for the index.
var rungStills = map[Kind]string{
	SheetPlaylist:  "sheets-" + stills.Edition + ".m3u8",
	Sheet:          "sheet-" + stills.Edition + "-*.jpg",
	Poster:         "poster-" + stills.Edition + "-*.jpg",
	SmallPoster:    "small-" + stills.Edition + "-*.jpg",
	IFramePlaylist: "iframes.m3u8",
	IFrame:         "iframe-*.m4s",
}

// IsStill reports whether the kind is one of trick play.
func (k Kind) IsStill() bool { return k >= ThumbnailsEntrance }

func stillName(kind Kind, index uint32) string {
	return strings.Replace(titleStills[kind]+rungStills[kind], "*", strconv.FormatUint(uint64(index), 10), 1)
}

// asStill reads a name in the folder of the file's rung.
func (f File) asStill(name string) (File, bool) {
	if f.Ticketed || f.Key.Rendition.Kind() != media.Video {
		return File{}, false
	}
	digits, _, _ := strings.Cut(name[strings.LastIndexByte(name, '-')+1:], ".")
	number, _ := strconv.ParseUint(digits, 10, 32) // a bad number is spelled differently below
	for kind, pattern := range rungStills {
		f.Kind, f.Key.Index = kind, 0
		if strings.Contains(pattern, "*") {
			f.Key.Index = uint32(number)
		}
		if f.Name() == name {
			return f, true
		}
	}
	return File{}, false
}

// StillURL is that of a rung's file of trick play, relative to a multivariant playlist.
func StillURL(rung *offer.Track, kind Kind, index uint32) string {
	return rung.Folder + rung.Rendition.String() + "/" + stillName(kind, index)
}

// SheetTemplate is the StillURL of any sheet, with some text in place of its index.
func SheetTemplate(rung *offer.Track, index string) string {
	return rung.Folder + rung.Rendition.String() + "/" + strings.Replace(rungStills[Sheet], "*", index, 1)
}

// appendStills lists a title's I-frames, and its thumbnails in the form that Roku and Shaka read.
func appendStills(out []byte, o offer.Offer) []byte {
	rung := o.Stills
	if rung == nil {
		return out
	}
	if !rung.Copied {
		out = fmt.Appendf(out, "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=%d,CODECS=%q,RESOLUTION=%dx%d%s,URI=%q\n",
			stills.IFrameBandwidth(rung.Variant), rung.Codecs, rung.Width, rung.Height, preference(o, *rung), StillURL(rung, IFramePlaylist, 0))
	}
	tiles := stills.TilesOf(o.Plan, rung.Variant)
	return fmt.Appendf(out, "#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=%d,CODECS=\"jpeg\",RESOLUTION=%dx%d,URI=%q\n",
		tiles.Bandwidth(), tiles.Size.X, tiles.Size.Y, StillURL(rung, SheetPlaylist, 0))
}

// Sheets writes the playlist of a title's sheets of thumbnails.
func Sheets(t stills.Tiles) []byte {
	entries := t.Entries()
	longest := slices.MaxFunc(entries, func(a, b stills.Entry) int { return cmp.Compare(a.Length, b.Length) })
	out := append(appendHead(nil, longest.Length), "#EXT-X-IMAGES-ONLY\n"...)
	for _, e := range entries {
		if e.AfterBreak {
			out = append(out, breakLines...)
		}
		out = fmt.Appendf(out, "%s#EXT-X-TILES:RESOLUTION=%dx%d,LAYOUT=%dx%d,DURATION=%.3f\n%s\n",
			entryFor(e.Length), t.Size.X, t.Size.Y, stills.Columns, stills.Rows, t.Interval.Seconds(), stillName(Sheet, e.Sheet))
	}
	return append(out, "#EXT-X-ENDLIST\n"...)
}

// IFrames writes the playlist of a stills.IFramePlan. Its key is nil unless they are encrypted.
func IFrames(plan *media.Plan, key *drm.Key) []byte {
	out := appendHead(nil, plan.Time(longestSegment(plan)))
	out = fmt.Appendf(out, "#EXT-X-I-FRAMES-ONLY\n%s#EXT-X-MAP:URI=%q\n", key.HLS("EXT-X-KEY"), initName)
	for index := range plan.Segments() {
		if plan.HasCue(index) {
			out = append(out, breakLines...)
		}
		out = fmt.Appendf(out, "%s%s\n", entryFor(plan.Time(plan.Segment(index).Count)), stillName(IFrame, index))
	}
	return append(out, "#EXT-X-ENDLIST\n"...)
}
