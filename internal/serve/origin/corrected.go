package origin

import (
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/source"
)

// An operator corrects a subtitle file by overwriting it, and the old track's unsaved segments then can't be made. So
// those who are watching are led to the corrected track, which is another URL, by a redirect that no cache keeps.

// correctedSegment gives the relative URL of the same subtitles in the live revision. It is empty unless that has
// replaced the track with one from the same file, on the same timeline.
func (x *exchange) correctedSegment(key media.Key) string {
	if key.Rendition.Kind() != media.Subtitles {
		return ""
	}
	live, isKnown, err := x.cfg.Ledger.Live(key.Title.Base())
	if err != nil || !isKnown || live.Staged {
		return ""
	}
	was, now := x.title.Plan.Whole(), &live.Plan
	isKept := slices.ContainsFunc(now.Listed, func(t media.Track) bool { return t.Rendition == key.Rendition && live.NameOf(&t) == key.Title })
	if isKept || was.Length() != now.Length() || was.Frames != now.Frames || was.SegmentFrames != now.SegmentFrames || !slices.Equal(was.Cues, now.Cues) {
		return ""
	}
	track, isCorrected := correctionOf(was.Track(key.Rendition), was, now)
	if !isCorrected {
		return ""
	}
	to := "../" + offer.Tagged(offer.FolderOf(live.NameOf(&track)), x.keys) + track.Rendition.String() + "/" + x.file.Name()
	if x.r.URL.RawQuery != "" {
		to += "?" + x.r.URL.RawQuery
	}
	return to
}

// correctionOf finds the track that a later plan has made anew from an old one's file. Equal labels prove nothing,
// since two files may have the same. But another language shows that the path has been used for other subtitles.
func correctionOf(old *media.Track, was, now *media.Plan) (_ media.Track, isFound bool) {
	before, hasFile := textOf(old, was)
	for _, track := range now.Listed {
		isOld := slices.ContainsFunc(was.Listed, func(t media.Track) bool { return t.ID == track.ID })
		if !hasFile || isOld || track.Rendition.Kind() != media.Subtitles {
			continue
		}
		after, _ := textOf(&track, now)
		sameName := after.sidecar != "" && after.sidecar == before.sidecar
		sameFile := sameName || after.location == before.location
		if sameFile && after.part == before.part && track.Language == old.Language {
			return track, true
		}
	}
	return media.Track{}, false
}

// subtitleText says where a track's cues are. A sidecar keeps its name when it moves with its master.
type subtitleText struct{ location, sidecar, part string }

// textOf finds no file for subtitles inside a master.
func textOf(track *media.Track, plan *media.Plan) (_ subtitleText, hasFile bool) {
	own := plan.OfFile(track.File)
	r, err := recipe.Of(own)
	if err != nil {
		return subtitleText{}, false
	}
	subtitles := r.Subtitles[track.InRecipe().Number()]
	if subtitles.Sidecar != "" {
		return subtitleText{source.Beside(own.Source.Location, subtitles.Sidecar), subtitles.Sidecar, subtitles.Part}, true
	}
	if track.File == 0 {
		return subtitleText{}, false
	}
	return subtitleText{location: own.Source.Location, part: subtitles.Part}, true
}
