package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	defaultPage = 100
	maxPage     = 50_000
	walkBatch   = 1000
	sealedPoll  = 20 * time.Millisecond
)

// lookUp finds a title's current revision, or the one that an id such as film~1 names.
func (h *Handler) lookUp(id media.TitleID) (*media.Title, bool, error) {
	if id == id.Base() {
		return h.Ledger.Current(id)
	}
	return h.Ledger.Title(id.At(id.Revision()))
}

// wasDeleted says so of an id that lookUp does not find.
func (h *Handler) wasDeleted(id media.TitleID) bool { return h.Ledger.Deleted(id.At(id.Revision())) }

// findTitle answers 404 only once this node is known to be current.
func (h *Handler) findTitle(ctx context.Context, id string) (*media.Title, error) {
	title, ok, err := h.lookUp(media.TitleID(id))
	if ok || err != nil {
		return title, err
	}
	if err := h.current(ctx); err != nil {
		return nil, err
	}
	if title, ok, err = h.lookUp(media.TitleID(id)); ok || err != nil {
		return title, err
	}
	return nil, h.noTitle(id)
}

func (h *Handler) noTitle(id string) error {
	if h.wasDeleted(media.TitleID(id)) {
		return refusal(http.StatusNotFound, "there is no title %.100q: it was deleted", id)
	}
	return refusal(http.StatusNotFound, "there is no title %.100q", id)
}

func (h *Handler) segment(r *http.Request) (any, error) {
	rendition, err := media.ParseRendition(r.PathValue("rendition"))
	if err != nil {
		return nil, refusal(http.StatusNotFound, "%v", err)
	}
	// Which revision an id means may be stale, and so may the lack of a record. A record that is here
	// is true for good, if perhaps not its holders, so it is given even without a majority.
	stale := h.current(r.Context())
	id := media.TitleID(r.PathValue("id"))
	title, known, err := h.lookUp(id)
	if id.Hashed() { // as a playlist names it
		title, known, err = h.Ledger.NewestWith(id)
	}
	if !known {
		return nil, cmp.Or(err, stale, h.noTitle(r.PathValue("id")))
	}
	if title.Plan.Track(rendition) == nil {
		return nil, refusal(http.StatusNotFound, "%s has no %s", title.ID, rendition)
	}
	index, err := strconv.ParseUint(r.PathValue("index"), 10, 32)
	if err != nil || uint32(index) >= title.Plan.Segments() {
		return nil, refusal(http.StatusNotFound, "%s has segments 0 to %d", title.ID, title.Plan.Segments()-1)
	}
	record, saved, err := h.Ledger.Record(title.Key(rendition, uint32(index)))
	if !saved {
		return api.Segment{}, cmp.Or(err, stale)
	}
	reply := api.Segment{Saved: true, SHA256: record.Digest.String(), Size: int(record.Size), Epoch: uint64(record.Epoch), Archived: record.Facts.Archived}
	for _, holder := range record.Holders {
		reply.Holders = append(reply.Holders, holder.String())
	}
	return reply, nil
}

func isStale(r *http.Request) bool { return r.URL.Query().Get("stale") == "1" }

// currentUnlessStale is current, unless the caller will take this node's ledger as it is.
func (h *Handler) currentUnlessStale(r *http.Request) error {
	if isStale(r) {
		return nil
	}
	if err := h.current(r.Context()); err != nil {
		return err
	}
	if r.PathValue("id") != "" { // one title is never half changed
		return nil
	}
	err := h.awaitSealed(r.Context())
	h.tellPlace(callerOf(r.Context()))
	return err
}

// awaitSealed waits until the large changes that are under way have been applied, so that a list shows all of each.
func (h *Handler) awaitSealed(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for slices.ContainsFunc(h.Ledger.StagedChanges(), ledger.StagedChange.Sealed) {
		if !sleep.For(ctx, sealedPoll) {
			return refusal(http.StatusServiceUnavailable, "a large change of the catalogue is still being applied")
		}
	}
	return nil
}

func (h *Handler) titles(r *http.Request) (_ any, err error) {
	query, limit := r.URL.Query(), defaultPage
	if text := query.Get("limit"); text != "" {
		if limit, err = strconv.Atoi(text); err != nil || limit < 1 || limit > maxPage {
			return nil, refusal(http.StatusBadRequest, "limit must be from 1 to %d", maxPage)
		}
	}
	state := query.Get("state")
	if state != "" && !slices.Contains(api.States, state) {
		return nil, refusal(http.StatusBadRequest, "state must be one of %s", strings.Join(api.States, ", "))
	}
	unwanted := func(title api.Title) bool { return state != "" && title.State != state }
	if err := h.currentUnlessStale(r); err != nil {
		return nil, err
	}
	switch query.Get("health") {
	case "":
	case api.Broken:
		page, err := h.brokenTitles(r.Context())
		page.Titles = slices.DeleteFunc(page.Titles, unwanted)
		return page, err
	default:
		return nil, refusal(http.StatusBadRequest, "titles can be listed by health=broken alone")
	}
	after, err := h.placeOf(r.Context(), query.Get("after"))
	if err != nil {
		return nil, err
	}
	return h.titlePage(r.Context(), after, limit, unwanted)
}

// titlePage walks the catalogue from a place until it has a full page, and has seen that another title follows.
func (h *Handler) titlePage(ctx context.Context, after *media.Title, limit int, unwanted func(api.Title) bool) (api.TitlePage, error) {
	page := api.TitlePage{Titles: []api.Title{}}
	var lastListed *media.Title
	for batch := limit + 1; ctx.Err() == nil; batch = walkBatch {
		titles, err := h.Ledger.TitlesByPopularity(after, batch)
		if err != nil {
			return page, err
		}
		for _, title := range titles {
			described := describe(title)
			if unwanted(described) {
				continue
			}
			if len(page.Titles) == limit {
				page.Next = h.cursorOf(lastListed)
				return page, nil
			}
			page.Titles = append(page.Titles, described)
			lastListed = title
		}
		if len(titles) < batch {
			return page, nil
		}
		after = titles[batch-1]
	}
	return page, ctx.Err()
}

// cursorOf holds a title's place in the list, so that the walk goes on there whatever becomes of the title.
func (h *Handler) cursorOf(title *media.Title) string {
	return fmt.Sprintf("%s@%x", title.ID, math.Float64bits(title.Popularity))
}

// placeOf reads a cursor. An id alone stands for that title's present place.
func (h *Handler) placeOf(ctx context.Context, cursor string) (*media.Title, error) {
	if cursor == "" {
		return nil, nil
	}
	id, popularity, placed := strings.Cut(cursor, "@")
	if !placed {
		return h.findTitle(ctx, id)
	}
	bits, err := strconv.ParseUint(popularity, 16, 64)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, `"after" must be the "next" of a page`)
	}
	return &media.Title{ID: media.TitleID(id), Popularity: math.Float64frombits(bits)}, nil
}
