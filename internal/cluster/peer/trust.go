package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A good chain says who is calling. Whether that caller is still welcome changes while connections are
// open, so it is judged at each handshake, and again for every open connection after a change.

// Trust is what the cluster has decided about certificates.
type Trust struct {
	// Authorities are trusted beside the credential's. Only a worker has any, since it has no cluster file.
	Authorities []Authority
	// Ended authorities count for nothing, whatever the credential says.
	Ended []Authority
	// Removed nodes have an anonymous caller's rights, once they have left the address book too.
	Removed member.Set
	// ReplacedJoins names the removed machines whose ids others have now. They get no connection.
	ReplacedJoins []string
}

func (t Trust) equals(other Trust) bool {
	return slices.Equal(t.Authorities, other.Authorities) && slices.Equal(t.Ended, other.Ended) &&
		slices.Equal(t.Removed, other.Removed) && slices.Equal(t.ReplacedJoins, other.ReplacedJoins)
}

// trustState is replaced whole, and never modified.
type trustState struct {
	Trust
	credential Credential
	shown      tls.Certificate
	grantHolds func(grant string) bool // nil if all do
	tls        *tls.Config
}

// resumedPeers is how many peers a node can dial again without either end checking a signature.
const resumedPeers = 256

// newTLSConfig suits both ends of a connection.
func newTLSConfig(authorities []Authority, shown ...tls.Certificate) *tls.Config {
	roots := poolOf()
	for _, authority := range authorities {
		roots.AddCert(authority.root())
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                shown,
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.VerifyClientCertIfGiven,
		NextProtos:                  []string{protoMessages, protoHTTP, protoTunnel},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		DynamicRecordSizingDisabled: true, // a write for each 16 kB, from the first
		Time:                        certificateTime,
	}
}

func (n *Network) tlsConfig() *tls.Config { return n.trust.Load().tls }

func (n *Network) changeTrust(change func(*trustState)) {
	n.changingTrust.Lock()
	defer n.changingTrust.Unlock()
	next := *n.trust.Load()
	change(&next)
	shown := next.shown
	shown.Certificate = next.inForce().crossSigned(shown.Certificate)
	next.tls = newTLSConfig(next.authorities(), shown)
	next.tls.VerifyConnection = n.judgeHandshake // which judges resumed sessions too
	next.tls.ClientSessionCache = tls.NewLRUClientSessionCache(resumedPeers)
	n.trust.Store(&next)
}

func (t *trustState) inForce() Credential { return t.credential.withoutEnded(t.Ended) }

func (t *trustState) authorities() []Authority {
	all := slices.Concat([]Authority{t.credential.Authority}, t.credential.OutgoingAuthorities(), t.Authorities)
	return slices.DeleteFunc(all, func(a Authority) bool { return slices.Contains(t.Ended, a) })
}

// accepts goes by the root too, since a node on an old file knows no other.
func (t *trustState) accepts(remote identity) bool {
	trusted := t.authorities()
	return slices.Contains(trusted, remote.authority) || slices.Contains(trusted, remote.root)
}

// SetTrust replaces what the cluster has decided, and closes the connections that this ends.
func (n *Network) SetTrust(trust Trust) {
	if !n.trust.Load().equals(trust) {
		n.changeTrust(func(t *trustState) { t.Trust = trust })
	}
	n.Recheck()
}

// JudgeGrants sets the function that says whether the Grant of a worker's certificate still holds.
// It is asked at each handshake, and by Recheck.
func (n *Network) JudgeGrants(holds func(grant string) bool) {
	n.changeTrust(func(t *trustState) { t.grantHolds = holds })
	n.Recheck()
}

// Renew has new connections show another credential for the same id. Open ones stay.
func (n *Network) Renew(c Credential) error {
	id, err := c.ID()
	if err != nil {
		return err
	}
	if id != n.self {
		return fmt.Errorf("the credential is for %s, not %s", id, n.self)
	}
	n.changeTrust(func(t *trustState) { t.credential, t.shown = c, c.forProcess(id) })
	return nil
}

// Authority is the one that has signed this node's credential.
func (n *Network) Authority() Authority { return n.trust.Load().credential.Authority }

func (n *Network) wasRemoved(id member.ID) bool {
	if !n.trust.Load().Removed.Has(id) {
		return false
	}
	_, listed := n.Member(id)
	return !listed
}

// roleOf is the role whose rights an id has now.
func (n *Network) roleOf(id member.ID) member.Role {
	if n.wasRemoved(id) {
		return member.RoleAnonymous
	}
	return id.Role()
}

// judge says why a certificate is good no longer, or nil if it is.
func (n *Network) judge(remote identity) error {
	trust := n.trust.Load()
	switch {
	case remote.id == member.None:
		return nil
	case !trust.accepts(remote):
		return errors.New("its authority has been replaced")
	case slices.Contains(trust.ReplacedJoins, remote.join):
		return errors.New("its machine was removed, and another has the id")
	case remote.id.Role() != member.RoleWorker:
		return nil
	case n.wasRemoved(remote.signer):
		return fmt.Errorf("%s, which signed the worker's certificate, was removed", remote.signer)
	case trust.grantHolds != nil && !trust.grantHolds(remote.grant):
		return errors.New("the worker's token was revoked")
	}
	return nil
}

func (n *Network) judgeHandshake(state tls.ConnectionState) error {
	remote, err := remoteOf(state)
	if err != nil {
		return err
	}
	if remote.id.Role() == member.RoleWorker && time.Now().After(remote.expires) {
		return errors.New("the worker's certificate has expired")
	}
	return n.judge(remote)
}

// track keeps a connection under judgement until it closes, and returns who is at its other end.
func (n *Network) track(conn *tls.Conn) (member.ID, error) {
	remote, err := remoteOf(conn.ConnectionState())
	if err != nil {
		return member.None, err
	}
	s := conn.NetConn().(*socket)
	n.sockets.Store(s, remote)
	context.AfterFunc(s.open, func() { n.sockets.Delete(s) })
	return remote.id, n.judge(remote) // a Recheck may have run since the handshake
}

// Recheck closes the connections of all whose certificates are good no longer.
func (n *Network) Recheck() {
	for s, remote := range n.sockets.Range {
		if n.judge(remote.(identity)) != nil {
			s.(*socket).Close()
		}
	}
}
