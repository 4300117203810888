package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// ProbeTracks plans the subtitles or the audio of the file at location, for a film that has been planned before.
// It does not read the film. The plan has the film's grid, and that file as its only source: see media.Plan.Attach.
func (e *Encoder) ProbeTracks(ctx context.Context, film *media.Plan, location string) (plan media.Plan, notes []string, err error) {
	filmLocation := ""
	if film.Source != nil {
		filmLocation = film.Source.Location
	}
	addition := wire.Addition{Film: film, File: source.Describe(filmLocation, location)}
	err = e.runner.Within(ctx, encode.Pace{Width: 1, Priority: media.Prewarm}, probeLimit, func(group *child.Group) (err error) {
		plan, notes, err = e.probeAddition(ctx, group, location, addition)
		return err
	})
	if err != nil {
		return media.Plan{}, nil, fmt.Errorf("%s: %w", source.Redact(location), err)
	}
	return plan, notes, nil
}

func (e *Encoder) probeAddition(ctx context.Context, group *child.Group, location string, addition wire.Addition) (media.Plan, []string, error) {
	build, err := e.pool.newest(group)
	if err != nil {
		return media.Plan{}, nil, err
	}
	s, err := e.examine(ctx, group, location)
	if err != nil {
		return media.Plan{}, nil, err
	}
	defer s.Close()
	if addition.File.Pictures() {
		return media.Plan{}, nil, encode.Fault("%s", recipe.OnlyText)
	}
	addition.Film = withoutLocations(addition.Film)
	head, err := readText(s, 512)
	if err != nil {
		return media.Plan{}, nil, err
	}
	// A URL need have no extension.
	looksLikeText := source.IsSubtitles(addition.File.Name) || strings.HasPrefix(http.DetectContentType(head.Data), "text/")
	addition.IsText = looksLikeText && !addition.MustFit // which is asked only of dubs
	if addition.IsText {
		if s.Size() > maxSidecar {
			return media.Plan{}, nil, encode.Fault("it is larger than %d MiB", maxSidecar>>20)
		}
		text, err := readText(s, maxSidecar)
		if err != nil {
			return media.Plan{}, nil, err
		}
		addition.File.Text = text.Data
	}
	result, err := e.pool.do(group, build, s, &wire.Job{Addition: &addition, Reads: recipe.Version})
	if err := cmp.Or(s.Err(), err); err != nil {
		return media.Plan{}, nil, err
	}
	plan, err := finishPlan(result, build, s)
	return plan, result.Notes, err
}

// finishPlan completes an encoder's plan with what only its node knows.
func finishPlan(result *wire.Result, build string, s *source.Source) (media.Plan, error) {
	if result.Plan == nil || result.Plan.Source == nil {
		return media.Plan{}, errors.New("the encoder gave no plan")
	}
	if err := s.Finish(); err != nil {
		return media.Plan{}, err
	}
	plan := *result.Plan
	plan.Build, plan.Source = build, new(s.Record())
	plan.Source.Recipe = result.Plan.Source.Recipe
	err := recipe.HashInputs(&plan)
	return plan, err
}

// withoutLocations is a plan as an encoder may see it. A location may hold a password.
func withoutLocations(plan *media.Plan) *media.Plan {
	bare := *plan
	bare.Files = nil
	if plan.Source != nil {
		bare.Source = &media.Source{Recipe: plan.Source.Recipe}
	}
	return &bare
}

// readText reads so many bytes at most of a source that is itself a subtitle file.
func readText(s *source.Source, most int64) (source.Text, error) {
	data, err := io.ReadAll(io.NewSectionReader(s, 0, min(most, s.Size())))
	return source.Text{Data: data, Size: s.Size()}, cmp.Or(s.Err(), err)
}
