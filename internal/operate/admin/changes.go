package admin

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// A bulkChange is something that one request does to all the titles that it names, or to none.
type bulkChange struct {
	verb       string
	maxTitles  int
	needsPlace bool
}

// maxPins is lower than the other limits, since every node keeps the pins in memory.
const maxPins = 10_000

var (
	withdrawing = bulkChange{verb: "withdraw", maxTitles: catalog.MaxTitles}
	releasing   = bulkChange{verb: "release", maxTitles: catalog.MaxTitles, needsPlace: true}
	deleting    = bulkChange{verb: "delete", maxTitles: catalog.MaxTitles, needsPlace: true}
	pinning     = bulkChange{verb: "pin", maxTitles: maxPins}
	unpinning   = bulkChange{verb: "unpin", maxTitles: maxPins}
)

// changeHandler changes titles: one at a time, or many in one decision.
type changeHandler struct {
	*decider
	contentKeys *contentKeys
	importing   *importHandler
	takedowns   *takedowns
	catalog     *titleHandler
}

// forEach answers a request that names titles, with the one command that add builds up for them.
func (h *changeHandler) forEach(change bulkChange, add func(ctx context.Context, id string, cmd *ledger.Command) error) func(*http.Request, api.IDs) (api.IDs, error) {
	return func(r *http.Request, req api.IDs) (api.IDs, error) {
		ctx, ids := r.Context(), req.IDs
		if len(ids) == 0 || len(ids) > change.maxTitles {
			return api.IDs{}, refusal(http.StatusBadRequest, "name from 1 to %d titles", change.maxTitles)
		}
		if change.needsPlace {
			if err := h.needPlace(ctx, change.verb+" "+describeTitles(ids)); err != nil {
				return api.IDs{}, err
			}
		}
		_, err := h.decide(ctx, func(cmd *ledger.Command) error {
			for _, id := range ids {
				if err := add(ctx, id, cmd); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return api.IDs{}, err
		}
		h.Log.Info("titles changed", "change", change.verb, "count", len(ids), "first", ids[:min(len(ids), 20)])
		return api.IDs{IDs: ids}, nil
	}
}

func (h *changeHandler) deleteOne(r *http.Request) (api.IDs, error) {
	return h.takedowns.namingDoubles(h.forEach(deleting, h.deleteTitle))(r, api.IDs{IDs: []string{r.PathValue("id")}})
}

// pin puts a title at the head of prewarm. Each pin holds its time, so that they are warmed in the order given.
func (h *changeHandler) pin(ctx context.Context, id string, cmd *ledger.Command) error {
	title, err := h.catalog.findTitle(ctx, id)
	if err != nil {
		return err
	}
	now := time.Now()
	if !title.Warmable(now) {
		return refusal(http.StatusConflict, "%s is %s, so it is not warmed", id, api.StateOf(title, now))
	}
	when := binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())+uint64(len(cmd.Settings)))
	cmd.Settings = append(cmd.Settings, ledger.Setting{Name: ledger.WarmPrefix + string(title.ID), Value: when})
	cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Warm: new(true)})
	return nil
}

// unpin decides about the revisions that have no pin too, since one may be on its way.
func (h *changeHandler) unpin(ctx context.Context, id string, cmd *ledger.Command) error {
	title, err := h.catalog.findTitle(ctx, id)
	if err != nil {
		return err
	}
	for revision := 1; revision <= title.ID.Revision(); revision++ {
		for _, prefix := range []string{ledger.WarmPrefix, ledger.WarmPreparedPrefix} {
			cmd.Settings = append(cmd.Settings, ledger.Setting{Name: prefix + string(title.ID.At(revision))})
		}
	}
	cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Warm: new(false)})
	return nil
}

func (h *changeHandler) withdraw(withdrawn bool) func(context.Context, string, *ledger.Command) error {
	return func(ctx context.Context, id string, cmd *ledger.Command) error {
		title, err := h.catalog.findWholeTitle(ctx, id)
		if err != nil {
			return err
		}
		cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Withdrawn: &withdrawn})
		return nil
	}
}

