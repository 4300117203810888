package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source"
)

// Each change of a title's tracks is a new revision, which lists the other tracks under the names that they had.
// New viewers get it, and those who are watching go on with theirs.

// maxTrackName is in characters.
const maxTrackName = 80

// A trackChange works out the next list of tracks from the current revision, and says which renditions it is about.
type trackChange func(current *media.Title) (media.Plan, []media.Rendition, error)

// trackHandler adds, labels and removes the audio and subtitles of titles.
type trackHandler struct {
	*decider
	catalog *titleHandler
}

func (h *trackHandler) addTrack(r *http.Request, request api.NewTrack) (api.TrackResult, error) {
	labels, err := readLabels(request.TrackLabels)
	if err != nil {
		return api.TrackResult{}, err
	}
	if err := h.mayImport(r.Context()); err != nil {
		return api.TrackResult{}, err
	}
	film, err := h.catalog.findWholeTitle(r.Context(), r.PathValue("id"))
	if err != nil {
		return api.TrackResult{}, err
	}
	probed, notes, err := h.probeTracks(r, &film.Plan, request.Source)
	if err != nil {
		return api.TrackResult{}, err
	}
	lacksLanguage := labels.Language == nil && probed.Listed[0].Language == ""
	if lacksLanguage && !revise.HasAdded(film, &probed) {
		return api.TrackResult{}, refusal(http.StatusBadRequest, `the file does not say what language it is in: give one, or "und" for none`)
	}
	var added revise.Addition
	result, err := h.changeTracks(r, func(current *media.Title) (_ media.Plan, _ []media.Rendition, err error) {
		if !revise.TakesSameFiles(&film.Plan, &current.Plan) {
			return media.Plan{}, nil, refusal(http.StatusConflict, "the title was replaced while the file was being read: add it again if it still fits")
		}
		added, err = revise.Add(current, &probed, labels, revise.Answers{Take: request.Take, Leave: request.Leave})
		return added.Plan, added.Tracks, err
	})
	result.Notes = slices.Concat(notes, revise.Overwritten(film, &probed), added.Notes, result.Notes)
	return result, err
}

// probeTracks reads a file on this node, and so waits for no import's turn.
func (h *trackHandler) probeTracks(r *http.Request, film *media.Plan, location string) (media.Plan, []string, error) {
	if !source.IsURL(location) && !filepath.IsAbs(location) {
		return media.Plan{}, nil, refusal(http.StatusBadRequest, `a track needs a "source" that is an absolute path or a URL`)
	}
	confined := h.confinementOf(r)
	if confined != nil {
		if err := confined.Allow(location); err != nil {
			return media.Plan{}, nil, refusal(http.StatusForbidden, "%v", err)
		}
	}
	probed, notes, err := h.ProbeTracks(source.Confine(r.Context(), confined), film, location)
	switch {
	case errors.Is(err, source.ErrOutside):
		err = refusal(http.StatusForbidden, "%v", err)
	case errors.Is(err, encode.ErrSource):
		err = refusal(http.StatusBadRequest, "%v", err)
	case err != nil:
		err = refusal(http.StatusFailedDependency, "%v", err)
	}
	return probed, notes, err
}

func (h *trackHandler) setTrack(r *http.Request, request api.TrackLabels) (api.TrackResult, error) {
	if request == (api.TrackLabels{}) {
		return api.TrackResult{}, refusal(http.StatusBadRequest, "give a language, name, role, default or forced")
	}
	labels, err := readLabels(request)
	if err != nil {
		return api.TrackResult{}, err
	}
	return h.changeTracks(r, func(current *media.Title) (media.Plan, []media.Rendition, error) {
		track, err := revise.Find(current, r.PathValue("track"))
		if err != nil {
			return media.Plan{}, nil, err
		}
		return revise.Set(current, track, labels)
	})
}

func (h *trackHandler) removeTrack(r *http.Request) (api.TrackResult, error) {
	if err := h.needPlace(r.Context(), fmt.Sprintf("remove a track of %.100q", r.PathValue("id"))); err != nil {
		return api.TrackResult{}, err
	}
	result, err := h.changeTracks(r, func(current *media.Title) (media.Plan, []media.Rendition, error) {
		track, err := revise.Find(current, r.PathValue("track"))
		if err != nil {
			return media.Plan{}, nil, err
		}
		return revise.Remove(current, track)
	})
	isAudio := func(t api.Track) bool { return t.Kind == importer.KindNames[media.Audio] }
	if slices.ContainsFunc(result.Affected, isAudio) && !slices.ContainsFunc(result.Tracks, isAudio) {
		result.Notes = append(result.Notes, "The title now has no audio.")
	}
	return result, err
}

