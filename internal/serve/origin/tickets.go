package origin

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

// positionParameter has the second at which a viewer will begin, in the query of a multivariant playlist or a manifest.
const positionParameter = "t"

// signedTicket is a viewer's ticket with its text. The zero value stands for none.
type signedTicket struct {
	ticket.Ticket
	text string
}

// checkTicket gives the ticket that a text stands for, or none if it is not valid for the request's title.
func (x *exchange) checkTicket(text string) signedTicket {
	t, valid := ticket.Key(x.cfg.Ledger.TicketKey()).Check(text, x.title.ID, x.arrived)
	if !valid {
		return signedTicket{}
	}
	return signedTicket{t, text}
}

// admit asks whether a new viewer may begin, and gives the tiers of its ladder. The viewer
// also gets a ticket, unless the cluster has no key for those yet.
func (x *exchange) admit() (tiers int, err error) {
	var visitor demand.Visitor
	key := ticket.Key(x.cfg.Ledger.TicketKey())
	if key != nil {
		had := x.returningTicket()
		visitor = demand.Visitor{Viewer: cmp.Or(had.Viewer, ticket.NewViewer()), Had: had.Tiers}
	}
	verdict := x.cfg.Demand.Admit(x.r.Context(), x.title, visitor)
	switch verdict.Refusal {
	case wire.Admitted:
	case wire.NoRoom:
		return 0, errNoRoom
	case wire.NoSource:
		return 0, errNoSource
	case wire.NoVerdict:
		return 0, errNoMajority
	default:
		return 0, errNoSlots
	}
	tiers, admitted := verdict.Rungs, x.metrics.admitted[verdict.Rungs-1]
	if verdict.Lite {
		tiers, admitted = media.LastResort, x.metrics.admittedLite
	}
	admitted.Inc()
	if key != nil {
		t := ticket.Ticket{Viewer: visitor.Viewer, Tiers: verdict.Rungs, Issued: x.arrived}
		x.ticket = signedTicket{t, key.Sign(t, x.title.ID)}
		x.w.Header().Set(ticket.Header, x.ticket.text)
		if fromBrowser(x.r) {
			x.etagPrefix = x.ticket.text + "."
		}
	}
	return tiers, nil
}

// serveMediaPlaylist serves the list of a track's segments: the one that all share, or a viewer's own.
func (x *exchange) serveMediaPlaylist() {
	if !x.file.Ticketed {
		timeline := x.timeline()
		x.sendPlaylist(playlistType, timeline, timeline.Playlist)
		return
	}
	folder := x.applyCap()
	if x.ticket.text != "" {
		x.cfg.Demand.Opens(demand.Request{Title: x.title, Key: x.file.Key, Viewer: x.ticket.Viewer})
	}
	x.sendViewersPlaylist(playlistType, x.timeline().ViewersPlaylist(folder, offer.Query(x.ticket.text)))
}

func (x *exchange) timeline() hls.Timeline {
	rendition := x.file.Key.Rendition
	return hls.TimelineOf(&x.title.Plan, rendition).EncryptedWith(x.keys.KeyOf(rendition))
}

// returningTicket is the one that a viewer had before it opened the title again. An app gives it in the
// query. A browser that reloads gives it unasked, since it is the start of the last reply's ETag.
func (x *exchange) returningTicket() signedTicket {
	if x.ticket.text != "" {
		return x.ticket
	}
	_, etag, _ := strings.Cut(x.r.Header.Get("If-None-Match"), `"`)
	text, _, _ := strings.Cut(etag, ".")
	return x.checkTicket(text)
}

// beginAtPosition starts on the first segments of a viewer who was just admitted, if its app has said where it begins.
// That saves the round trips for a playlist and an init segment. Most players begin with the rung that is listed first.
func (x *exchange) beginAtPosition(o offer.Offer) {
	plan := &x.title.Plan
	seconds, err := strconv.ParseFloat(x.r.URL.Query().Get(positionParameter), 64)
	inTitle := err == nil && seconds >= 0 && seconds < plan.Length().Seconds()
	if !inTitle || x.r.Method != http.MethodGet {
		return
	}
	index := uint32(seconds / plan.Time(plan.SegmentFrames).Seconds())
	begin := func(t offer.Track) {
		x.cfg.Demand.Begin(demand.Request{Title: x.title, Key: x.title.Key(t.Rendition, index), Viewer: x.ticket.Viewer})
	}
	begin(o.Video[hls.FirstListed(o)])
	for _, t := range o.Sound {
		if t.Default {
			begin(t)
		}
	}
}
