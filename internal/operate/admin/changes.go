package admin

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/commit"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/importer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

const (
	maxIDs     = 10_000 // titles that one request names
	deleteStep = 200    // titles in one log entry
)

// forEach answers a request that names titles in its path or its body, with the one command that add builds up for them.
func (h *Handler) forEach(deed string, add func(ctx context.Context, id string, cmd *ledger.Command) error) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		var req api.IDs
		if id := r.PathValue("id"); id != "" {
			req.IDs = []string{id}
		} else if err := readJSON(r, &req); err != nil {
			return nil, err
		}
		if len(req.IDs) == 0 || len(req.IDs) > maxIDs {
			return nil, refusal(http.StatusBadRequest, "name from 1 to %d titles", maxIDs)
		}
		var cmd ledger.Command
		for _, id := range req.IDs {
			if err := add(r.Context(), id, &cmd); err != nil {
				return nil, err
			}
		}
		if err := h.commitInSteps(r.Context(), cmd); err != nil {
			return nil, err
		}
		h.Log.Info("titles "+deed, "count", len(req.IDs), "first", req.IDs[:min(len(req.IDs), 20)])
		return req, nil
	}
}

// commitInSteps commits many deletions a few at a time, because every node stops applying viewers'
// records for each entry. Once begun, it runs to its end, unless the node is paused.
func (h *Handler) commitInSteps(ctx context.Context, cmd ledger.Command) error {
	if err := h.refuseInDraft("deletes nothing"); err != nil && len(cmd.Delete) > 0 {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	c := callerOf(ctx)
	asked := c.place
	for deleted := 0; ; {
		left := cmd.Delete[min(len(cmd.Delete), deleteStep):]
		due := cmd.Delete[:len(cmd.Delete)-len(left)]
		began := time.Now()
		_, err := h.decide(ctx, func(step *ledger.Command) error {
			cmd.If, asked = step.If, cmp.Or(asked, h.Ledger.Applied())
			*step = cmd
			step.Delete = due
			return cmp.Or(h.stillDue(due, asked, c.place != 0 || time.Since(c.read) > clientPatience), h.stillWarmable(step.Settings))
		})
		if errors.Is(err, api.ErrOvertaken) && deleted > 0 { // a 503 would be repeated, and delete what was imported again
			return refusal(http.StatusInternalServerError, "the deletion stopped after %d of its titles, since a later one was imported meanwhile: check which are still to go", deleted)
		} else if err != nil && deleted > 0 {
			return refusal(http.StatusServiceUnavailable, "the deletion stopped after %d of its titles: %v", deleted, err)
		} else if deleted += len(due); err != nil || len(left) == 0 {
			return err
		}
		time.Sleep(commit.Rest(time.Since(began)))
		if h.Present.Overslept(c.read) {
			return errOverslept
		}
		cmd = ledger.Command{Delete: left}
	}
}

// stillDue stops a deletion at a title that has been imported since it was asked for, if its client may have given
// up and done that, or has had the revision deleted elsewhere.
func (h *Handler) stillDue(deletions []ledger.Deletion, asked member.LogIndex, late bool) error {
	ids := make([]media.TitleID, len(deletions))
	for i, d := range deletions {
		ids[i] = d.ID.Base()
	}
	standings, err := h.Ledger.Standings(ids)
	for i, s := range standings {
		if d := deletions[i]; d.Whole && s.Current != nil && s.Decided.Media > asked && (late || h.Ledger.Deleted(d.ID)) {
			return api.ErrOvertaken
		}
	}
	return err
}

// pin puts a title at the head of prewarm. Each pin holds its time, so that they are warmed in the order given.
func (h *Handler) pin(ctx context.Context, id string, cmd *ledger.Command) error {
	title, err := h.findTitle(ctx, id)
	if err != nil {
		return err
	}
	now := time.Now()
	if !title.Warmable(now) {
		return refusal(http.StatusConflict, "%s is %s, so it is not warmed", id, stateOf(title, now))
	}
	when := binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())+uint64(len(cmd.Settings)))
	cmd.Settings = append(cmd.Settings, ledger.Setting{Name: ledger.WarmPrefix + string(title.ID), Value: when})
	return nil
}

