package origin

import (
	"net/http"
	"slices"
)

// Reason is one kind of refusal.
type Reason struct {
	Name   string // labels the metric and the access log
	Status int
	Alert  string // the shipped alert that one such refusal fires, if any
	Cause  string // as docs/reference/errors.md gives it
}

const playbackAlert = "WickPlaybackIsRefused"

// Reasons lists every reason for which a viewer's request is refused.
var Reasons = []Reason{
	{"bad_request", http.StatusBadRequest, "", "A [poster](../titles/thumbnails.md)'s query is wrong. Or a [filter](../viewers/players.md#fit-a-manifest-to-a-device) is, or leaves nothing to play."},
	{"forbidden", http.StatusForbidden, "", "The [signature](../viewers/http.md#sign-urls) is missing, wrong, expired or revoked."},
	{"not_found", http.StatusNotFound, "", "The file does not exist, or its title is withdrawn or outside its dates."},
	{"bad_method", http.StatusMethodNotAllowed, "", "The method is not `GET`, `HEAD` or `OPTIONS`."},
	{"stills_busy", http.StatusTooManyRequests, "", "A poster or thumbnail waited 10 s for an encoder."},
	{"encode_failed", http.StatusInternalServerError, playbackAlert, "The segment can't be made from [its source](../titles/sources.md#when-a-source-fails)."},
	{"no_keys", http.StatusInternalServerError, playbackAlert, "The title is [protected](../titles/drm.md), and its keys came from another cluster's backup."},
	{"door", http.StatusServiceUnavailable, "WickViewersAreTurnedAway", "A new viewer was refused because [every encoder is busy](../viewers/overload.md)."},
	{"no_room", http.StatusServiceUnavailable, playbackAlert, "A new viewer was refused because [the disks are full](../cluster/storage.md#when-the-disks-fill)."},
	{"no_source", http.StatusServiceUnavailable, playbackAlert, "A new viewer was refused because the title's source does not answer."},
	{"no_majority", http.StatusServiceUnavailable, playbackAlert, "The node [can't reach a majority](../cluster/outages.md)."},
	{"no_worker", http.StatusServiceUnavailable, playbackAlert, "No node can encode and store this segment just now."},
	{"catching_up", http.StatusServiceUnavailable, playbackAlert, "The node may have missed a takedown, as when it has just started."},
	{"superseded", http.StatusServiceUnavailable, playbackAlert, "The cluster was [recovered](../cluster/recovery.md) without this node, or a lost ledger [may have removed it](../cluster/keys.md#what-a-removal-ends)."},
	{"awaits_restore", http.StatusServiceUnavailable, playbackAlert, "The cluster was [recovered](../cluster/recovery.md), and waits for its backup, or for this title's part of it."},
	{"encoding", http.StatusServiceUnavailable, "", "The segment is still being encoded."},
	{"timeout", http.StatusServiceUnavailable, playbackAlert, "The segment was not ready in time for another reason."},
	{"internal", http.StatusServiceUnavailable, playbackAlert, "The node failed. Its log has the cause."},
}

// newRefusal panics unless the reason is among Reasons.
func newRefusal(reason, message, retryAfter string) *refusal {
	listed := Reasons[slices.IndexFunc(Reasons, func(r Reason) bool { return r.Name == reason })]
	return &refusal{listed.Status, reason, message, retryAfter}
}
