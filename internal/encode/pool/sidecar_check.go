package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// CheckSidecars fails with encode.ErrSource unless each of a title's subtitle tracks can be made from a
// file near its source. Given the plan of a new probe of that source, it also fails if the probe took
// other files, or if the cues, the start or the language of one have changed.
func (e *Encoder) CheckSidecars(ctx context.Context, title *media.Title, probed *media.Plan) error {
	files := sidecarsOf(&title.Plan)
	if probed != nil {
		now := sidecarsOf(probed)
		if len(files) > 0 && files[0].rules.Cues < recipe.ComposedCues { // a newer recipe makes one more track of the very same file
			now = slices.DeleteFunc(now, func(f sidecarTrack) bool { return f.Part == cue.ForcedPart })
		}
		// A newer recipe that reads more of a file may find more tracks in it. The title's own cues then tell if it has changed.
		reread := map[string]bool{}
		for _, f := range files {
			if i := slices.IndexFunc(now, f.sameFile); i >= 0 && f.rules.Cues != now[i].rules.Cues && f.Sum != now[i].Sum {
				reread[f.Sidecar] = true
			}
		}
		now = slices.DeleteFunc(now, func(f sidecarTrack) bool { return reread[f.Sidecar] && !slices.ContainsFunc(files, f.sameFile) })
		// Another video in the folder keeps a probe from a file that is named for no film, but the title still has it.
		named := slices.DeleteFunc(slices.Clone(files), func(f sidecarTrack) bool { return !source.NamedFor(title.Plan.Source.Location, f.Sidecar) })
		if !within(now, files) || !within(named, now) {
			return encode.Fault("it has other files of subtitles")
		}
		for _, f := range files {
			switch i := slices.IndexFunc(now, f.sameFile); {
			case i < 0:
			case f.rules.Declared && f.language != now[i].language:
				return encode.Fault("a file of subtitles names another language")
			case f.shiftsAlike(now[i]) && f.Offset != now[i].Offset:
				return encode.Fault("a file of subtitles counts from another start")
			}
		}
		// Another recipe may sum the same cues differently, so a sum proves only that they are the same.
		files = slices.DeleteFunc(files, func(f sidecarTrack) bool {
			return slices.ContainsFunc(now, func(other sidecarTrack) bool { return f.sameFile(other) && f.Sum == other.Sum })
		})
	}
	if len(files) == 0 {
		return nil
	}
	return e.runner.Within(ctx, encode.Pace{Width: 1, Priority: media.Prewarm}, probeLimit, func(group *child.Group) error {
		s, err := e.runner.Sources.Open(source.Confine(group.Context(), source.Confinement(ctx)), title.ID, &title.Plan)
		if err != nil {
			return err
		}
		defer s.Close()
		for _, f := range files {
			p := encode.Part{Key: media.Key{Title: title.ID, Rendition: f.rendition}, Plan: &title.Plan}
			job := jobFor(p, []wire.Goal{goalOf(p)})
			if probed != nil {
				_, err = e.cut(group, s, p, *job, source.SidecarLocation{Name: f.Sidecar})
			} else {
				_, err = e.do(group, s, p, job)
			}
			if errors.Is(err, encode.ErrSource) {
				return fmt.Errorf("%s: %w", f.rendition, err)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// sidecarTrack is a track that is made from a sidecar.
type sidecarTrack struct {
	*recipe.Subtitles
	rendition media.Rendition
	language  string
	forced    bool
	shifted   bool // its times do not count from the whole master's start
	guessed   bool // their start may be a guess
	rules     recipe.Rules
}

// shiftsAlike reports whether the recipes of two tracks would find the same start in one file.
func (t sidecarTrack) shiftsAlike(other sidecarTrack) bool {
	if t.rules.Cues == other.rules.Cues {
		return true
	}
	// Earlier recipes guessed no start for a forced file, though they followed one that was stated.
	mayLackGuess := t.rules.Cues < recipe.WholeCues && t.forced && !t.shifted && other.guessed
	return t.rules.Cues >= recipe.ComposedCues && t.Sum == other.Sum && !mayLackGuess
}

func (t sidecarTrack) sameFile(other sidecarTrack) bool {
	return t.Sidecar == other.Sidecar && t.Part == other.Part
}

func sidecarsOf(plan *media.Plan) (tracks []sidecarTrack) {
	r, err := recipe.Of(plan)
	if err != nil {
		return nil // a title of release 0.1 has another kind of recipe, and no subtitles
	}
	for _, listed := range plan.Tracks() {
		if listed.File == 0 && r.FromSidecar(&listed) {
			text := &r.Subtitles[listed.InRecipe().Number()]
			shift := text.Offset - r.Master.Skipped
			guessed := !text.Stated && shift >= recipe.Opening(recipe.MasterLength(plan))
			tracks = append(tracks, sidecarTrack{text, listed.Rendition, listed.Language, listed.Forced, shift != 0, guessed, r.Rules()})
		}
	}
	return tracks
}

func within(some, all []sidecarTrack) bool {
	return !slices.ContainsFunc(some, func(t sidecarTrack) bool { return !slices.ContainsFunc(all, t.sameFile) })
}