// changeTracks commits a change. If another revision gets in before it, it is worked out again from that one.
func (h *trackHandler) changeTracks(r *http.Request, change trackChange) (result api.TrackResult, err error) {
	ctx := r.Context()
	if err := h.mayImport(ctx); err != nil {
		return result, err
	}
	for {
		var current *media.Title
		var decided *ledger.Result
		decided, err = h.decide(ctx, func(cmd *ledger.Command) (err error) {
			current, err = h.catalog.findWholeTitle(ctx, r.PathValue("id"))
			if err != nil {
				return err
			}
			result, err = h.planTracks(current, change, cmd)
			return err
		})
		if err == nil && decided.Repeated {
			return h.presentTracks(ctx, r.PathValue("id"), result.Affected)
		}
		if !api.HasStatus(err, http.StatusConflict) || !h.isReplaced(ctx, current) {
			break
		}
	}
	if lost, ok := errors.AsType[*api.Error](err); ok && len(lost.Titles) > 0 {
		lost.Message = fmt.Sprintf("the tracks of %s were changed meanwhile, so this change was not made: look again, and repeat it if it is still wanted", lost.Titles[0])
	}
	if err == nil {
		h.Log.Info("tracks changed", "title", result.ID, "revision", result.Revision, "method", r.Method)
	}
	return result, err
}

// presentTracks answers a repeat of a change that was made. The revision that the repeat worked out never was.
func (h *trackHandler) presentTracks(ctx context.Context, id string, affected []api.Track) (api.TrackResult, error) {
	title, err := h.catalog.findWholeTitle(ctx, id)
	if err != nil {
		return api.TrackResult{}, err
	}
	affected = append([]api.Track{}, affected...) // never null
	return api.TrackResult{ID: id, Revision: title.ID.Revision(), Unchanged: true, Affected: affected, Tracks: importer.Describe(title)}, nil
}

func (h *trackHandler) isReplaced(ctx context.Context, revision *media.Title) bool {
	if revision == nil || h.current(ctx) != nil {
		return false
	}
	now, known, _ := h.Ledger.Newest(revision.ID) // a failed read counts as no
	return known && now.ID != revision.ID
}

// planTracks adds to a command the revision that a change calls for, if it calls for one.
func (h *trackHandler) planTracks(current *media.Title, change trackChange, cmd *ledger.Command) (api.TrackResult, error) {
	plan, affected, err := change(current)
	if err != nil {
		return api.TrackResult{}, refuseTracks(err)
	}
	files, err := h.Ledger.FilesOf(current.ID)
	if err != nil {
		return api.TrackResult{}, err
	}
	cmd.Relocate = importer.Relocate(&plan, files.Revisions, current.Held != "")
	next := &media.Title{ID: current.ID, Plan: plan} // with the new place of any file that has moved
	unchanged := revise.Same(current, &plan)
	if !unchanged {
		next, err = h.catalog.nextRevision(current, plan)
		if err != nil {
			return api.TrackResult{}, err
		}
		cmd.Titles = []media.Title{*next}
	}
	cmd.Edits = []ledger.Edit{{ID: next.ID.Base(), Media: next.ID}}

	result := api.TrackResult{ID: string(next.ID.Base()), Revision: next.ID.Revision(), Unchanged: unchanged, Tracks: importer.Describe(next)}
	if current.Held != "" && !unchanged {
		result.Notes = []string{api.StagedNote}
	}
	if slices.ContainsFunc(cmd.Relocate, func(move ledger.Relocation) bool {
		return move.From.Location != move.To.Location || importer.AddsLocation(move)
	}) {
		result.Notes = append(result.Notes, "The file's new location is recorded.")
	}
	described := slices.Concat(result.Tracks, importer.Describe(current))
	for _, r := range affected {
		at := slices.IndexFunc(described, func(t api.Track) bool { return t.Rendition == r.String() })
		result.Affected = append(result.Affected, described[at])
	}
	return result, nil
}

func refuseTracks(err error) error {
	if _, isRefusal := errors.AsType[*api.Error](err); isRefusal {
		return err
	}
	if errors.Is(err, revise.ErrNoTrack) {
		return refusal(http.StatusNotFound, "%v", err)
	}
	return refusal(http.StatusBadRequest, "%v", err)
}

func readLabels(given api.TrackLabels) (labels revise.Labels, _ error) {
	labels.Default, labels.Forced = given.Default, given.Forced
	if given.Language != nil {
		tag := label.Language(*given.Language)
		if tag == "" && *given.Language != "und" {
			return labels, refusal(http.StatusBadRequest, `%.100q is not a language: use a tag such as de or pt-BR, or "und" for none`, *given.Language)
		}
		labels.Language = &tag
	}
	if given.Name != nil {
		name := strings.TrimSpace(*given.Name)
		if utf8.RuneCountInString(name) > maxTrackName || strings.ContainsFunc(name, unicode.IsControl) {
			return labels, refusal(http.StatusBadRequest, "a track's name is one line of up to %d characters", maxTrackName)
		}
		labels.Name = &name
	}
	if given.Role != nil {
		role, known := importer.ParseRole(*given.Role)
		if !known {
			return labels, refusal(http.StatusBadRequest, "%.100q is not a role: use main, dub, commentary, description or captions", *given.Role)
		}
		labels.Role = &role
	}
	return labels, nil
}