// deleteTitle is safe to repeat. A repeat is a decision too, which no import that began earlier undoes.
func (h *changeHandler) deleteTitle(ctx context.Context, id string, cmd *ledger.Command) error {
	asked := media.TitleID(id)
	if len(cmd.Delete) == 0 {
		if err := h.refuseInRecoveryMode("deletes nothing"); err != nil {
			return err
		}
		cmd.Settings = append(cmd.Settings, h.Ledger.RetryErasures()...)
	}
	title, known, err := h.catalog.lookUp(asked)
	if !known && err == nil {
		err = h.catalog.noTitle(id)
		if !h.catalog.wasDeleted(asked) { // a mark needs no barrier beyond the request's own
			title, err = h.catalog.findTitle(ctx, id)
		}
	}
	onceExisted := func() bool { return h.catalog.wasDeleted(asked) || h.outlived(ctx, asked) }
	if api.HasStatus(err, http.StatusNotFound) && onceExisted() {
		cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: asked.At(asked.Revision()), Whole: asked == asked.Base()})
		return nil
	} else if err != nil {
		return err
	}
	whole := asked == asked.Base()
	if !whole && !title.Replaced {
		return refusal(http.StatusConflict, "%s is the current revision: replace it first, or delete the whole title as %q", id, asked.Base())
	}
	if !whole && title.ID == title.Live {
		return refusal(http.StatusConflict, "%s is the revision that viewers get: promote the staged one first", id)
	}
	if !whole {
		if err := h.checkNotLent(title, cmd); err != nil {
			return err
		}
	}
	deletion := ledger.Deletion{ID: title.ID, Whole: whole}
	if whole && h.Ledger.Upgraded() { // a takedown does not wait for the end of an upgrade
		deletion.Removed, deletion.From, deletion.Until = revise.RemovedKinds(title), title.From, title.Until
	}
	cmd.Delete = append(cmd.Delete, deletion)
	return nil
}

// outlived reports whether only a lost ledger knew a title, or a revision that was replaced. A failed read counts as no.
func (h *changeHandler) outlived(ctx context.Context, id media.TitleID) bool {
	if id == id.Base() {
		return h.EverStored != nil && h.EverStored(ctx, id)
	}
	newest, known, _ := h.Ledger.Newest(id)
	return known && id.Revision() > 0 && id.Revision() < newest.ID.Revision()
}

// checkNotLent refuses to delete a revision whose tracks a newer one uses, unless the command deletes that first.
func (h *changeHandler) checkNotLent(title *media.Title, cmd *ledger.Command) error {
	for number := title.ID.Revision() + 1; !title.Plan.Named; number++ {
		newer, living, err := h.Ledger.Title(title.ID.At(number))
		if err != nil {
			return err
		}
		if !living && !h.Ledger.Deleted(title.ID.At(number)) {
			return nil
		}
		if living && slices.Contains(newer.Names(), title.ID) && !slices.Contains(cmd.Delete, ledger.Deletion{ID: newer.ID}) {
			return refusal(http.StatusConflict, "%s was imported by release 0.4 or older, which stored its tracks together, and %s uses some of them: "+
				"it can be deleted after that, or after an import with --replace --reencode", title.ID.Exact(), newer.ID.Exact())
		}
	}
	return nil
}

