package admin

import (
	"context"
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// A request about titles can commit long after its token was checked: its body may come slowly, and its
// sources may take hours. So its commands carry the settings by which the token was last found good,
// and the ledger refuses them if those have changed.

type callerKey struct{}

func withCaller(ctx context.Context, r *http.Request) context.Context {
	return context.WithValue(ctx, callerKey{}, r)
}

func callerOf(ctx context.Context) *http.Request {
	r, _ := ctx.Value(callerKey{}).(*http.Request)
	return r
}

// asCaller makes a route's commands depend on its caller's token.
func asCaller(serve http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { serve(w, r.WithContext(withCaller(r.Context(), r))) }
}

// commitAsCaller commits a command, unless the context has a caller whose token is no longer good.
func (h *Handler) commitAsCaller(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
	r := callerOf(ctx)
	if r == nil {
		return h.Commit.Commit(ctx, cmd)
	}
	if err := h.refuseInDraft("deletes nothing"); err != nil && len(cmd.Delete) > 0 {
		return nil, err
	}
	name := tokenSetting
	if title, ok := titleTokenName(bearer(r)); ok {
		name = titleTokenPrefix + title
	}
	for {
		if err := h.current(ctx); err != nil {
			return nil, err
		}
		if value, _ := h.Ledger.Setting(name); h.Ledger.Version() >= member.Version3 {
			cmd.If = []ledger.Setting{{Name: name, Value: value}}
		}
		if err := h.checkToken(r); err != nil {
			return nil, err
		}
		if result, err := h.Commit.Commit(ctx, cmd); err != nil || result.Refused != ledger.Unmet {
			return result, err
		}
	}
}
