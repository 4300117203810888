package admin

import (
	"context"
	"fmt"
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// A request can be delayed by a partition while its client gives up and decides otherwise through another
// node. If a late "release film" then undid a newer "withdraw film", a takedown would be lost. So a change
// may carry a place, which is the position in the log of the last decision that its client can have seen.
// It works like If-Match: the ledger overwrites no value that was decided after that position.
//
// A change that loosens a restriction or destroys something must carry a place. Any other may omit it,
// since the worst that it can do by arriving late is to be too strict, or to bring back an old name.

// currentPlace names the last decision in this node's ledger. Before any decision, it names a history and an index.
func (v *view) currentPlace() (string, error) {
	head, err := v.Ledger.Head()
	if head.IsZero() {
		head = merge.Stamp{TermID: merge.TermID(v.Consensus.History()), Index: v.Ledger.Applied()}
	}
	head.Index = min(head.Index, v.Ledger.Applied()) // the store has an entry a moment before cached titles show it
	return head.String(), err
}

// tellPlace gives the answer to a read its place. Call it before the ledger is read, so that the place
// covers nothing that the answer lacks.
func (v *view) tellPlace(c *caller) {
	if c == nil || !onlyReads(c.Request) {
		return
	}
	if place, err := v.currentPlace(); err == nil {
		c.answer.Set(api.PlaceHeader, place)
	}
}

// takePlace serves a client that has nothing to read.
func (v *view) takePlace(*http.Request) (api.Place, error) {
	place, err := v.currentPlace()
	return api.Place{Place: place}, err
}

// readPlace notes the place that a change names. Call it once the node is current.
func (v *view) readPlace(c *caller) error {
	named := c.Header.Get(api.PlaceHeader)
	if named == "" || onlyReads(c.Request) {
		return nil
	}
	place, err := merge.ParseStamp(named)
	if err != nil || place.Index == 0 {
		return refusal(http.StatusBadRequest, "%s must be just as an answer to a GET gave it", api.PlaceHeader)
	}
	if member.History(place.TermID) == v.Consensus.History() && place.Index <= v.Ledger.Applied() {
		c.place = place.Index
		return nil
	}
	c.place, err = v.Ledger.Reached(place)
	if c.place == 0 && err == nil {
		return refusal(http.StatusPreconditionFailed,
			"this %s is from another cluster, or from a ledger that was lost, so nothing was changed: read again, and repeat the change if it is still wanted", api.PlaceHeader)
	}
	return err
}

// needPlace refuses a request that names no place. The deed is what it would do, such as "release film".
func (v *view) needPlace(ctx context.Context, action string) error {
	if c := callerOf(ctx); c == nil || c.place != 0 {
		return nil
	}
	place, err := v.currentPlace()
	if err != nil {
		return err
	}
	return refusal(http.StatusPreconditionRequired, "this would %s, so it must name what it saw, or it could arrive late and undo a later decision. "+
		"Every answer to a GET has the header %s. Send that back with the change, as in: curl -H '%s: %s' ...", action, api.PlaceHeader, api.PlaceHeader, place)
}

// describeTitles names the first of some titles, for needPlace.
func describeTitles(ids []string) string {
	if len(ids) == 1 {
		return fmt.Sprintf("%.100q", ids[0])
	}
	return fmt.Sprintf("%d titles", len(ids))
}
