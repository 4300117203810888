package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// maxRequest bounds every body but a catalogue's, or a list of ids.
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
func readJSON(r *http.Request, into any) error { return readJSONUpTo(maxRequest, r, into) }

func readJSONUpTo(limit int64, r *http.Request, into any) error {
	body := http.MaxBytesReader(nil, r.Body, limit)
	decoder := json.NewDecoder(body)
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if err == nil {
		_, err = io.Copy(io.Discard, body) // net/http notices a hang-up only after the body's end
	}
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return tooLarge(limit)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return refusal(http.StatusBadRequest, "read the request: %v", err)
	}
	return nil
}

// readSwitches reads the parameters of a query that are true or false. Any but those and the others is refused,
// as is one that is malformed or repeated, since it may have been meant to ask for a dry run.
func readSwitches(r *http.Request, switches map[string]*bool, others ...string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return refusal(http.StatusBadRequest, "read the query: %v", err)
	}
	for name, values := range query {
		switch set := switches[name]; {
		case len(values) > 1:
			return refusal(http.StatusBadRequest, "the parameter %q is given twice", name)
		case set != nil:
			if *set, err = strconv.ParseBool(values[0]); err != nil {
				return refusal(http.StatusBadRequest, "%s must be true or false", name)
			}
		case !slices.Contains(others, name):
			return refusal(http.StatusBadRequest, "there is no parameter %q: the switches are %s", name, strings.Join(slices.Sorted(maps.Keys(switches)), ", "))
		}
	}
	return nil
}

func tooLarge(limit int64) error {
	return refusal(http.StatusRequestEntityTooLarge, "the request is over the limit of %d MiB", limit>>20)
}