// stillWarmable stops the pin of a title that has been taken down since the pin was worked out.
func (h *Handler) stillWarmable(settings []ledger.Setting) error {
	for _, s := range settings {
		if id, ok := strings.CutPrefix(s.Name, ledger.WarmPrefix); ok && s.Value != nil {
			if title, known, err := h.Ledger.Title(media.TitleID(id)); err != nil {
				return err
			} else if !known || !title.Warmable(time.Now()) {
				return api.ErrOvertaken
			}
		}
	}
	return nil
}

// unpin decides about the revisions that have no pin too, since one may be on its way.
func (h *Handler) unpin(ctx context.Context, id string, cmd *ledger.Command) error {
	title, err := h.findTitle(ctx, id)
	if err != nil {
		return err
	}
	for revision := 1; revision <= title.ID.Revision(); revision++ {
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: ledger.WarmPrefix + string(title.ID.At(revision))})
	}
	return nil
}

// dropPins unpins a revision and those before it. A withdrawal decides about the revision's pin even if it has
// none, since one may be on its way. The coordinator drops any that reaches a deleted title.
func (h *Handler) dropPins(title *media.Title, cmd *ledger.Command) {
	for revision := 1; revision <= title.ID.Revision(); revision++ {
		name := ledger.WarmPrefix + string(title.ID.At(revision))
		if _, pinned := h.Ledger.Setting(name); pinned || len(cmd.Delete) == 0 && revision == title.ID.Revision() {
			cmd.Settings = append(cmd.Settings, ledger.Setting{Name: name})
		}
	}
}

func (h *Handler) withdraw(withdrawn bool) func(context.Context, string, *ledger.Command) error {
	return func(ctx context.Context, id string, cmd *ledger.Command) error {
		title, err := h.findWholeTitle(ctx, id)
		if err != nil {
			return err
		}
		if cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Withdrawn: &withdrawn}); withdrawn {
			h.dropPins(title, cmd)
		}
		return nil
	}
}

// findWholeTitle is findTitle for a change that holds for all of a title's revisions.
func (h *Handler) findWholeTitle(ctx context.Context, id string) (*media.Title, error) {
	if base := media.TitleID(id).Base(); string(base) != id {
		return nil, refusal(http.StatusBadRequest, "this holds for all of a title's revisions, so name it as %.100q", base)
	}
	return h.findTitle(ctx, id)
}

// deleteTitle is safe to repeat. A repeat is a decision too, which no import that began earlier undoes.
func (h *Handler) deleteTitle(ctx context.Context, id string, cmd *ledger.Command) error {
	asked := media.TitleID(id)
	if len(cmd.Delete) == 0 {
		cmd.Settings = append(cmd.Settings, h.Ledger.RetryErasures()...)
	}
	title, known, err := h.lookUp(asked)
	if !known && err == nil {
		if err = h.noTitle(id); !h.wasDeleted(asked) { // a mark needs no barrier beyond the request's own
			title, err = h.findTitle(ctx, id)
		}
	}
	if api.HasStatus(err, http.StatusNotFound) && (h.wasDeleted(asked) || h.outlived(asked)) {
		cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: asked.At(asked.Revision()), Whole: asked == asked.Base()})
		return nil
	} else if err != nil {
		return err
	}
	whole := asked == asked.Base()
	if !whole && !title.Replaced {
		return refusal(http.StatusConflict, "%s is the current revision: replace it first, or delete the whole title as %q", id, asked.Base())
	}
	if cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: title.ID, Whole: whole}); whole {
		h.dropPins(title, cmd)
	} else if _, pinned := h.Ledger.Setting(ledger.WarmPrefix + string(title.ID)); pinned {
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: ledger.WarmPrefix + string(title.ID)})
	}
	return nil
}

// outlived reports whether only a lost ledger knew a title, or a revision that was replaced. A failed read counts as no.
func (h *Handler) outlived(id media.TitleID) bool {
	standings, err := h.Ledger.Standings([]media.TitleID{id.Base()})
	if err != nil {
		return false
	} else if id == id.Base() {
		return standings[0].Outlived()
	}
	current := standings[0].Current
	return current != nil && id.Revision() > 0 && id.Revision() < current.ID.Revision()
}

