package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// deletionHandler says what is left of deleted titles.
type deletionHandler struct {
	*decider
}

func (h *deletionHandler) deletions(r *http.Request) (api.Deleting, error) {
	if err := h.current(r.Context()); err != nil {
		return api.Deleting{}, err
	}
	own := h.unlistedFolder()
	left, err := h.deleting(own)
	if own != nil && left != nil && !left.Working && r.Method == http.MethodGet { // a wait would end on a fault that may be over
		own.Left.Reason = ""
		if fault := h.TryArchive(r.Context()); fault != nil {
			own.Left.Reason = fault.Error()
		}
		left, err = h.deleting(own)
	}
	if err != nil {
		return api.Deleting{}, err
	}
	left = cmp.Or(left, &api.Deleting{Nodes: []string{}})
	left.LostRevisionsAt, err = h.findLost(r)
	if err != nil {
		return api.Deleting{}, err
	}
	left.Lost, err = h.describeLostFolders()
	return *left, err
}

func (h *deletionHandler) findLost(r *http.Request) ([]string, error) {
	title := media.TitleID(r.URL.Query().Get("title")).Base()
	if title == "" || h.FindLost == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), commitTimeout)
	defer cancel()
	places, err := h.FindLost(ctx, title)
	if err != nil {
		return nil, refusal(http.StatusServiceUnavailable, "can't tell whether %s has a revision that a recovery lost: %v", title, err)
	}
	return places, nil
}

func (h *deletionHandler) unlistedFolder() *ledger.Archive {
	if h.UnlistedFolder == nil {
		return nil
	}
	return h.UnlistedFolder()
}

// deleting says what is left of the titles that were deleted, or nil if nothing is. Own is the unlisted folder, if any.
func (h *deletionHandler) deleting(own *ledger.Archive) (*api.Deleting, error) {
	deletions, erasing := h.Ledger.Deletions(), h.Ledger.Erasing()
	left, cleared := &api.Deleting{Nodes: []string{}}, deletions
	for _, m := range h.Consensus.Members() {
		if through := h.Ledger.Cleared(m.ID); through < deletions {
			left.Nodes, cleared = append(left.Nodes, m.ID.String()), min(cleared, through)
		}
	}
	folders := h.Ledger.Archives()
	if own != nil {
		own.Left.Through = deletions
		folders = append(folders, *own)
	}
	left.Working = len(left.Nodes)+len(erasing) > 0
	var stuck []media.TitleID
	for _, a := range folders {
		if a.Clean() >= deletions {
			continue
		}
		left.Archive = true
		if !a.Left.Holds(deletions) || a.Left.Titles == nil {
			cleared = min(cleared, a.Clean())
		}
		if !a.Left.Holds(deletions) {
			left.Working = true
			continue
		}
		left.Working = left.Working || a.Left.Early
		remains := api.Leftover{Folder: a.Folder, Objects: a.Left.Objects, Reason: a.Left.Reason}
		for _, id := range a.Left.Titles {
			remains.Revisions = append(remains.Revisions, id.Exact())
		}
		left.Remains, stuck = append(left.Remains, remains), append(stuck, a.Left.Titles...)
	}
	if !left.Working && !left.Archive {
		return nil, nil
	}
	named := slices.Sorted(slices.Values(append(stuck, erasing...)))
	return left, h.Ledger.EachDeleted(func(id media.TitleID, serial uint64) {
		if _, isNamed := slices.BinarySearch(named, id); isNamed || serial > cleared {
			left.Revisions++
		}
	})
}
