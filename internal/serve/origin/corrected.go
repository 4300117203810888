package origin

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// An operator corrects a subtitle file by overwriting it, and the old track's unsaved segments then can't be made. So
// those who are watching are led to the corrected track, which is another URL, by a redirect that no cache keeps.

// correctedSegment gives the relative URL of the same subtitles in the live revision. It is empty unless that has
// replaced the track with one of the same labels, on the same timeline.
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
	old := was.Track(key.Rendition)
	for _, track := range now.Listed {
		isNew := !slices.ContainsFunc(was.Listed, func(t media.Track) bool { return t.ID == track.ID })
		sameLabels := track.Language == old.Language && track.Name == old.Name && track.Role == old.Role && track.Forced == old.Forced
		if track.Rendition.Kind() == media.Subtitles && isNew && sameLabels {
			to := "../" + offer.Tagged(offer.FolderOf(live.NameOf(&track)), x.keys) + track.Rendition.String() + "/" + x.file.Name()
			if x.r.URL.RawQuery != "" {
				to += "?" + x.r.URL.RawQuery
			}
			return to
		}
	}
	return ""
}
