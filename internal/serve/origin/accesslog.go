package origin

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

// A request fills in its entry of the access log as it goes, and logRequest adds the rest when it has ended.

// logReply notes that the reply begins.
func (x *exchange) logReply(status int) {
	x.logged.Status, x.logged.Wait = status, accesslog.MillisOf(time.Since(x.arrived))
}

func (x *exchange) logRefusal(refused *refusal) {
	x.logReply(refused.status)
	x.logged.Left = x.r.Context().Err() != nil
	if x.logged.Left && refused == errTimeout { // nothing was refused: the viewer ended the wait
		return
	}
	x.logged.Reason, x.logged.Message = refused.reason, refused.message
}

func (d *delivery) logSegment() {
	e := &d.logged
	e.Start, e.Begins = temperature(d.warm), d.starts
	e.Starved, e.Buffer = d.hint.Starved, accesslog.MillisOf(d.hint.Buffer)
	e.Queue, e.Encode = accesslog.MillisOf(d.making.Queue), accesslog.MillisOf(d.making.Encode)
	e.Copy, e.Commit = accesslog.MillisOf(d.making.Copy), accesslog.MillisOf(d.making.Commit)
	e.Fetch = accesslog.MillisOf(d.fetching)
}

func (x *exchange) logRequest() {
	if !x.cfg.AccessLog.Enabled() {
		return
	}
	if x.logged.Status == 0 {
		x.logReply(http.StatusOK)
	}
	e, reply, took := &x.logged, x.w.Header(), time.Since(x.arrived)
	e.Time, e.Send = x.arrived, accesslog.MillisOf(took-e.Wait.Duration())
	e.Late = x.isLate(took)
	e.Method, e.Path = accesslog.Clip(x.r.Method), accesslog.Clip(x.unsignedPath())
	e.Viewer, e.Session = x.viewerName(), accesslog.Clip(readSession(x.r))
	e.Subject = string(x.subject())
	if address := x.cfg.Limits.viewer(x.r); address.IsValid() {
		e.Address = address.String()
	}
	if x.file.IsEntrance() {
		e.Agent = accesslog.Clip(x.r.UserAgent())
	}
	if length := reply["Content-Length"]; len(length) > 0 && x.r.Method != http.MethodHead {
		e.Bytes, _ = strconv.Atoi(length[0]) // this node wrote it
	}
	e.Unsaved = len(reply[savedHeader]) > 0
	x.cfg.AccessLog.Add(e)
}

// isLate reports whether a request is known to have let its viewer down. A player that does not
// state its buffer may have asked for a segment minutes ahead.
func (x *exchange) isLate(took time.Duration) bool {
	e := &x.logged
	isSegment := e.Start != ""
	if e.Begins || !isSegment {
		return took > promised[e.Start == temperature(true)]
	}
	return e.Buffer > 0 && took > e.Buffer.Duration()
}

// unsignedPath is empty for a path that wick can't read, since a signature might be anywhere in that.
func (x *exchange) unsignedPath() string {
	path := x.r.URL.Path
	path = path[max(0, strings.Index(path, hls.Root)):]
	if x.title != nil && x.edge.wantsApproval {
		return path[:strings.LastIndexByte(path, '/')+1] + approvalName
	}
	if x.title != nil {
		return path
	}
	if _, readable := hls.ParsePath(path); !readable {
		return ""
	}
	return path
}

// subject also names the account of a URL that has expired or was revoked.
func (x *exchange) subject() signing.Subject {
	if x.title != nil {
		return x.terms.Subject
	}
	verifier, _ := x.cfg.Keys() // without keys, no URL is known to be an account's
	return verifier.SubjectOf(x.r.URL.Path)
}

// viewerName also names a viewer who was refused before its ticket could be checked.
func (x *exchange) viewerName() string {
	if x.ticket.Viewer != 0 {
		return ticket.Name(x.ticket.Viewer)
	}
	if x.logged.Status < http.StatusMultipleChoices {
		return ""
	}
	return ticket.NameIn(x.r.URL.Query().Get(offer.TicketParameter))
}

// readSession gives the session id of a request's Common Media Client Data, or "".
func readSession(r *http.Request) string {
	pairs := strings.Join(r.Header["Cmcd-Session"], ",")
	if pairs == "" && strings.Contains(r.URL.RawQuery, "CMCD=") {
		pairs = r.URL.Query().Get("CMCD")
	}
	for pairs != "" {
		var pair string
		pair, pairs = cutPair(pairs)
		if quoted, isSession := strings.CutPrefix(strings.TrimSpace(pair), "sid="); isSession {
			id, _ := strconv.Unquote(quoted) // what is malformed is ignored
			return strings.ToValidUTF8(id, "?")
		}
	}
	return ""
}
