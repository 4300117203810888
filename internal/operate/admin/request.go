package admin

import (
	"bytes"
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
	"unicode/utf8"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const (
	// maxRequest bounds every body but a catalogue's, or a list of ids.
	maxRequest = 1 << 20
	// maxValues bounds the values in a body of JSON.
	maxValues = catalog.MaxTitles
)

// readJSON decodes a request's body, and passes over no part of it. An empty one leaves into as it is.
func readJSON(r *http.Request, into any) error {
	limit := int64(maxRequest)
	switch into.(type) {
	case *api.IDs, *api.ProtectRequest:
		limit = catalog.MaxBytes
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, limit))
	if _, large := errors.AsType[*http.MaxBytesError](err); large {
		return tooLarge(limit)
	}
	// A value of three bytes may take a hundred once it is decoded. No id has a comma.
	if bytes.Count(body, []byte(",")) > maxValues {
		return refusal(http.StatusBadRequest, "the request lists too much: name from 1 to %d titles", catalog.MaxTitles)
	}
	if err == nil {
		err = decodeWhole(body, into)
	}
	if err != nil {
		return refusal(http.StatusBadRequest, "read the request: %v", err)
	}
	return nil
}

func decodeWhole(text []byte, into any) error {
	const byteOrderMark = "\ufeff" // which editors on Windows put first
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark)))
	if len(text) == 0 {
		return nil
	}
	if !utf8.Valid(text) || text[0] != '{' {
		return errors.New("it must be a JSON object in UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if wrong, isWrongType := errors.AsType[*json.UnmarshalTypeError](err); isWrongType {
		field := wrong.Field[strings.LastIndex(wrong.Field, ".")+1:]
		return fmt.Errorf("%q can't be a JSON %.40s", field, wrong.Value)
	}
	if err == nil && decoder.InputOffset() < int64(len(text)) {
		return errors.New("something follows its JSON object")
	}
	return err
}

// refuseNoRoute gives the mux's 404 or 405 as JSON, like every other refusal.
func (h *Handler) refuseNoRoute(w http.ResponseWriter, r *http.Request) {
	plain := &heldAnswer{ResponseWriter: w}
	h.mux.ServeHTTP(plain, r)
	refused := refusal(plain.status, "the API has no %.20s %.200q", r.Method, r.URL.Path)
	if allowed := w.Header().Get("Allow"); allowed != "" {
		refused.Message += ": that path takes " + allowed
	}
	h.refuse(w, r, refused)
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
		if len(values) > 1 && known[at].Type != "array" {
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
