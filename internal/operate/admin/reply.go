package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// maxRequest bounds every body but a catalogue's.
const maxRequest = 1 << 20

func refusal(status int, format string, args ...any) *api.Error {
	return &api.Error{Status: status, Message: fmt.Sprintf(format, args...)}
}

// explain gives the refusal that err is, or logs it and makes it a 500.
func (h *Handler) explain(r *http.Request, err error) *api.Error {
	if known, ok := errors.AsType[*api.Error](err); ok {
		return known
	}
	h.Log.Error("API request failed", "route", r.Pattern, "error", err)
	return refusal(http.StatusInternalServerError, "%v", err)
}

func (h *Handler) refuse(w http.ResponseWriter, r *http.Request, err error) {
	reply := h.explain(r, err)
	switch reply.Status {
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		w.Header().Set("Retry-After", "1")
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="wick"`)
		if self, ok := h.Cluster.Member(h.Self); ok {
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

// readJSON decodes a request's body. An empty one leaves into as it is.
func readJSON(r *http.Request, into any) error {
	body := http.MaxBytesReader(nil, r.Body, maxRequest)
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err == nil {
		_, err = io.Copy(io.Discard, body) // net/http notices a hang-up only after the body's end
	}
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return tooLarge(maxRequest)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return refusal(http.StatusBadRequest, "read the request: %v", err)
	}
	return nil
}

// flag reads a query's parameter that is true or false. One that is misspelt or has no value must not
// pass for false, since it may ask for a dry run.
func flag(r *http.Request, name string) (bool, error) {
	query, plain := r.URL.Query(), strings.NewReplacer("_", "", "-", "").Replace
	for given := range query {
		if given != name && strings.EqualFold(plain(given), plain(name)) {
			return false, refusal(http.StatusBadRequest, "there is no parameter %q: write %s", given, name)
		}
	}
	if !query.Has(name) {
		return false, nil
	}
	set, err := strconv.ParseBool(query.Get(name))
	if err != nil {
		return false, refusal(http.StatusBadRequest, "%s must be true or false", name)
	}
	return set, nil
}

func tooLarge(limit int64) error {
	return refusal(http.StatusRequestEntityTooLarge, "the request is over the limit of %d MiB", limit>>20)
}
