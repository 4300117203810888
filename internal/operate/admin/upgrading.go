package admin

import (
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// maxRefusedBody bounds what is read of a refused request to tell whether it is a repeat. A backup can take gigabytes.
const maxRefusedBody = 1 << 20

var errMadeUnanswered = refusal(http.StatusServiceUnavailable,
	"a request with this %s was carried out, but has left no answer yet: repeat it, at the latest once the cluster's upgrade has ended", api.IdempotencyHeader)

// checkUpgrade refuses a change that has to wait for the end of an upgrade.
func (h *Handler) checkUpgrade(r *http.Request) error {
	operation := h.operationOf(r)
	if operation.Reads() || operation.WhileUpgrading {
		return nil
	}
	if err := h.Ledger.AwaitUpgrade(r.Context()); err != nil {
		return refusal(http.StatusConflict, "%v", err)
	}
	return nil
}

// refuseUnlessMade answers a request that checkUpgrade has refused. Nodes that are not upgraded yet still take changes,
// so it may be the repeat of one that they made, and its client must not be told that nothing was done.
func (h *Handler) refuseUnlessMade(w http.ResponseWriter, r *http.Request, refused error) {
	key := r.Header.Get(api.IdempotencyHeader)
	if key == "" {
		h.refuse(w, r, refused)
		return
	}
	k := attachKey(r, key)
	if first, found := h.findAnswer(k); found {
		h.repeatAnswer(w, r, k, first)
		return
	}
	if h.leftACommand(r, k) {
		refused = errMadeUnanswered
	}
	h.refuse(w, r, refused)
}

// leftACommand reports whether an earlier attempt has changed titles or settings. It can't tell for an import,
// whose commands are named after what it found.
func (h *Handler) leftACommand(r *http.Request, k *keyedRequest) bool {
	_, err := io.CopyN(io.Discard, r.Body, maxRefusedBody) // the commands' names depend on the whole body
	if !errors.Is(err, io.EOF) {
		return false
	}
	return slices.ContainsFunc([]string{ofTitles, ""}, func(subject string) bool {
		once, _ := k.nextOnce(subject)
		_, made, err := h.Ledger.ResultOf(once)
		return made && err == nil
	})
}
