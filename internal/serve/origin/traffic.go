package origin

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// countReply follows a reply that is no refusal.
func (x *exchange) countReply() {
	length := x.w.Header()["Content-Length"]
	if x.cfg.OnSent == nil || x.edge.wantsRules || x.r.Method != http.MethodGet || len(length) == 0 {
		return
	}
	bytes, _ := strconv.Atoi(length[0]) // this node wrote it
	var video time.Duration
	key, isSegment := x.file.Key, x.logged.Start != ""
	if isSegment && key.Rendition.Kind() == media.Video && x.beginsItsFile() {
		video = x.title.Plan.Time(x.title.Plan.Segment(key.Index).Count)
	}
	x.cfg.OnSent(x.title.ID, bytes, video, key.Rendition.IsPrepared())
}

// beginsItsFile counts a segment once for a player that fetches it in ranges.
func (x *exchange) beginsItsFile() bool {
	return x.logged.Status == http.StatusOK || strings.HasPrefix(x.w.Header().Get("Content-Range"), "bytes 0-")
}