// putTitle imports one title. With PATCH, the title must exist, and its media may be left out.
func (h *Handler) putTitle(w http.ResponseWriter, r *http.Request) {
	added, err := h.changeTitle(r)
	if err == nil && h.current(r.Context()) != nil { // its ledger may still show the title as it was
		err = refusal(http.StatusServiceUnavailable, "the change was made, but %s has yet to catch up with it: it is safe to repeat", h.Self)
	}
	var reply any
	if err == nil {
		var title api.Title
		title, err = h.detail(r.Context(), r.PathValue("id"), false, nil)
		reply = title
		if err == nil && !added && title.State != api.Available {
			reply, err = h.onceItHolds(r.Context(), title)
		}
	}
	switch {
	case err != nil:
		h.refuse(w, r, err)
	case added:
		writeJSON(w, http.StatusCreated, reply)
	default:
		writeJSON(w, http.StatusOK, reply)
	}
}

func (h *Handler) changeTitle(r *http.Request) (added bool, err error) {
	var change api.TitleChange
	if err := readJSON(r, &change); err != nil {
		return false, err
	}
	row, err := rowOf(r.PathValue("id"), &change)
	if err != nil {
		return false, refusal(http.StatusBadRequest, "%v", err)
	}
	hasMedia := row.Source != "" || row.Duration != 0
	if r.Method == http.MethodPatch {
		title, err := h.findTitle(r.Context(), string(row.ID))
		if err != nil {
			return false, err
		}
		if !hasMedia {
			return false, h.editTitle(r.Context(), *title, importer.EditOf(&row, change.Withdrawn))
		}
	}
	if !hasMedia {
		return false, refusal(http.StatusBadRequest, `a title needs a "source", or a "duration" for a stand-in`)
	}
	im, err := h.beginImport(r)
	if err != nil {
		return false, err
	}
	im.Rows, im.Replace, im.Undelete, im.Withdrawn = []catalog.Row{row}, change.Replace, change.Undelete, change.Withdrawn
	im.Reencode = change.Reencode
	result, err := h.runImport(r.Context(), im, func(int, int) {})
	return result.Added > 0, err
}

func (h *Handler) editTitle(ctx context.Context, title media.Title, edit ledger.Edit) error {
	was := title.Availability
	if edit.Apply(&title); title.Crosses(was) {
		return refusal(http.StatusConflict, "%v", media.ErrCrossed)
	}
	_, err := h.commit(ctx, ledger.Command{Edits: []ledger.Edit{edit}})
	return err
}

// rowOf holds a title that came as JSON to the rules of a catalogue's row.
func rowOf(id string, c *api.TitleChange) (row catalog.Row, err error) {
	row.ID = media.TitleID(id)
	if row.HasName = c.Name != nil; row.HasName {
		row.Name = *c.Name
	}
	if row.HasPopularity = c.Popularity != nil; row.HasPopularity {
		row.Popularity = *c.Popularity
	}
	if c.Source != nil {
		if row.Source = *c.Source; row.Source == "" {
			return row, errors.New(`its "source" is empty: give it, or leave it out`)
		}
	}
	if c.Duration != nil {
		if row.Duration, err = catalog.Duration(*c.Duration); err != nil {
			return row, fmt.Errorf("its duration %w", err)
		}
	}
	from, badFrom := dateOf("available_from", c.AvailableFrom, catalog.ParseFrom)
	until, badUntil := dateOf("available_until", c.AvailableUntil, catalog.ParseUntil)
	row.From, row.Until = from, until
	return row, cmp.Or(badFrom, badUntil, row.Check())
}

func dateOf(name string, given api.Date, parse func(string) (media.Date, error)) (*media.Date, error) {
	if given == "" {
		return nil, nil
	}
	date, err := parse(string(given))
	if err != nil {
		return nil, fmt.Errorf("%s %.60q %w", name, given, err)
	}
	return &date, nil
}
