package clusterfile

import (
	"context"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/sealbox"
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

// holderHeader shows over https what the peer port's TLS shows: that the caller has the operator's file.
// It is a signature of the request's token, and so ends with that.
const holderHeader = "Wick-Holder"

// maxHolderSignatures is one for the new secret of a rotation, and one for the old.
const maxHolderSignatures = 2

func (f *File) signAsHolder(r *http.Request) {
	for _, secret := range append([]peer.Secret{f.Secret}, f.outgoingSecrets()...) {
		r.Header.Add(holderHeader, hex.EncodeToString(secret.Sign(r.Header.Get("Authorization"))))
	}
}

// HeldBy reports whether a request over https came from a Client of the operator's file.
func (f *File) HeldBy(r *http.Request) bool {
	signatures := r.Header.Values(holderHeader)
	return slices.ContainsFunc(signatures[:min(len(signatures), maxHolderSignatures)], func(text string) bool {
		signature, err := hex.DecodeString(text)
		return err == nil && f.Identity().Authority.Signed(r.Header.Get("Authorization"), signature)
	})
}

// backupKeyHeader lends a node the keys that open a backup, for one restore.
const backupKeyHeader = "Wick-Backup-Key"

// RequestHeaders lists those that a client with a cluster file may add to any request.
func RequestHeaders() []string { return []string{holderHeader, backupKeyHeader} }

// LentBackupKeys are those that a Client sent with a restore.
func LentBackupKeys(r *http.Request) (keys []sealbox.PrivateKey) {
	for _, text := range r.Header.Values(backupKeyHeader) {
		key, err := hex.DecodeString(text)
		if err == nil && len(key) == len(sealbox.PrivateKey{}) {
			keys = append(keys, sealbox.PrivateKey(key))
		}
	}
	return keys
}

// ErrOtherSecret means that a node answers, with a certificate that the file's secret has not signed.
var ErrOtherSecret = errors.New("it runs with another secret")

type transport struct {
	file *File
	ways sync.Map // a URL's host and port, to its *http.Transport
	// forwarded is the node whose ports a tunnel has brought to this machine, if any.
	forwarded atomic.Pointer[member.Member]
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.Method == http.MethodPost && r.URL.Path == "/api/v1/ledger" {
		for _, key := range t.file.BackupKeys() {
			r.Header.Add(backupKeyHeader, hex.EncodeToString(key[:]))
		}
	}
	if r.URL.Scheme == "https" {
		t.file.signAsHolder(r)
		return api.Transport{}.RoundTrip(r)
	}
	if !strings.HasPrefix(r.URL.Path, "/api/") { // which alone needs the token
		r.Header.Del("Authorization")
		return api.Direct.RoundTrip(r)
	}
	way, known := t.ways.Load(r.URL.Host)
	if !known {
		to := &destination{file: t.file, server: "http://" + r.URL.Host, forwarded: &t.forwarded}
		way, _ = t.ways.LoadOrStore(r.URL.Host, &http.Transport{
			DialContext:         func(ctx context.Context, _, _ string) (net.Conn, error) { return to.dial(ctx) },
			MaxIdleConnsPerHost: api.Direct.MaxIdleConnsPerHost, IdleConnTimeout: api.Direct.IdleConnTimeout,
		})
	}
	return way.(*http.Transport).RoundTrip(r)
}

func (t *transport) CloseIdleConnections() {
	for _, way := range t.ways.Range {
		way.(*http.Transport).CloseIdleConnections()
	}
}

// destination is the node at a URL. The file's word on which node that is may be out of date.
type destination struct {
	file   *File
	server string
	asked  atomic.Pointer[member.Member]

	forwarded *atomic.Pointer[member.Member] // the transport's
}

func (d *destination) dial(ctx context.Context) (net.Conn, error) {
	node := d.asked.Load()
	if i := slices.IndexFunc(d.file.Members, func(m member.Member) bool { return m.URL == d.server }); i >= 0 && node == nil {
		node = &d.file.Members[i]
	}
	if node != nil {
		conn, err := d.dialByAnyWay(ctx, *node)
		if _, replaced := errors.AsType[x509.HostnameError](err); !replaced {
			return conn, err
		}
	}
	says, err := identify(ctx, d.server)
	if err != nil {
		return nil, err
	}
	if tunnel, ok := throughTunnel(d.server, says); ok {
		if conn, err := d.dialNode(ctx, tunnel); err == nil {
			d.asked.Store(&tunnel)
			d.forwarded.Store(&tunnel)
			return conn, nil
		}
	}
	d.asked.Store(&says)
	return d.dialNode(ctx, says)
}

// throughTunnel moves a node's peer address to loopback, if its HTTP port was reached there. That is how
// "ssh -L" and "kubectl port-forward" bring both ports of a node whose own address is out of reach.
// The handshake still proves which node answers.
func throughTunnel(server string, node member.Member) (_ member.Member, ok bool) {
	host, _, _ := net.SplitHostPort(strings.TrimPrefix(server, "http://"))
	own, port, _ := net.SplitHostPort(node.PeerAddr)
	onLoopback := host == "localhost" || net.ParseIP(host).IsLoopback()
	node.PeerAddr = net.JoinHostPort(host, port)
	return node, onLoopback && host != own
}

// dialByAnyWay goes through the forwarded node, if the node's own address is out of reach.
func (d *destination) dialByAnyWay(ctx context.Context, node member.Member) (net.Conn, error) {
	conn, directErr := d.dialNode(ctx, node)
	via := d.forwarded.Load()
	if directErr == nil || via == nil || *via == node {
		return conn, directErr
	}
	if via.ID == node.ID {
		return d.dialNode(ctx, *via)
	}
	conn, err := peer.DialAsOperatorThrough(ctx, d.file.issue(member.Operator), *via, node.ID)
	if err != nil {
		return nil, fmt.Errorf("%w; and by way of %s: %w", directErr, via.ID, err)
	}
	return conn, nil
}

func (d *destination) dialNode(ctx context.Context, node member.Member) (net.Conn, error) {
	conn, err := peer.DialAsOperator(ctx, d.file.issue(member.Operator), node)
	if _, foreign := errors.AsType[x509.UnknownAuthorityError](err); foreign {
		err = ErrOtherSecret
	}
	if err != nil {
		return nil, fmt.Errorf("reach %s on its peer port, with this cluster file's secret: %w", node.ID, err)
	}
	return conn, nil
}

// identify asks which node is at a URL, as for a balancer, or a node that joined after the file was written.
func identify(ctx context.Context, server string) (member.Member, error) {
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
	resp, err := api.Direct.RoundTrip(r)
	if err != nil {
		return "", err
	}
	return resp.Header.Get(PeerHeader), resp.Body.Close()
}
