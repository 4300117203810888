package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func refusal(status int, format string, args ...any) *api.Error {
	return &api.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// explain gives the refusal that err is, or logs it and makes it a 500.
func (v *view) explain(r *http.Request, err error) *api.Error {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known
	}
	v.Log.Error("API request failed", "route", r.Pattern, "error", err)
	return refusal(http.StatusInternalServerError, "%v", err)
}

func (v *view) refuse(w http.ResponseWriter, r *http.Request, err error) {
	reply := v.explain(r, err)
	switch reply.Status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="wick"`)
		if self, ok := v.Cluster.Member(v.Self); ok {
			w.Header().Set(clusterfile.PeerHeader, self.ID.String()+" "+self.PeerAddr)
		}
	}
	writeJSON(w, reply.Status, reply)
}

// writeJSON encodes a reply before its status goes out.
func writeJSON(w http.ResponseWriter, status int, reply any) {
	text, err := json.Marshal(reply)
	if err != nil {
		writeJSON(w, http.StatusInternalServerError, refusal(http.StatusInternalServerError, "encode the answer: %v", err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(append(text, '\n')) // fails only if the caller has gone
}
