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

	"github.com/wick-cluster/wick/internal/catalog/inventory"
	"github.com/wick-cluster/wick/internal/catalog/revise"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

const (
	defaultPage = 100
	maxPage     = 50_000
	sealedPoll  = 20 * time.Millisecond
)

// titleHandler answers questions about titles, and finds titles for the other handlers.
type titleHandler struct {
	*view
	vault *drm.Vault
}

// lookUp finds a title's current revision, or the one that an id such as film~1 names.
func (h *titleHandler) lookUp(id media.TitleID) (*media.Title, bool, error) {
	if id == id.Base() {
		return h.Ledger.Newest(id)
	}
	return h.Ledger.Title(id.At(id.Revision()))
}

// wasDeleted says so of an id that lookUp does not find.
func (h *titleHandler) wasDeleted(id media.TitleID) bool {
	return h.Ledger.Deleted(id.At(id.Revision()))
}

// findTitle answers 404 only once this node is known to be current.
func (h *titleHandler) findTitle(ctx context.Context, id string) (*media.Title, error) {
	title, ok, err := h.lookUp(media.TitleID(id))
	if ok || err != nil {
		return title, err
	}
	if err := h.current(ctx); err != nil {
		return nil, err
	}
	title, ok, err = h.lookUp(media.TitleID(id))
	if ok || err != nil {
		return title, err
	}
	return nil, h.noTitle(id)
}

func (h *titleHandler) noTitle(id string) error {
	if state, _ := h.Ledger.TitleState(media.TitleID(id)); state.Missing { // a failed read counts as no
		return refusal(http.StatusNotFound, "the title %.100q is not back yet: restore a later backup, or import it again", id)
	}
	if h.wasDeleted(media.TitleID(id)) {
		return refusal(http.StatusNotFound, "there is no title %.100q: it was deleted", id)
	}
	return refusal(http.StatusNotFound, "there is no title %.100q", id)
}

func (h *titleHandler) segment(r *http.Request) (api.Segment, error) {
	rendition, err := media.ParseRendition(r.PathValue("rendition"))
	if err != nil {
		return api.Segment{}, refusal(http.StatusNotFound, "%v", err)
	}
	// Which revision an id means may be stale, and so may the lack of a record. A record that is here
	// has its hash for good, if perhaps not its holders, so it is given even without a majority.
	stale := h.current(r.Context())
	id := media.TitleID(r.PathValue("id"))
	title, known, err := h.lookUp(id)
	if id.Hashed() { // as a playlist names it
		title, known, err = h.Ledger.RevisionWith(id)
	}
	if !known {
		return api.Segment{}, cmp.Or(err, stale, h.noTitle(r.PathValue("id")))
	}
	if title.Plan.Track(rendition) == nil {
		return api.Segment{}, refusal(http.StatusNotFound, "%s has no %s", title.ID, rendition)
	}
	index, err := strconv.ParseUint(r.PathValue("index"), 10, 32)
	if err != nil || uint32(index) >= title.Plan.Segments() {
		return api.Segment{}, refusal(http.StatusNotFound, "%s has segments 0 to %d", title.ID, title.Plan.Segments()-1)
	}
	key := title.Key(rendition, uint32(index))
	record, saved, err := h.Ledger.Record(key)
	if !saved && cmp.Or(err, stale) == nil {
		record, _, err = h.Ledger.Pruned(key)
	}
	if !saved && !record.Facts.Pruned {
		return api.Segment{}, cmp.Or(err, stale)
	}
	reply := api.Segment{Saved: saved, Pruned: !saved, SHA256: record.Digest.String(), Size: int(record.Size), Epoch: uint64(record.Epoch), Archived: record.Facts.Archived}
	for _, holder := range record.Holders {
		reply.Holders = append(reply.Holders, holder.String())
	}
	return reply, nil
}

