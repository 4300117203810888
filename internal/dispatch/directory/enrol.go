package directory

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/codec"
)

const (
	enrolPath = "/v5/workers/enrol"
	// certificateLife leaves room for members whose clocks disagree. A revocation does not wait for it.
	certificateLife = 12 * time.Hour
	enrolWithin     = 8 * time.Second
	maxEnrolment    = 4 << 20
)

// SuccessionsPath is where a member lists the rotations of the secret, on its public port.
const SuccessionsPath = "/.well-known/wick-authorities"

// ErrRefused means that a member which is current does not know a worker's token.
var ErrRefused = errors.New("the cluster refuses the token: it was revoked, or is not a worker's")

// ErrUntrusted means that a member runs under an authority that the worker does not know.
var ErrUntrusted = errors.New("the token is another cluster's, or older than this one's secret")

type application struct {
	Token string            `cbor:"1,keyasint"`
	Key   ed25519.PublicKey `cbor:"2,keyasint"`
}

type enrolment struct {
	Chain     [][]byte  `cbor:"1,keyasint"`
	Directory Directory `cbor:"2,keyasint"`
}

func (p *Publisher) serveEnrol(w http.ResponseWriter, r *http.Request) {
	var a application
	if err := codec.NewDecoder(r.Body).Decode(&a); err != nil || len(a.Key) != ed25519.PublicKeySize {
		http.Error(w, "a worker needs a token and a key", http.StatusBadRequest)
		return
	}
	e, err := p.enrol(r.Context(), a)
	switch {
	case errors.Is(err, ErrRefused):
		http.Error(w, err.Error(), http.StatusUnauthorized)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		_ = cbor.NewEncoder(w).Encode(e) // the worker notices a short reply
	}
}

func (p *Publisher) enrol(ctx context.Context, a application) (enrolment, error) {
	grant, err := p.grant(ctx, a.Token)
	if err != nil {
		return enrolment{}, err
	}
	d := p.current()
	if d.Coordinator == member.None {
		return enrolment{}, errors.New("no coordinator is in reach")
	}
	terms := peer.Worker{ID: member.WorkerIDOf(a.Key), Grant: grant, Expires: time.Now().Add(certificateLife)}
	chain, err := p.net.CertifyWorker(terms, a.Key)
	return enrolment{chain, *d}, err
}

// Applicant is a worker that asks for certificates. Its id follows from its key.
type Applicant struct {
	Token       string
	Authorities []peer.Authority // at first only the one that the token names
	Key         ed25519.PrivateKey
	// Dial is peer.DialAnonymously, unless a test has no sockets.
	Dial func(context.Context, member.Member, ...peer.Authority) (net.Conn, error)
}

// Enrol trades the token for a certificate. The token is sent only once the member has shown a certificate from one
// of the authorities.
func (a Applicant) Enrol(ctx context.Context, at member.Member) (peer.Credential, *Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, enrolWithin)
	defer cancel()
	body, _ := cbor.Marshal(application{a.Token, a.Key.Public().(ed25519.PublicKey)}) // it is plain data
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+at.ID.String()+enrolPath, bytes.NewReader(body))
	if err != nil {
		return peer.Credential{}, nil, err
	}
	transport := http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return a.Dial(ctx, at, a.Authorities...) },
	}
	reply, err := transport.RoundTrip(request)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		err = fmt.Errorf("%w: %w", ErrUntrusted, err)
	}
	if err != nil {
		return peer.Credential{}, nil, fmt.Errorf("reach %s at %s: %w", at.ID, at.PeerAddr, err)
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusUnauthorized {
		return peer.Credential{}, nil, ErrRefused
	}
	if reply.StatusCode != http.StatusOK {
		return peer.Credential{}, nil, peer.ResponseError(at.ID, reply)
	}
	var e enrolment
	if err := codec.NewDecoder(io.LimitReader(reply.Body, maxEnrolment)).Decode(&e); err != nil {
		return peer.Credential{}, nil, fmt.Errorf("read %s's reply: %w", at.ID, err)
	}
	authority := cmp.Or(e.Directory.Authority, a.Authorities[0])
	return peer.Credential{Authority: authority, Key: a.Key, Chain: e.Chain}, &e.Directory, nil
}
