package api

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/tcp"
)

// ErrInClear means that a call was not made, because its token would have crossed a network unencrypted.
var ErrInClear = errors.New("the token would cross the network in clear")

const idlePerNode = 8

// Direct makes calls that go to no proxy.
var Direct = direct(nil)

var (
	loopbackOnly = direct(refuseRemote)
	// encrypted may use a proxy, which sees only a tunnel.
	encrypted = http.DefaultTransport
)

// refuseRemote sees the address that a name resolved to, before any packet is sent.
func refuseRemote(_, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	local := to.Addr().IsLoopback() || to.Addr().IsUnspecified()
	if err != nil || !local {
		return ErrInClear
	}
	return nil
}

func direct(check func(network, address string, _ syscall.RawConn) error) *http.Transport {
	dialer := &net.Dialer{Timeout: 30 * time.Second, Control: check}
	return &http.Transport{DialContext: tcp.Dialer(dialer), MaxIdleConnsPerHost: idlePerNode, IdleConnTimeout: 90 * time.Second}
}

// Transport keeps a token off the network unless TLS covers it, and away from proxies. It judges
// every request, so that neither a redirect nor a member's URL gets round it.
type Transport struct {
	// HTTPS says that the nodes speak it, though the cluster lists them by http URLs.
	HTTPS bool
	// InClear lets a token go to other machines over plain HTTP.
	InClear bool
}

// RoundTrip implements http.RoundTripper.
func (t Transport) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.URL.Scheme == "https":
		return encrypted.RoundTrip(r)
	case r.Header.Get("Authorization") == "" || t.InClear:
		return Direct.RoundTrip(r)
	case t.HTTPS && !namesLoopback(r.URL.Hostname()):
		r = r.Clone(r.Context())
		r.URL.Scheme = "https"
		return encrypted.RoundTrip(r)
	}
	return loopbackOnly.RoundTrip(r)
}

// CloseIdleConnections closes those of plain HTTP, which all clients share.
func (Transport) CloseIdleConnections() {
	Direct.CloseIdleConnections()
	loopbackOnly.CloseIdleConnections()
}

func namesLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	if err != nil {
		return strings.EqualFold(host, "localhost")
	}
	return addr.IsLoopback()
}
