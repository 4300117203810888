package story

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"slices"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

const (
	// maxNames bounds the tickets and sessions that count as one viewer's.
	maxNames    = 16
	maxTroubled = 100
)

// Story tells of the viewer that has a ticket, a URL with a ticket, an id, a subject, a CMCD session id or an address.
func (l *Logs) Story(ctx context.Context, viewer string) api.Story {
	terms, isAddress := termsFor(viewer)
	requests, gaps := l.search(ctx, terms)

	// A viewer has no ticket until it is admitted, and a player may send its session id with only some requests.
	// So each name leads to the other. An address may be shared, and leads nowhere.
	linked := withOtherNames(terms, requests)
	if !isAddress && len(linked) > len(terms) {
		requests, gaps = l.search(ctx, linked)
	}
	return api.Story{Requests: requests, Findings: Explain(requests), Gaps: gaps}
}

// NameOf gives the id inside a ticket or a URL that has one, and any other text as it is.
func NameOf(viewer string) string {
	text := viewer
	if link, err := url.Parse(viewer); err == nil {
		text = cmp.Or(link.Query().Get(offer.TicketParameter), viewer)
	}
	return cmp.Or(ticket.NameIn(text), viewer)
}

func termsFor(viewer string) (terms []accesslog.Term, isAddress bool) {
	address, err := netip.ParseAddr(viewer)
	if err != nil {
		return []accesslog.Term{accesslog.OfViewer(NameOf(viewer)), accesslog.OfSubject(viewer), accesslog.OfSession(viewer)}, false
	}
	address = address.Unmap()
	if address.Is6() {
		address = netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return []accesslog.Term{accesslog.OfAddress(address.String()), accesslog.OfSubject(viewer)}, true
}

func withOtherNames(terms []accesslog.Term, requests []accesslog.Entry) []accesslog.Term {
	terms = slices.Clone(terms)
	add := func(term accesslog.Term) {
		if len(terms) < maxNames && !slices.Contains(terms, term) {
			terms = append(terms, term)
		}
	}
	for _, r := range slices.Backward(requests) {
		if r.Viewer != "" && r.Session != "" {
			add(accesslog.OfViewer(r.Viewer))
			add(accesslog.OfSession(r.Session))
		}
	}
	return terms
}

// Troubled lists the viewers who have most lately been late, stalled or refused.
func (l *Logs) Troubled(ctx context.Context) api.TroubledViewers {
	requests, gaps := l.search(ctx, []accesslog.Term{accesslog.Late, accesslog.Starved, accesslog.Refused})
	viewers := []api.TroubledViewer{}
	rows := map[string]int{}
	for _, r := range slices.Backward(requests) {
		isStray := r.Status == http.StatusNotFound && r.Path == ""
		name := nameIn(r)
		if _, listed := rows[name]; !listed && !isStray && len(viewers) < maxTroubled {
			file, _ := hls.ParsePath(r.Path)
			rows[name] = len(viewers)
			viewers = append(viewers, api.TroubledViewer{Viewer: name, Subject: r.Subject, Title: string(file.Key.Title.Base()), Last: r.Time})
		}
		if row, listed := rows[name]; listed {
			tally(&viewers[row], r)
		}
	}
	return api.TroubledViewers{Viewers: viewers, Gaps: gaps}
}

// nameIn is the most exact name that a request has for its viewer.
func nameIn(r accesslog.Entry) string { return cmp.Or(r.Viewer, r.Session, r.Subject, r.Address) }

func tally(viewer *api.TroubledViewer, r accesslog.Entry) {
	if r.Starved {
		viewer.Stalls++
	}
	if r.Reason != "" {
		viewer.Refusals++
	} else if r.Late {
		viewer.Late++
	}
}
