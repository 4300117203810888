package origin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// refusal is an error that a viewer may read.
type refusal struct {
	status     int
	reason     string // labels the metric
	message    string
	retryAfter string // seconds
}

func (r *refusal) Error() string { return r.message }

var (
	errMethod     = newRefusal("bad_method", "use GET or HEAD", "")
	errUnsigned   = newRefusal("forbidden", "this node serves signed URLs only: see wick sign, or wick config set public on", "")
	errForeign    = newRefusal("forbidden", "this node serves unsigned URLs only to its own machine and page: see wick sign, or set allow-origin or public with wick config", "")
	errProxied    = newRefusal("forbidden", "this request may have come through a proxy, so it needs a signed URL: see wick sign, or wick config set public on", "")
	errNoPath     = newRefusal("not_found", "no such path: start at /titles/{id}/master.m3u8", "")
	errNoTitle    = newRefusal("not_found", "no such title, or it is not available now", "")
	errNoTrack    = newRefusal("not_found", "the title has no such rendition", "")
	errNoSegment  = newRefusal("not_found", "the title ends before this segment", "")
	errNoSlots    = newRefusal("door", "every encoder is busy with other viewers", "5")
	errNoRoom     = newRefusal("no_room", "fewer than two nodes have room to store this title's segments; wick status has the cause", "30")
	errLogIsFull  = newRefusal("door", "the cluster is recording as many new segments as it can", "5")
	errNoSource   = newRefusal("no_source", "the title's source does not answer; wick status has the cause", "2")
	errNoMajority = newRefusal("no_majority", "this node can't reach a coordinator that has a majority", "2")
	errNoWorker   = newRefusal("no_worker", "no node can make and store this segment just now; wick status has the cause", "2")
	errFailed     = newRefusal("encode_failed", "the segment can't be made from the title's source; wick status has the cause", "")
	errTimeout    = newRefusal("timeout", "the segment was not ready in time", "1")
	errEncoding   = newRefusal("encoding", "the segment is still being encoded", "1")
	errInternal   = newRefusal("internal", "this node failed to answer; its log has the cause", "1")
)

// refusalFor says what a viewer is told of an error. It is never the words of another node or of
// an encoder, which may name a source.
func refusalFor(err error) *refusal {
	if known, ok := errors.AsType[*refusal](err); ok {
		return known
	}
	if _, ok := errors.AsType[*demand.FailedError](err); ok {
		return errFailed
	}
	switch {
	case errors.Is(err, signing.ErrInvalid), errors.Is(err, signing.ErrExpired), errors.Is(err, signing.ErrUnknownKey),
		errors.Is(err, signing.ErrRevoked), errors.Is(err, signing.ErrSubjectRevoked):
		return newRefusal("forbidden", err.Error(), "")
	case errors.Is(err, demand.ErrNoMajority):
		return errNoMajority
	case errors.Is(err, demand.ErrNoWorker):
		return errNoWorker
	case errors.Is(err, demand.ErrEncoding):
		return errEncoding
	case errors.Is(err, demand.ErrHeldUp), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return errTimeout
	default:
		return errInternal
	}
}

// count notes a refusal. A viewer who left within the promised time was not let down.
func (x *exchange) count(refused *refusal, err error) {
	leftInTime := x.r.Context().Err() != nil && time.Since(x.arrived) < promised[false]
	if refused.reason == "" || leftInTime {
		return
	}
	x.metrics.refusals.WithLabelValues(refused.reason).Inc()
	if refused.status >= http.StatusInternalServerError {
		var id media.TitleID // the path's may be any text
		if x.title != nil {
			id = x.title.ID.Base()
		}
		cause, _, _ := strings.Cut(refused.message, "; ")
		x.cfg.OnSetback(cause, id)
		x.refusals.note(refused.reason, id, err)
	}
}

// refuse writes its reply even if the viewer seems to have gone: it may only have closed its
// sending half, and would take silence for an empty 200.
func (x *exchange) refuse(err error) {
	w, r, refused := x.w, x.r, refusalFor(err)
	x.count(refused, err)
	x.logRefusal(refused)
	if refused == errInternal {
		x.cfg.Log.Error("request failed", "path", r.URL.Path[max(0, strings.Index(r.URL.Path, hls.Root)):], "error", err)
	}
	if refused == errMethod {
		w.Header().Set("Allow", methods)
	}
	if refused.retryAfter != "" {
		w.Header().Set("Retry-After", refused.retryAfter)
	}
	if x.redirectToRetry(refused) {
		return
	}
	w.Header()["Cache-Control"] = neverStore
	limitSendTime(w, 0)
	http.Error(w, refused.message, refused.status)
}