// putTitle imports one title. With PATCH, the title must exist, and its media may be left out.
func (h *changeHandler) putTitle(w http.ResponseWriter, r *http.Request) {
	added, err := h.changeTitle(r)
	err = h.takedowns.onceTheRestHolds(r.Context(), err)
	if err == nil && h.current(r.Context()) != nil { // its ledger may still show the title as it was
		err = refusal(http.StatusServiceUnavailable, "the change was made, but %s has yet to catch up with it: it is safe to repeat", h.Self)
	}
	var reply any
	if err == nil {
		var title api.Title
		title, err = h.catalog.detail(r.Context(), r.PathValue("id"), false, nil)
		if api.HasStatus(err, http.StatusNotFound) { // the change was made, and a deletion followed it
			title, err = api.Title{ID: r.PathValue("id"), State: api.Deleted}, nil
		}
		reply = title
		isClosed := title.State != api.Available && title.State != api.Staged // which nobody has played
		restricted := isClosed || !title.AvailableUntil.IsZero() || title.Protected
		if err == nil && !added && restricted {
			reply, err = h.takedowns.onceItHolds(r.Context(), title)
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

func (h *changeHandler) changeTitle(r *http.Request) (added bool, err error) {
	var change api.TitleChange
	if err := readJSON(r, &change); err != nil {
		return false, err
	}
	row, err := rowOf(r.PathValue("id"), &change)
	if err != nil {
		return false, refusal(http.StatusBadRequest, "%v", err)
	}
	hasMedia := row.Source != "" || row.Duration != 0
	makesRevision := change.Stage || change.Reencode
	if makesRevision && !hasMedia {
		return false, refusal(http.StatusBadRequest, `"stage" and "reencode" need a "source": all else changes at once, in every revision`)
	}
	protection, err := h.contentKeys.readProtect(r, change.Protect)
	if err != nil {
		return false, err
	}
	if r.Method == http.MethodPatch {
		if _, err := h.catalog.findTitle(r.Context(), string(row.ID)); err != nil {
			return false, err
		}
		if !hasMedia {
			edit := importer.EditOf(&row, change.Withdrawn)
			err := h.editWithKeys(r.Context(), protection, edit)
			if restricts := protection != nil || mayRestrict(edit); restricts && err == nil {
				err = h.takedowns.checkDoubles(r.Context(), row.ID)
			}
			return false, err
		}
	}
	if !hasMedia {
		return false, refusal(http.StatusBadRequest, `a title needs a "source", or a "duration" for a stand-in`)
	}
	im := h.importing.beginImport(r)
	im.Rows, im.Replace, im.Undelete, im.Withdrawn = []catalog.Row{row}, change.Replace, change.Undelete, change.Withdrawn
	im.Reencode, im.Stage, im.Protect = change.Reencode, change.Stage, protection
	before := h.locationOf(row.ID)
	result, err := h.importing.runImport(r.Context(), im, func(api.ImportProgress) {})
	// An import names a move that lost to a change of tracks, but this answer has no room for that. Only a request
	// with no place gets here, so the move is made again, unless another request has decided where the source is.
	added, moves := result.Added > 0, row.Source != "" && row.Source != before
	for moves && err == nil && len(result.Overtaken) > 0 && h.locationOf(row.ID) == before {
		im = h.importing.beginImport(r)
		im.Rows = []catalog.Row{{ID: row.ID, Source: row.Source}}
		result, err = h.importing.runImport(r.Context(), im, func(api.ImportProgress) {})
	}
	return added, err
}

// locationOf is where a title's source lies. It is empty if there is none, or the read fails.
func (h *changeHandler) locationOf(id media.TitleID) string {
	title, known, _ := h.catalog.lookUp(id)
	if !known || title.Plan.Source == nil {
		return ""
	}
	return title.Plan.Source.Location
}

func (h *changeHandler) editTitles(ctx context.Context, edits ...ledger.Edit) error {
	_, err := h.decide(ctx, func(cmd *ledger.Command) error {
		cmd.Edits = edits
		for _, edit := range edits {
			if err := h.checkEdit(ctx, edit); err != nil {
				return err
			}
		}
		return nil
	})
	return err
}

func (h *changeHandler) checkEdit(ctx context.Context, edit ledger.Edit) error {
	was, err := h.catalog.findTitle(ctx, string(edit.ID))
	if err != nil {
		return err
	}
	title := *was
	edit.Apply(&title)
	if title.Crosses(was.Availability) {
		return refusal(http.StatusConflict, "%v", media.ErrCrossed)
	}
	if action := importer.Loosening(edit.ID, was.Availability, title.Availability); action != "" {
		return h.needPlace(ctx, action)
	}
	return nil
}

// rowOf holds a title that came as JSON to the rules of a catalogue's row.
func rowOf(id string, c *api.TitleChange) (row catalog.Row, err error) {
	row.ID = media.TitleID(id)
	row.HasName = c.Name != nil
	if row.HasName {
		row.Name = *c.Name
	}
	row.HasPopularity = c.Popularity != nil
	if row.HasPopularity {
		row.Popularity = *c.Popularity
	}
	if c.Source != nil {
		row.Source = *c.Source
		if row.Source == "" {
			return row, errors.New(`its "source" is empty: give it, or leave it out`)
		}
	}
	row.Layout, row.Profile, row.CopyOf = c.Layout, c.Profile, media.TitleID(c.CopyOf)
	row.Take, row.Leave = strings.Join(c.Take, " "), strings.Join(c.Leave, " ")
	start, badStart := momentOf("start", c.Start)
	end, badEnd := momentOf("end", c.End)
	row.Preparation = catalog.Preparation{Start: start, End: end, Loudness: c.Loudness}
	row.Cues, err = cuesOf(c.Cues)
	if err != nil {
		return row, err
	}
	if c.Duration != nil {
		row.Duration, err = catalog.Duration(*c.Duration)
		if err != nil {
			return row, fmt.Errorf("its duration %w", err)
		}
	}
	from, badFrom := dateOf("available_from", c.AvailableFrom, catalog.ParseFrom)
	until, badUntil := dateOf("available_until", c.AvailableUntil, catalog.ParseUntil)
	row.From, row.Until = from, until
	return row, cmp.Or(badStart, badEnd, badFrom, badUntil, row.Check())
}

func momentOf(name string, seconds *float64) (*time.Duration, error) {
	if seconds == nil {
		return nil, nil
	}
	if *seconds < 0 || *seconds > catalog.MaxDuration.Seconds() {
		return nil, fmt.Errorf("its %s must be from 0 to %.0f seconds", name, catalog.MaxDuration.Seconds())
	}
	return new(time.Duration(*seconds * float64(time.Second))), nil
}

func cuesOf(seconds []float64) (*recipe.Times, error) {
	if seconds == nil {
		return nil, nil
	}
	var times []time.Duration
	for _, given := range seconds {
		at, err := momentOf("cues", &given)
		if err != nil {
			return nil, err
		}
		times = append(times, *at)
	}
	return new(recipe.NewTimes(times)), nil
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
