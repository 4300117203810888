package admin

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// maxRequest bounds every body but a catalogue's, or a list of ids.
const maxRequest = 1 << 20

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

// readJSON decodes a request's body. An empty one leaves into as it is.
func readJSON(r *http.Request, into any) error {
	limit := int64(maxRequest)
	switch into.(type) {
	case *api.IDs, *api.ProtectRequest:
		limit = catalog.MaxBytes
	}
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

// checkQuery refuses a parameter that is unknown, malformed or repeated. If it were passed over, a
// caller could take a whole list for a filtered one, or a deletion for a dry run.
func checkQuery(r *http.Request, known []api.Parameter) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return refusal(http.StatusBadRequest, "read the query: %v", err)
	}
	var names []string
	for _, parameter := range known {
		names = append(names, parameter.Name)
	}
	for name, values := range query {
		at := slices.Index(names, name)
		if at < 0 {
			return refusal(http.StatusBadRequest, "there is no parameter %.100q: this request takes %s", name, cmp.Or(strings.Join(names, ", "), "none"))
		}
		if len(values) > 1 {
			return refusal(http.StatusBadRequest, "the parameter %q is given twice", name)
		}
		if err := checkValue(known[at], values[0]); err != nil {
			return err
		}
	}
	return nil
}

func checkValue(parameter api.Parameter, value string) error {
	if _, err := strconv.ParseBool(value); parameter.Type == "boolean" && err != nil {
		return refusal(http.StatusBadRequest, "%s must be true or false", parameter.Name)
	}
	if value != "" && parameter.Values != nil && !slices.Contains(parameter.Values, value) {
		return refusal(http.StatusBadRequest, "%s must be %s", parameter.Name, strings.Join(parameter.Values, " or "))
	}
	return nil
}

func tooLarge(limit int64) error {
	return refusal(http.StatusRequestEntityTooLarge, "the request is over the limit of %d MiB", limit>>20)
}
