package node

import (
	"net"
	"net/netip"

	"github.com/wick-cluster/wick/internal/serve/origin"
	"github.com/wick-cluster/wick/internal/settings"
	"github.com/wick-cluster/wick/internal/source"
)

// An operator can change these at any time, so the parts ask for them each time and keep no copy.

func (n *node) followSettings() {
	address, _ := n.Listener.Addr().(*net.TCPAddr)
	n.settings = settings.Node{
		Self: n.Self, Flags: n.Flags, Ledger: n.ledger, Members: n.consensus.Members, OnLoopback: address != nil && address.IP.IsLoopback(),
	}.Follow()
	n.Limits.TrustedProxies = func() []netip.Prefix { return n.settings().TrustedProxies }
}

func (n *node) access() *origin.Access          { return &n.settings().Access }
func (n *node) archiveLocation() string         { return n.settings().Archive }
func (n *node) prewarms() bool                  { return n.settings().Prewarm }
func (n *node) sourcePrefixes() source.Prefixes { return n.settings().SourcePrefixes }
