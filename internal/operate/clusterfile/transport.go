package clusterfile

import (
	"context"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// PeerHeader comes with a 401, and gives the node's id and peer address. It need not be believed,
// since only that node can complete a handshake under that id.
const PeerHeader = "Wick-Peer"

// Client calls a node of this cluster. Its token never travels in clear: a call to an http URL
// goes to that node's peer port instead, under the cluster's mutual TLS.
func (f *File) Client(server, token string) *api.Client {
	client := api.New(server, token)
	client.HTTP = &http.Client{Transport: &transport{file: f}}
	return client
}

// holderHeader shows over https what the peer port's TLS shows: that the caller has the cluster file.
const holderHeader = "Wick-Holder"

func holderProof(secret peer.Secret) string {
	return hex.EncodeToString(secret.Derive("holder of the cluster file"))
}

// HeldBy reports whether a request over https came from a Client of this file.
func (f *File) HeldBy(r *http.Request) bool {
	for _, each := range f.Every()[len(f.Old):] {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get(holderHeader)), []byte(holderProof(each.Secret))) == 1 {
			return true
		}
	}
	return false
}

type transport struct {
	file *File
	ways sync.Map // a URL's host and port, to its http.RoundTripper
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Scheme == "https" {
		r = r.Clone(r.Context())
		r.Header.Set(holderHeader, holderProof(t.file.Secret))
		return http.DefaultTransport.RoundTrip(r)
	}
	if !strings.HasPrefix(r.URL.Path, "/api/") { // which alone needs the token
		r = r.Clone(r.Context())
		r.Header.Del("Authorization")
		return http.DefaultTransport.RoundTrip(r)
	}
	way, known := t.ways.Load(r.URL.Host)
	if !known {
		found, err := t.find(r.Context(), "http://"+r.URL.Host)
		if err != nil {
			return nil, err
		}
		way, _ = t.ways.LoadOrStore(r.URL.Host, found)
	}
	return way.(http.RoundTripper).RoundTrip(r)
}

// find gives the way to the API of the node at a URL.
func (t *transport) find(ctx context.Context, server string) (http.RoundTripper, error) {
	node, err := t.identify(ctx, server)
	if err != nil {
		return nil, err
	}
	return &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := peer.DialAsOperator(ctx, t.file.Secret, node)
		if err != nil {
			return nil, fmt.Errorf("reach %s on its peer port, with this cluster file's secret: %w", node.ID, err)
		}
		return conn, nil
	}}, nil
}

// identify finds the node at a URL: in the file, or by asking, as for a balancer or a node that joined later.
func (t *transport) identify(ctx context.Context, server string) (member.Member, error) {
	if i := slices.IndexFunc(t.file.Members, func(m member.Member) bool { return m.URL == server }); i >= 0 {
		return t.file.Members[i], nil
	}
	says, err := knock(ctx, server)
	if err != nil {
		return member.Member{}, err
	}
	name, address, _ := strings.Cut(says, " ")
	id, err := member.ParseID(name)
	if err != nil {
		return member.Member{}, fmt.Errorf("%s is not in the cluster file, and does not say which node it is: use a cluster file that lists it, or an https URL", server)
	}
	return member.Member{ID: id, PeerAddr: address}, nil
}

// knock calls the API with no token, and gives the reply's PeerHeader.
func knock(ctx context.Context, server string) (says string, err error) {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, server+"/api/v1/status", nil)
	if err != nil {
		return "", err
	}
	resp, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		return "", err
	}
	return resp.Header.Get(PeerHeader), resp.Body.Close()
}
