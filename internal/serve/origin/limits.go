package origin

import (
	"cmp"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// Limits bound what one viewer can cost a node. Past a limit a request waits; it is not refused.
// A zero field takes its default.
type Limits struct {
	// ColdPerTitle is how many unsaved segments of one title an address can have on order at once.
	ColdPerTitle int
	// ColdPerAddress is the same over all titles.
	ColdPerAddress int
	// ReplyBytes is how much memory the segments, playlists and stills that are being sent can take.
	ReplyBytes int64
	// TicketlessLast ranks requests without a ticket behind all viewers, so that a crawler takes nothing from them.
	// It is off, since a real client that drops its ticket would stall on a busy cluster. Turn it on once
	// all of yours carry theirs. See journal/tickets.md.
	TicketlessLast bool
	// TrustedProxies, if set, gives those that are believed when they name a viewer in X-Forwarded-For.
	TrustedProxies func() []netip.Prefix
}

// The defaults suit an address that may be a CDN's, with thousands of viewers behind it. A lower limit
// for one title would make its viewers wait behind a download, which the queue ranks last by itself.
const (
	DefaultColdPerTitle   = DefaultColdPerAddress
	DefaultColdPerAddress = 1024
	DefaultReplyBytes     = 512 << 20
)

func (l Limits) orDefaults() Limits {
	l.ColdPerTitle = cmp.Or(l.ColdPerTitle, DefaultColdPerTitle)
	l.ColdPerAddress = cmp.Or(l.ColdPerAddress, DefaultColdPerAddress)
	l.ReplyBytes = cmp.Or(l.ReplyBytes, DefaultReplyBytes)
	return l
}

// outboxBytes is the part of ReplyBytes that segments can fill, and remadeBytes that for playlists and stills. As much
// again is garbage that is yet to be collected, and the rest is for the sockets that they pass through.
func (l Limits) outboxBytes() int64 { return l.ReplyBytes / 4 }
func (l Limits) remadeBytes() int64 { return l.ReplyBytes / 16 }

// viewer is the address that a request is charged to: the nearest one that is not a trusted proxy.
// A subscriber has a whole IPv6 /64, so that counts as one address.
func (l Limits) viewer(r *http.Request) netip.Addr {
	addr := sender(r)
	for hops := strings.Join(r.Header["X-Forwarded-For"], ","); l.trusts(addr); {
		comma := strings.LastIndexByte(hops, ',')
		previous, err := parseHop(strings.TrimSpace(hops[comma+1:]))
		if err != nil {
			break
		}
		addr, hops = previous.Unmap(), hops[:max(comma, 0)]
	}
	if addr.Is6() {
		return netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr
}

// sender is the address at the other end of a request's connection.
func sender(r *http.Request) netip.Addr {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr)
	return remote.Addr().Unmap()
}

// parseHop reads one entry of X-Forwarded-For. Some proxies add the viewer's port.
func parseHop(hop string) (netip.Addr, error) {
	if withPort, err := netip.ParseAddrPort(hop); err == nil {
		return withPort.Addr(), nil
	}
	return netip.ParseAddr(strings.Trim(hop, "[]"))
}

func (l Limits) trusts(addr netip.Addr) bool {
	return l.TrustedProxies != nil && slices.ContainsFunc(l.TrustedProxies(), func(p netip.Prefix) bool { return p.Contains(addr) })
}
