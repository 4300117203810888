package peer

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Every connection proves who is at its ends by a chain of certificates. A certificate's name is an id,
// and the id says the role.
//
//	authority ─┬─ operator
//	           └─ member n7 ─┬─ one process of n7
//	                         └─ a worker
//
// The authority's key derives from the cluster's secret, which only the operator needs. A member's key
// signs for that member and for workers, and for nobody else.

const authorityName = "wick cluster"

// certificateTime is the instant at which chains are checked, so that a member whose clock is years off
// is still let in. Only a worker's certificate is also held to the real time.
func certificateTime() time.Time { return time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC) }

// Authority is the public key by which the nodes of a cluster know each other.
type Authority [ed25519.PublicKeySize]byte

func (a Authority) String() string { return hex.EncodeToString(a[:]) }

// ParseAuthority reads what String wrote.
func ParseAuthority(text string) (Authority, error) {
	key, err := hex.DecodeString(text)
	if err != nil || len(key) != len(Authority{}) {
		return Authority{}, errors.New("an authority is 64 hex digits")
	}
	return Authority(key), nil
}

// MarshalText is String.
func (a Authority) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText is ParseAuthority.
func (a *Authority) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAuthority(string(text))
	return err
}

// root wraps the key for a pool of roots. Nobody checks a root's own signature, so any key may make it.
func (a Authority) root() *x509.Certificate {
	return sign(signerTemplate(authorityName), a[:], authorityName, NewKey())
}

// Credential is what a node, a worker or the operator proves its id with.
type Credential struct {
	Authority Authority
	Key       ed25519.PrivateKey
	Chain     [][]byte // DER certificates, the holder's own first
	// Outgoing is set while the cluster moves to the Authority: see rotation.go.
	Outgoing []CrossCertificate
}

// NewKey draws a private key.
func NewKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil) // the system's randomness never fails
	return key
}

func publicOf(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

func (s Secret) authorityKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.Derive("peer certificate authority"))
}

// Authority is the public key of the secret's authority.
func (s Secret) Authority() Authority { return Authority(publicOf(s.authorityKey())) }

// Issue draws a key for a member or the operator, and has the secret's authority sign it.
func (s Secret) Issue(id member.ID) Credential { return s.IssueForJoin(id, "") }

// joinScheme begins the URI by which a member's certificate names its join. A subject could not, since every
// certificate that the member signs must repeat that.
const joinScheme = "wick-join"

// IssueForJoin is Issue for a member whose join has a name, which tells it from others that have had its id.
func (s Secret) IssueForJoin(id member.ID, join string) Credential {
	key, terms := NewKey(), signerTemplate(id.String())
	if join != "" {
		terms.URIs = []*url.URL{{Scheme: joinScheme, Opaque: join}}
	}
	certificate := sign(terms, publicOf(key), authorityName, s.authorityKey())
	return Credential{Authority: s.Authority(), Key: key, Chain: [][]byte{certificate.Raw}}
}

// statementPrefix keeps a signed statement from passing for a certificate.
const statementPrefix = "wick statement\n"

// Sign lets a node that knows only the Authority check that a statement comes from the secret's holder.
func (s Secret) Sign(statement string) []byte {
	return ed25519.Sign(s.authorityKey(), []byte(statementPrefix+statement))
}

// Signed reports whether the authority's secret has signed a statement.
func (a Authority) Signed(statement string, signature []byte) bool {
	return ed25519.Verify(a[:], []byte(statementPrefix+statement), signature)
}

// ID checks that the credential's parts belong together, and returns whose it is.
func (c Credential) ID() (member.ID, error) {
	chain, err := x509.ParseCertificates(slices.Concat(c.Chain...))
	if err != nil {
		return member.None, err
	}
	if len(chain) == 0 || len(c.Key) != ed25519.PrivateKeySize || !publicOf(c.Key).Equal(chain[0].PublicKey) {
		return member.None, errors.New("the key has no certificate")
	}
	verified, err := chain[0].Verify(x509.VerifyOptions{
		Roots: poolOf(c.Authority.root()), Intermediates: poolOf(chain[1:]...), CurrentTime: certificateTime(),
	})
	if err != nil {
		return member.None, err
	}
	holder, err := identify(verified[0])
	return holder.id, err
}

