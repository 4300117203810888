package peer

import (
	"crypto/x509"
	"errors"
	"slices"
)

// While a cluster moves to a new secret, its nodes run on files of both. One on a new file trusts the old authority
// too, and shows that authority's signature of the new one, so one on an old file accepts it with no word from the ledger.
//
// The old authority vouches for the new, and never the reverse. A certificate crosses the network in every handshake,
// so the reverse would let whoever has the old secret in for ever.

// CrossCertificate is an outgoing authority's signature of its successor's key.
type CrossCertificate struct {
	Authority   Authority `json:"authority"` // the outgoing one
	Certificate []byte    `json:"certificate"`
}

// CrossSign has the secret's authority vouch for the next.
func (s Secret) CrossSign(next Authority) CrossCertificate {
	return CrossCertificate{s.Authority(), sign(signerTemplate(authorityName), next[:], authorityName, s.authorityKey()).Raw}
}

// Check fails unless the certificate is the outgoing authority's for the next.
func (c CrossCertificate) Check(next Authority) error {
	certificate, err := x509.ParseCertificate(c.Certificate)
	if err != nil {
		return err
	}
	if authorityOf(certificate) != next {
		return errors.New("it is for another authority")
	}
	return certificate.CheckSignatureFrom(c.Authority.root())
}

// withoutEnded is the credential as it counts once the cluster has ended some authorities.
func (c Credential) withoutEnded(ended []Authority) Credential {
	c.Outgoing = slices.DeleteFunc(slices.Clone(c.Outgoing), func(cross CrossCertificate) bool { return slices.Contains(ended, cross.Authority) })
	return c
}

// OutgoingAuthorities are those that the holder trusts beside its own, oldest first.
func (c Credential) OutgoingAuthorities() (outgoing []Authority) {
	for _, cross := range c.Outgoing {
		outgoing = append(outgoing, cross.Authority)
	}
	return outgoing
}

// crossSigned adds the cross-certificates to a chain.
func (c Credential) crossSigned(chain [][]byte) [][]byte {
	chain = slices.Clone(chain)
	for _, cross := range c.Outgoing {
		chain = append(chain, cross.Certificate)
	}
	return chain
}

// Outgoing lists the authorities that this node still trusts beside its own, oldest first.
func (n *Network) Outgoing() []Authority { return n.trust.Load().inForce().OutgoingAuthorities() }
