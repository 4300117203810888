package admin

import (
	"errors"
	"net/http"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

var statusOfReason = map[importer.Reason]int{
	importer.Invalid:     http.StatusBadRequest,
	importer.Forbidden:   http.StatusForbidden,
	importer.Conflict:    http.StatusConflict,
	importer.Overtaken:   http.StatusPreconditionFailed,
	importer.Busy:        http.StatusTooManyRequests,
	importer.Unavailable: http.StatusServiceUnavailable,
	importer.Internal:    http.StatusInternalServerError,
}

// fromImporter gives the API's form of the importer's refusal. Other errors stay as they are.
func fromImporter(err error) error {
	refused, is := errors.AsType[*importer.Refusal](err)
	if !is {
		return err
	}
	if own, is := errors.AsType[*api.Error](refused.Cause); is { // see forImporter
		return own
	}
	reply := &api.Error{Status: statusOfReason[refused.Reason], Message: refused.Error()}
	if refused.Reason == importer.Overtaken {
		reply.Titles = api.Overtaken(refused.Titles).Titles
	}
	return reply
}

// forImporter gives the API's refusal a reason, by which the importer decides whether to try again.
func forImporter(err error) error {
	for reason, status := range statusOfReason {
		if api.HasStatus(err, status) {
			return &importer.Refusal{Reason: reason, Cause: err}
		}
	}
	return err
}
