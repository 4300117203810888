package admin

import (
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// maxLostRevisions is the most that a lost folder is described with.
const maxLostRevisions = 1000

// lostWithDeletions lists the lost folders that some deletion has not reached.
func (h *deletionHandler) lostWithDeletions() []ledger.LostFolder {
	deletions := h.Ledger.Deletions()
	return slices.DeleteFunc(h.Ledger.LostFolders(h.Consensus.Members()), func(f ledger.LostFolder) bool { return f.Cleared >= deletions })
}

func (h *deletionHandler) describeLostFolders() (described []api.LostFolder, err error) {
	for _, f := range h.lostWithDeletions() {
		d := api.LostFolder{Node: f.Node, Reason: "it started without the segments/ that it had before, which may be away or may have been replaced"}
		if f.Removed {
			d.Reason = "it was removed while it was down, or still had copies"
		}
		if f.Node == ledger.UnknownFolders {
			d.Reason = "every ledger was lost, and with it the list of any folders that were out of reach"
		}
		if h.Ledger.Deletions()-f.Cleared <= maxLostRevisions {
			err = h.Ledger.EachDeleted(func(id media.TitleID, serial uint64) {
				if serial > f.Cleared {
					d.Revisions = append(d.Revisions, id.Exact())
				}
			})
		}
		if err != nil {
			return nil, err
		}
		described = append(described, d)
	}
	return described, nil
}

// forgetLostFolders takes the operator's word that a node's lost folders no longer exist. It is safe to repeat.
func (h *deletionHandler) forgetLostFolders(r *http.Request) (api.None, error) {
	id := r.PathValue("id")
	if _, err := member.ParseID(id); err != nil && id != ledger.UnknownFolders {
		return api.None{}, refusal(http.StatusNotFound, "%v", err)
	}
	if err := h.current(r.Context()); err != nil {
		return api.None{}, err
	}
	var settings []ledger.Setting
	for _, f := range h.Ledger.LostFolders(h.Consensus.Members()) {
		if f.Node == id {
			settings = append(settings, f.Forget())
		}
	}
	if len(settings) == 0 {
		return api.None{}, nil
	}
	if err := h.set(r.Context(), settings...); err != nil {
		return api.None{}, err
	}
	h.Log.Info("an operator said that a node's lost folders are gone", "of", id)
	return api.None{}, nil
}