func (h *titleHandler) titles(r *http.Request) (_ api.TitlePage, err error) {
	query, limit := r.URL.Query(), defaultPage
	if text := query.Get("limit"); text != "" {
		limit, err = strconv.Atoi(text)
		if err != nil || limit < 1 || limit > maxPage {
			return api.TitlePage{}, refusal(http.StatusBadRequest, "limit must be from 1 to %d", maxPage)
		}
	}
	state := query.Get("state")
	unwanted := func(title api.Title) bool { return state != "" && title.State != state }
	if err := h.currentUnlessStale(r); err != nil {
		return api.TitlePage{}, err
	}
	if query.Get("health") == api.Broken {
		page, err := h.brokenTitles(r.Context())
		page.Titles = slices.DeleteFunc(page.Titles, unwanted)
		return page, err
	}
	wanted := func(title *media.Title) bool {
		return state == "" || api.StateOf(title, time.Now()) == state
	}
	if query.Get("sort") == api.ByDisk {
		return h.largest(r, limit, wanted)
	}
	after, err := h.placeOf(r.Context(), query.Get("after"))
	if err != nil {
		return api.TitlePage{}, err
	}
	ranking, err := h.ranking(r, after)
	if err != nil {
		return api.TitlePage{}, err
	}
	titles, next, err := h.titlePage(r.Context(), ranking, limit, wanted)
	if err := cmp.Or(err, ranking.Close()); err != nil {
		return api.TitlePage{}, err
	}
	return h.describeAll(r, api.TitlePage{Next: next}, titles)
}

func (h *titleHandler) largest(r *http.Request, limit int, wanted func(*media.Title) bool) (api.TitlePage, error) {
	if r.URL.Query().Get("after") != "" {
		return api.TitlePage{}, refusal(http.StatusBadRequest, `sort=disk has only one page, so it takes no "after"`)
	}
	titles, total, err := inventory.Largest(r.Context(), h.Ledger, h.sizePeers(), limit, wanted)
	if err != nil {
		return api.TitlePage{}, err
	}
	return h.describeAll(r, api.TitlePage{DiskBytes: total}, titles)
}

// ranking does not wait for a large change if the read may be stale, since it takes a majority to finish one.
func (h *titleHandler) ranking(r *http.Request, after *media.Title) (*ledger.Ranking, error) {
	if isStale(r) {
		return h.Ledger.Ranking(after)
	}
	return betweenChanges(r.Context(), h.view, func() (*ledger.Ranking, error) { return h.Ledger.Ranking(after) })
}

// titlePage walks the catalogue until it has a full page, and has seen that another title follows.
func (h *titleHandler) titlePage(ctx context.Context, ranking *ledger.Ranking, limit int, wanted func(*media.Title) bool) (titles []*media.Title, next string, _ error) {
	for ctx.Err() == nil {
		title, err := ranking.Next()
		switch {
		case title == nil || err != nil:
			return titles, "", err
		case !wanted(title):
		case len(titles) == limit:
			return titles, h.cursorOf(titles[limit-1]), nil
		default:
			titles = append(titles, title)
		}
	}
	return nil, "", ctx.Err()
}

// cursorOf holds a title's place in the list, so that the walk goes on there whatever becomes of the title.
func (h *titleHandler) cursorOf(title *media.Title) string {
	return fmt.Sprintf("%s@%x", title.ID, math.Float64bits(title.Popularity))
}

// placeOf reads a cursor. An id alone stands for that title's present place.
func (h *titleHandler) placeOf(ctx context.Context, cursor string) (*media.Title, error) {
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

// findWholeTitle is findTitle for a change that holds for all of a title's revisions.
func (h *titleHandler) findWholeTitle(ctx context.Context, id string) (*media.Title, error) {
	if base := media.TitleID(id).Base(); string(base) != id {
		return nil, refusal(http.StatusBadRequest, "this holds for all of a title's revisions, so name it as %.100q", base)
	}
	return h.findTitle(ctx, id)
}

func (h *titleHandler) nextRevision(current *media.Title, plan media.Plan) (*media.Title, error) {
	titleState, err := h.Ledger.TitleState(current.ID)
	if err != nil {
		return nil, err
	}
	if titleState.Next.Revision() == 0 {
		return nil, refusal(http.StatusConflict, "%s has had all of its %d revisions", current.ID.Base(), media.MaxRevision)
	}
	if titleState.Current == nil || titleState.Current.ID != current.ID {
		return nil, refusal(http.StatusConflict, "%s was changed at the same moment: try again", current.ID.Base())
	}
	next := &media.Title{ID: titleState.Next, Name: current.Name, Popularity: current.Popularity, Plan: plan}
	return next, revise.Name(next, h.Ledger, false)
}
