package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// The protocols on the port, as ALPN names. The number is the wire format's version.
const (
	protoMessages = "wick-messages/1"
	protoTunnel   = "wick-tunnel/1"
	protoHTTP     = "wick-http/1"
)

// certificateTime is the one instant at which certificates are issued and checked. Trust
// comes from the secret, so a node whose clock is years off must still be let in.
func certificateTime() time.Time { return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC) }

// authority issues the certificates of those who have one secret.
type authority struct {
	key  ed25519.PrivateKey
	root *x509.Certificate
}

func newAuthority(secret Secret) (authority, error) {
	key := ed25519.NewKeyFromSeed(secret.Derive("peer certificate authority"))
	template := certificateTemplate("wick cluster")
	template.IsCA, template.BasicConstraintsValid, template.KeyUsage = true, true, x509.KeyUsageCertSign
	root, err := issue(template, template, key, key)
	return authority{key, root}, err
}

// newTLSConfig has the secret's authority sign a fresh key for this node. The result suits both
// ends of a connection.
//
// Given a next secret, the node talks to those who have either. The next authority signs its key,
// and the present one vouches for the next. The other way round, whoever has the present secret
// could still get in after it is dropped.
func newTLSConfig(secret, next Secret, self member.ID) (*tls.Config, error) {
	ca, err := newAuthority(secret)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(ca.root)
	var chain [][]byte
	if next != (Secret{}) {
		present := ca
		if ca, err = newAuthority(next); err != nil {
			return nil, err
		}
		vouched, err := issue(ca.root, present.root, ca.key, present.key)
		if err != nil {
			return nil, err
		}
		roots.AddCert(ca.root)
		chain = append(chain, vouched.Raw)
	}

	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("draw node key: %w", err)
	}
	leaf := certificateTemplate(self.String())
	leaf.DNSNames = []string{self.String()}
	leaf.KeyUsage = x509.KeyUsageDigitalSignature
	leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if leaf, err = issue(leaf, ca.root, key, ca.key); err != nil {
		return nil, err
	}

	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: append([][]byte{leaf.Raw}, chain...), PrivateKey: key, Leaf: leaf}},
		RootCAs:                     roots,
		ClientCAs:                   roots,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		NextProtos:                  []string{protoMessages, protoHTTP, protoTunnel},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true, // a write for each 16 kB, from the first
		Time:                        certificateTime,
	}, nil
}

func certificateTemplate(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name},
		NotBefore:    certificateTime().Add(-time.Hour),
		NotAfter:     certificateTime().Add(time.Hour),
	}
}

func issue(template, parent *x509.Certificate, subject, signer ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, template, parent, subject.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("issue certificate: %w", err)
	}
	return x509.ParseCertificate(der)
}

// remoteID names the node at the other end of a finished handshake.
func remoteID(conn *tls.Conn) (member.ID, error) {
	return member.ParseID(conn.ConnectionState().PeerCertificates[0].Subject.CommonName)
}
