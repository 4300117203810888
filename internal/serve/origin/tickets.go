package origin

import (
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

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
		visitor.Viewer = ticket.NewViewer()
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
	x.metrics.admitted[verdict.Rungs-1].Inc()
	if key != nil {
		t := ticket.Ticket{Viewer: visitor.Viewer, Tiers: verdict.Rungs, Issued: x.arrived}
		x.ticket = signedTicket{t, key.Sign(t, x.title.ID)}
		x.w.Header().Set(ticket.Header, x.ticket.text)
	}
	return verdict.Rungs, nil
}

// serveMediaPlaylist serves the list of a track's segments: the one that all share, or a viewer's own.
func (x *exchange) serveMediaPlaylist() {
	rendition := x.file.Key.Rendition
	timeline := hls.TimelineOf(&x.title.Plan, rendition).EncryptedWith(x.keys.KeyOf(rendition))
	if !x.file.Ticketed {
		x.sendPlaylist(playlistType, timeline, timeline.Playlist)
		return
	}
	text := timeline.ViewersPlaylist(hls.SegmentFolder(rendition), offer.Query(x.ticket.text))
	x.sendViewersPlaylist(playlistType, text)
}
