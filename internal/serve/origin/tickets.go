package origin

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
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

// ranksLast reports whether a request waits behind all viewers for lack of a ticket.
func (x *exchange) ranksLast() bool {
	return x.cfg.Limits.TicketlessLast && x.ticket.Viewer == 0 && x.cfg.Ledger.TicketKey() != nil
}

// admit asks whether a new viewer may begin, and gives the tiers of its ladder. The viewer
// also gets a ticket, unless the cluster has no key for those yet.
func (x *exchange) admit(prepared bool) (tiers int, err error) {
	visitor := demand.Visitor{Unsteered: x.file.Kind == hls.Manifest, Prepared: prepared}
	visitor.LeastRungs, visitor.LowPriority = x.leastTiers(), x.terms.LowPriority
	key := ticket.Key(x.cfg.Ledger.TicketKey())
	if key != nil {
		had := x.returningTicket()
		visitor.Viewer, visitor.Had = cmp.Or(had.Viewer, ticket.NewViewer()), had.Tiers
	}
	if visitor.Had < visitor.LeastRungs { // it was admitted under another URL
		visitor.Had = 0
	}
	ctx := x.r.Context()
	if visitor.Had == 0 { // one who returns may be watching, and is promised no answer in time
		// The line has a limit of its own, but knows nothing of the time that the request has spent waiting for a read lease.
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, x.arrived.Add(demand.RefuseAfter))
		defer cancel()
	}
	cameLate := time.Since(x.arrived) > wire.SlightHoldUp // it has waited for a read lease, or on another node
	verdict := x.cfg.Demand.Admit(ctx, x.title, visitor)
	switch verdict.Refusal {
	case wire.Admitted:
	case wire.NoRoom:
		return 0, errNoRoom
	case wire.LogIsFull:
		return 0, errLogIsFull
	case wire.NoSource:
		return 0, errNoSource
	case wire.NoVerdict:
		return 0, errNoMajority
	default:
		return 0, errNoSlots
	}
	if verdict.Rungs < visitor.LeastRungs { // a coordinator of version 9 knows no floor
		return 0, errNoSlots
	}
	tiers, admitted := verdict.Rungs, x.metrics.admitted[verdict.Rungs-1]
	if verdict.Lite {
		tiers, admitted = media.LastResort, x.metrics.admittedLite
	}
	admitted.Inc()
	if key != nil {
		t := ticket.Ticket{Viewer: visitor.Viewer, Tiers: verdict.Rungs, Issued: x.arrived}
		if cameLate || verdict.Delayed {
			t.Delayed = time.Since(x.arrived)
		}
		x.ticket = signedTicket{t, key.Sign(t, x.title.ID)}
		x.w.Header().Set(ticket.Header, x.ticket.text)
		if fromBrowser(x.r) {
			x.etagPrefix = x.ticket.text + "."
		}
	}
	return tiers, nil
}

// serveMediaPlaylist serves the list of a track's segments: the one that all share, or a viewer's own.
func (x *exchange) serveMediaPlaylist() error {
	var folder string
	if x.file.Ticketed {
		folder = x.applyCap()
	}
	key, err := x.contentKey()
	if err != nil {
		return err
	}
	timeline := hls.TimelineOf(&x.title.Plan, x.file.Key.Rendition).EncryptedWith(key)
	if !x.file.Ticketed {
		x.sendPlaylist(playlistType, timeline, func(to []byte) []byte { return timeline.AppendPlaylist(to, "", "") })
		return nil
	}
	if x.ticket.text != "" {
		x.cfg.Demand.Opens(demand.Request{Title: x.title, Key: x.file.Key, Viewer: x.ticket.Viewer})
		x.guessChosenRung()
	}
	write := func(to []byte) []byte { return timeline.AppendPlaylist(to, folder, offer.Query(x.ticket.text)) }
	x.sendViewersPlaylist(playlistType, write, hls.Gzip)
	return nil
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