// forProcess is what one process shows in handshakes. A member draws a further key, by which it can
// tell itself from another process that has the same credential.
func (c Credential) forProcess(self member.ID) tls.Certificate {
	if self.Role() != member.RoleMember {
		return tls.Certificate{Certificate: c.Chain, PrivateKey: c.Key}
	}
	key := NewKey()
	own := sign(template(self.String()), publicOf(key), self.String(), c.Key)
	return tls.Certificate{Certificate: append([][]byte{own.Raw}, c.Chain...), PrivateKey: key, Leaf: own}
}

// Worker is what a worker's certificate says.
type Worker struct {
	ID      member.ID
	Grant   string    // names the token that the certificate was given for: see JudgeGrants
	Expires time.Time // from then on, it opens no new connection
}

// CertifyWorker signs a worker's public key as this member, and returns the worker's Chain.
func (n *Network) CertifyWorker(w Worker, key ed25519.PublicKey) ([][]byte, error) {
	if w.ID.Role() != member.RoleWorker || len(key) != ed25519.PublicKeySize {
		return nil, errors.New("a worker's certificate needs a worker's id and an Ed25519 key")
	}
	own := n.trust.Load().inForce()
	terms := template(w.ID.String())
	terms.Subject.SerialNumber = hex.EncodeToString([]byte(w.Grant))
	terms.NotAfter = w.Expires
	return own.crossSigned(append([][]byte{sign(terms, key, n.self.String(), own.Key).Raw}, own.Chain...)), nil
}

// identity is what a chain says about its holder. The zero value is an anonymous caller's.
type identity struct {
	id member.ID
	// authority has signed for the holder. The root by which it was accepted is another if that has cross-signed it.
	authority, root Authority
	join            string // of the member, or of a worker's signer

	// These are a worker's only.
	signer  member.ID
	grant   string
	expires time.Time
}

// identify reads a chain whose signatures are good, and checks that each signer had the right to sign.
func identify(chain []*x509.Certificate) (identity, error) {
	holder := identity{root: authorityOf(chain[len(chain)-1])}
	for _, certificate := range slices.Backward(chain) {
		name := certificate.Subject.CommonName
		if name == certificate.Issuer.CommonName {
			if holder.id == member.None {
				holder.authority = authorityOf(certificate)
			}
			continue
		}
		id, err := member.ParseAnyID(name)
		if err != nil {
			return identity{}, err
		}
		byAuthority := holder.id == member.None
		byMemberForWorker := holder.id.Role() == member.RoleMember && id.Role() == member.RoleWorker
		if !byAuthority && !byMemberForWorker {
			return identity{}, fmt.Errorf("%s may not sign for %s", holder.id, id)
		}
		if byAuthority {
			holder.join = joinOf(certificate)
		}
		holder.signer, holder.id = holder.id, id
	}
	grant, err := hex.DecodeString(chain[0].Subject.SerialNumber)
	holder.grant, holder.expires = string(grant), chain[0].NotAfter
	return holder, err
}

func joinOf(certificate *x509.Certificate) string {
	if len(certificate.URIs) == 1 && certificate.URIs[0].Scheme == joinScheme {
		return certificate.URIs[0].Opaque
	}
	return ""
}

// Join is the name in this member's certificate, or "".
func (n *Network) Join() string {
	certificate, _ := x509.ParseCertificate(n.trust.Load().credential.Chain[0]) // Listen has checked it
	return joinOf(certificate)
}

// authorityOf is zero for a key of another kind.
func authorityOf(certificate *x509.Certificate) (a Authority) {
	key, _ := certificate.PublicKey.(ed25519.PublicKey)
	copy(a[:], key)
	return a
}

// remoteOf is who is at the other end of a handshake.
func remoteOf(state tls.ConnectionState) (identity, error) {
	if len(state.VerifiedChains) == 0 {
		return identity{}, nil
	}
	return identify(state.VerifiedChains[0])
}

func template(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name},
		DNSNames:     []string{name},
		NotBefore:    certificateTime().Add(-time.Hour),
		NotAfter:     certificateTime().Add(time.Hour),
		KeyUsage:     x509.KeyUsageDigitalSignature,
	}
}

func signerTemplate(name string) *x509.Certificate {
	terms := template(name)
	terms.DNSNames = nil
	terms.IsCA, terms.BasicConstraintsValid = true, true
	terms.KeyUsage |= x509.KeyUsageCertSign
	return terms
}

func sign(terms *x509.Certificate, subject ed25519.PublicKey, signer string, key ed25519.PrivateKey) *x509.Certificate {
	der, err := x509.CreateCertificate(rand.Reader, terms, signerTemplate(signer), subject, key)
	if err != nil {
		panic(err) // only terms that this file does not make can fail
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		panic(err)
	}
	return certificate
}

func poolOf(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
