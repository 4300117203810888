package recipe

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// HashInputs sets the Inputs of each track of a new plan, from which the track gets its name.
//
// A track's inputs are its source's content and its recipe, less what only other tracks use and what only says how
// long an encode will take. A field that is added to the recipe therefore counts, unless it is taken out here.
func HashInputs(plan *media.Plan) error {
	r, err := Of(plan)
	if err != nil {
		return err
	}
	for i := range plan.Listed {
		track := &plan.Listed[i]
		if track.File != 0 {
			continue
		}
		own, content := r.only(track.InRecipe()), plan.Source.Digest
		if r.FromSidecar(track) { // the sum of its cues stands for its content
			own, content = &Recipe{Version: r.Version, Subtitles: own.Subtitles}, nil
		}
		encoded, err := own.Encode()
		if err != nil {
			return err
		}
		track.Inputs = fmt.Sprintf("%.12x", sha256.Sum256(slices.Concat(encoded, content)))
	}
	return nil
}

// FromSidecar reports whether a track is made of a subtitle file beside the source, and not of the source itself.
func (r *Recipe) FromSidecar(track *media.Track) bool {
	return track.Rendition.Kind() == media.Subtitles && r.Subtitles[track.InRecipe().Number()].Sidecar != ""
}

// only is the part of the recipe on which one track's bytes depend.
func (r *Recipe) only(track media.Rendition) *Recipe {
	own, n := *r, track.Number()
	own.Container.Opening, own.Video = nil, Video{}
	own.Master, own.Options = Master{}, Options{} // what those do to a track is in its own part
	own.Rungs, own.Scenes, own.SoftenedRungs, own.AudioTracks, own.Subtitles = nil, nil, nil, nil, nil
	switch track.Kind() {
	case media.Audio:
		own.AudioTracks = []Audio{r.AudioTracks[n]}
	case media.Subtitles:
		own.Subtitles = r.Subtitles[n : n+1]
	case media.Video:
		own.Video = r.Video
		own.Video.Bytes, own.Video.Decode = 0, 0
		own.Rungs = []Rung{r.Rungs[n]}
		if sieve := r.Sieve(track); sieve != nil {
			own.Rungs = append(own.Rungs, Rung{Width: sieve.Width, Height: sieve.Height})
		}
		for _, scene := range r.Scenes {
			scene.Steps = scene.Steps[n : n+1]
			own.Scenes = append(own.Scenes, scene)
		}
	}
	return &own
}

// Sieve is the smaller rung through whose size a soft rung's pictures pass. It is nil for any other rung.
func (r *Recipe) Sieve(rung media.Rendition) (sieve *Rung) {
	if !slices.Contains(r.SoftenedRungs, rung) {
		return nil
	}
	for i, lower := range r.Rungs[:rung] {
		if lower.Width < r.Rungs[rung].Width {
			sieve = &r.Rungs[i]
		}
	}
	return sieve
}
