//go:build libav

package probe

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// nearBitrate is how much more than the top rung's average a source may have, and take that rung's place.
	// Beyond it, a hundred views cost more in traffic than the encode costs in CPU.
	nearBitrate = 1.15
	// maxStandbyBitrate is the most that enough viewers can take for a standby copy to be worth offering.
	maxStandbyBitrate = 16_000_000
	// worthSparing is the least price of a top rung for which a title gets cheaper rungs unasked.
	worthSparing = 600 * time.Millisecond
)

// videoStream is a title's rungs while they are planned. The nth track is that of the recipe's nth rung.
type videoStream struct {
	scan   *demux.Scan
	plan   *media.Plan
	recipe *recipe.Recipe
	film   *film
	tracks []media.Track
}

// planVideo gives a recipe the rungs that its profile asks for, and the standby rungs that pay.
func planVideo(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, f *film) ([]media.Track, error) {
	ladder, err := r.Options.Profile.Ladder()
	if err != nil {
		return nil, encode.Fault("%v", err)
	}
	isStandard := r.Options.Profile.Rungs == ""
	_, wantsSource := ladder.Find(media.RSource)
	copied, copyErr := copiedRung(scan.Video, plan, r, f)
	if wantsSource {
		ladder = ladder[:len(ladder)-1]
	}
	if wantsSource && copyErr == nil {
		isSound, err := checkDecodes(scan, plan, r)
		if err != nil {
			return nil, err
		} else if !isSound {
			copyErr = errors.New("it is damaged")
		}
	}
	if wantsSource && copyErr != nil {
		ladder = withFullSize(ladder, f.look)
		f.remarks = append(f.remarks, fmt.Sprintf("Its top rung is encoded, since the source can't be a rung: %v.", copyErr))
	}
	ladder = withoutOversized(ladder, f.look)

	v := &videoStream{scan: scan, plan: plan, recipe: r, film: f}
	if len(ladder) > 0 {
		v.tracks, err = planRungs(scan, plan, r, f, ladder)
		if err != nil {
			return nil, err
		}
	}
	isDear := len(ladder) > 0 && v.tracks[len(ladder)-1].Price >= worthSparing
	switch {
	case copyErr != nil:
	case wantsSource:
		v.addCopy(copied, media.Track{Rendition: media.RSource})
	case isStandard && isDear:
		if err := v.offerCopy(copied); err != nil {
			return nil, err
		}
	}
	if isDear {
		if err := v.addLite(); err != nil {
			return nil, err
		}
	}
	slices.SortStableFunc(v.tracks, media.CompareTracks)
	v.measureIFrames()
	return v.tracks, nil
}

// holdsFullSize reports whether no rung would show the source larger.
func holdsFullSize(source video.Look, r media.Rendition) bool {
	width, height := fit(source, r)
	fullWidth, fullHeight := fit(source, media.R2160)
	return width == fullWidth && height == fullHeight
}

// withoutOversized drops each rung above 1080p that would be no larger than the one below. A lower rung that the
// source can't fill stays, and gets more bits instead.
func withoutOversized(ladder profile.Ladder, source video.Look) profile.Ladder {
	for i := 1; i < len(ladder); i++ {
		if ladder[i].Rendition.Height() > media.R1080.Height() && holdsFullSize(source, ladder[i-1].Rendition) {
			return ladder[:i]
		}
	}
	return ladder
}

// withFullSize adds a rung that shows the source at its full size, unless the ladder has one.
func withFullSize(ladder profile.Ladder, source video.Look) profile.Ladder {
	if len(ladder) > 0 && holdsFullSize(source, ladder[len(ladder)-1].Rendition) {
		return ladder
	}
	for _, r := range append(slices.Clone(media.Ladder), media.R1440, media.R2160) {
		if holdsFullSize(source, r) {
			return append(ladder, profile.Rung{Rendition: r})
		}
	}
	return ladder
}

// offerCopy puts the source in the place of the standard ladder's top rung if it is much like that, or else on standby.
// The check for damage takes longer than all else in an import, so it comes last.
func (v *videoStream) offerCopy(copied recipe.Rung) error {
	const usualLevel = 42 // which every player of 1080p has
	last := len(v.tracks) - 1
	top := v.recipe.Rungs[last]
	isNear := float64(copied.Average) <= nearBitrate*float64(top.Average) && copied.Peak <= 2*top.Peak
	isOfUse := isNear || copied.Peak <= maxStandbyBitrate
	if copied.Width != top.Width || copied.Height != top.Height || levelOf(copied.SPS) > usualLevel || !isOfUse {
		return nil
	}
	if isSound, err := checkDecodes(v.scan, v.plan, v.recipe); !isSound {
		return err
	}
	track := media.Track{Rendition: media.RSource, Standby: true}
	if isNear {
		track = media.Track{Rendition: v.tracks[last].Rendition}
		v.dropTop()
	}
	v.addCopy(copied, track)
	return nil
}

func (v *videoStream) dropTop() {
	last := len(v.tracks) - 1
	v.tracks, v.recipe.Rungs = v.tracks[:last], v.recipe.Rungs[:last]
	v.recipe.SoftenedRungs = slices.DeleteFunc(v.recipe.SoftenedRungs, func(r media.Rendition) bool { return r.Number() == last })
	for i := range v.recipe.Scenes {
		scene := &v.recipe.Scenes[i]
		scene.Steps = scene.Steps[:last]
	}
}

func (v *videoStream) addCopy(copied recipe.Rung, track media.Track) {
	for _, lower := range v.recipe.Rungs { // players rank variants by their peaks
		copied.Peak = max(copied.Peak, lower.Peak+1000)
	}
	track.Copied, track.Price = true, copyPrice(&copied)
	v.add(copied, track)
	when := "Its top rung is"
	if track.Standby {
		when = "When slots are short, its top rung is"
	}
	v.film.remarks = append(v.film.remarks, fmt.Sprintf("%s the source's own video, at %.1f Mbit/s.", when, float64(copied.Average)/1e6))
}

// add lists one more rung. In hard scenes, it is as much coarser as the lowest.
func (v *videoStream) add(rung recipe.Rung, track media.Track) {
	v.recipe.Rungs = append(v.recipe.Rungs, rung)
	track.Nth = uint8(len(v.recipe.Rungs))
	v.tracks = append(v.tracks, track)
	for i := range v.recipe.Scenes {
		scene := &v.recipe.Scenes[i]
		scene.Steps = append(scene.Steps, scene.Steps[0])
	}
}
