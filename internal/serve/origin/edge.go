package origin

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// The edge function, deploy/edge/worker.js, runs in front of a CDN's cache. It moves a URL's grant and query into
// headers, so that all viewers share one cache key. A node puts them back, and judges the request like any other.
//
//	/s/edge.{any}/titles/{name}/{rendition}/{file}    a file that every grant for its track may have
//	/s/edge.{any}/titles/{name}/{rendition}/approval  whether the track still plays, and how large it is
//	/s/edge.{any}/rules                               the keys, and what was revoked
//
// A cache would serve such a URL to anybody. So its reply is cacheable only if the request has an edge's token.
// Otherwise a viewer could use its own grant once, and leave the film in a CDN for all to fetch.

const (
	edgeRoot     = signing.Root + "edge."
	approvalName = "approval"
	rulesName    = "rules"

	edgeHeader  = "X-Wick-Edge"
	grantHeader = "X-Wick-Grant"
	queryHeader = "X-Wick-Query"

	// edgeSubjects keeps the rules under 100 kB.
	edgeSubjects = 2000
	// approvalLife is the longest time for which an edge uses one approval's URL.
	approvalLife = 5 * time.Minute
)

var errNoEdge = newRefusal("forbidden", `this takes the token of an edge function: see "wick token create NAME --role edge"`, "")

// edgeRequest is what the edge function has made of a request. It is zero for any other.
type edgeRequest struct {
	token         string
	shared        bool // the URL is the same for all viewers
	wantsRules    bool
	wantsApproval bool
}

// readEdge gives the request the URL that its viewer asked for. An approval gets that of its track's playlist.
func (x *exchange) readEdge() {
	rest, shared := strings.CutPrefix(x.r.URL.Path, edgeRoot)
	if !shared && x.r.Header[edgeHeader] == nil {
		return
	}
	x.edge = edgeRequest{token: x.r.Header.Get(edgeHeader), shared: shared}
	url := *x.r.URL
	if shared {
		_, rest, _ = strings.Cut(rest, "/")
		grant, _, _ := strings.Cut(x.r.Header.Get(grantHeader), "/") // it may not name another file than the cache's key
		url.Path, url.RawQuery = signing.Root+grant+"/"+rest, x.r.Header.Get(queryHeader)
		x.edge.wantsRules = rest == rulesName
	}
	if folder, isApproval := strings.CutSuffix(url.Path, "/"+approvalName); isApproval {
		url.Path, x.edge.wantsApproval = folder+"/"+hls.File{Kind: hls.MediaPlaylist}.Name(), true
	}
	x.r = x.r.WithContext(x.r.Context())
	x.r.URL = &url
}

func (x *exchange) hasEdgeToken() bool { return x.cfg.IsEdge != nil && x.cfg.IsEdge(x.edge.token) }

// cacheLife says whether a cache may keep a file that never changes, and until when. The zero time is for ever.
// Under a shared URL that does not depend on the viewer. Only a track's files are the same under every grant.
func (x *exchange) cacheLife() (until time.Time, mayKeep bool) {
	if x.edge == (edgeRequest{}) {
		return x.until, true
	}
	if x.titleEnds != 0 {
		until = x.titleEnds.Time()
	}
	return until, x.edge.shared && !x.terms.Preview && !x.file.Kind.IsOfTitle() && x.hasEdgeToken()
}

// approval is a node's word that a track plays. Times are Unix seconds, or 0 for none.
type approval struct {
	Lines     int   `json:"lines"` // what a grant's cap is compared with; 0 unless it is video
	TitleEnds int64 `json:"title_ends"`
	URLEnds   int64 `json:"url_ends"` // of the grant that has asked

	Sites []string `json:"sites,omitempty"` // whose pages may send cookies
}

func (x *exchange) serveApproval() error {
	until, mayKeep := x.cacheLife()
	reply := approval{TitleEnds: max(0, until.Unix()), URLEnds: max(0, x.until.Unix()), Sites: x.cfg.Access().Origins}
	if rendition := x.file.Key.Rendition; rendition.Kind() == media.Video {
		variant, err := x.cfg.Encoder.Variant(&x.title.Plan, rendition)
		if err != nil {
			return err
		}
		reply.Lines = media.Lines(variant.Width, variant.Height)
	}
	control := neverStore
	if mayKeep {
		control = immutable.header(time.Now().Add(approvalLife))
	}
	x.tagForPurge()
	x.sendJSON(control, reply)
	return nil
}

// serveRules needs a read lease like any answer, so no edge gets rules that lack a revocation which has returned.
func (x *exchange) serveRules() error {
	if err := x.cfg.AwaitReadLease(x.r.Context(), x.arrived.Add(demand.RefuseAfter)); err != nil {
		return err
	}
	verifier, err := x.cfg.Keys() // before the token, so that a revoked one never gets the keys that followed
	if err != nil {
		return err
	}
	if !x.hasEdgeToken() {
		return errNoEdge
	}
	x.sendJSON(neverStore, verifier.Rules(time.Now(), edgeSubjects))
	return nil
}

func (x *exchange) sendJSON(cacheControl []string, value any) {
	text, _ := json.Marshal(value) // it holds only numbers and strings
	h := x.w.Header()
	h["Content-Type"], h["Cache-Control"] = jsonType, cacheControl
	h.Set("Content-Length", strconv.Itoa(len(text)))
	x.unanswered.remove(x)
	x.logReply(http.StatusOK)
	limitSendTime(x.w, len(text))
	_, _ = x.w.Write(text) // the edge may have left
}
