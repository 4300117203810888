package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// A member that is cut off goes on serving, since it can't tell that from a dead majority. So the answer
// to a takedown or a revocation names the members that have not said that they have it.

const confirmTimeout = 500 * time.Millisecond

// restricts serves a route that takes something away.
func (h *Handler) restricts(answer func(*http.Request) (any, error)) func(*http.Request) (any, error) {
	return func(r *http.Request) (any, error) {
		reply, err := answer(r)
		if err != nil {
			return nil, err
		}
		return h.withUnconfirmed(r.Context(), reply), nil
	}
}

func (h *Handler) withUnconfirmed(ctx context.Context, reply any) any {
	up := h.Coordinator.View().Up
	if h.current(ctx) != nil { // this node may lack the change itself
		up = nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	var lacking api.Unconfirmed
	for _, id := range h.Present.Lacking(ctx, up) {
		lacking.Nodes = append(lacking.Nodes, id.String())
	}
	if lacking.Nodes == nil {
		return reply
	}
	return joined{reply, lacking}
}

// joined is one object with the fields of two, neither of which is empty.
type joined [2]any

func (j joined) MarshalJSON() ([]byte, error) {
	first, err := json.Marshal(j[0])
	if err != nil {
		return nil, err
	}
	second, err := json.Marshal(j[1])
	return bytes.Join([][]byte{bytes.TrimSuffix(first, []byte("}")), bytes.TrimPrefix(second, []byte("{"))}, []byte(",")), err
}
