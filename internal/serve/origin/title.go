package origin

import (
	"errors"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// findTitle sets the revision that answers the request, if viewers may have it now. A viewer who
// opens a title by the catalogue's id gets the newest, and every other path names its own.
func (x *exchange) findTitle() error {
	id, find := x.file.Key.Title, x.cfg.Ledger.Title
	wantsNewest := x.file.IsEntrance() && id == id.Base()
	if wantsNewest {
		find = x.entrance
	}
	err := x.lookUp(errNoTitle, func() (bool, error) {
		title, found, err := find(id)
		if !found && x.cfg.OnUnknown != nil {
			x.cfg.OnUnknown(id)
		}
		if !found || !x.mayPlay(title) {
			return false, err
		}
		x.keys, err = x.keysIn(title)
		if errors.Is(err, errNoTitle) { // this node may be behind a change of keys
			return false, nil
		}
		x.title = title
		return true, err
	})
	if err != nil {
		return err
	}
	if x.title.Until == 0 {
		return nil
	}
	expires := x.title.Until.Time()
	if x.until.IsZero() || expires.Before(x.until) {
		x.until = expires
	}
	return nil
}

// lastLook is how long a request that has waited once may wait for its node to catch up.
const lastLook = 500 * time.Millisecond

// stillPlays refuses a title that was withdrawn, deleted or given other keys while the request waited. If the node
// has lost its read lease, it waits for lastLook. With due set, it waits until the request's own deadline instead.
func (x *exchange) stillPlays(due bool) error {
	until := time.Now().Add(lastLook)
	if due {
		until = x.arrived.Add(demand.RefuseAfter)
	}
	found, err := x.underReadLease(until, func() (bool, error) {
		title, found, err := x.cfg.Ledger.Title(x.title.ID)
		return found && x.mayPlay(title) && title.Protection == x.title.Protection, err
	})
	if err == nil && !found {
		return errNoTitle
	}
	return err
}

// multivariantOf is the relative URL of the requested playlist or manifest in another revision. A manifest that is reached
// from another folder must name its own.
func (x *exchange) multivariantOf(id media.TitleID) string {
	file := x.file
	file.Based = file.Kind == hls.Manifest
	return offer.FolderOf(id) + file.Name()
}
