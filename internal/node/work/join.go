package work

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/dispatch/directory"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// joinPatience is how long a worker that has never joined outwaits a member that is down, or an election.
	joinPatience = 30 * time.Second
	joinRetry    = 250 * time.Millisecond
	locateWithin = 5 * time.Second
	// othersWithin is how long the other URLs get once one has named a member.
	othersWithin = time.Second
)

var errNoMember = errors.New("it is no member of a wick cluster that takes workers")

// join draws a key, and gets a certificate for it. After an earlier session it asks any member that it knows,
// and gives up only if the token is refused.
func join(ctx context.Context, cfg Config, earlier *session) (*session, error) {
	authority, err := api.WorkerTokenAuthority(cfg.Token)
	if err != nil {
		return nil, fmt.Errorf("WICK_TOKEN: %w", err)
	}
	applicant := directory.Applicant{Token: cfg.Token, Authorities: []peer.Authority{authority}, Key: peer.NewKey(), Dial: peer.DialAnonymously}
	locate := cfg.locate
	if earlier != nil {
		locate = earlier.cluster.AnyMember
		applicant.Authorities = earlier.cluster.Authorities()
	}
	complain := rate.Sometimes{Interval: 10 * time.Second}
	for began := time.Now(); ; {
		s, err := enrol(ctx, cfg, applicant, locate)
		if err == nil || errors.Is(err, directory.ErrRefused) {
			return s, err
		}
		hopeless := isHopeless(err) || time.Since(began) > joinPatience
		if earlier == nil && hopeless {
			return nil, err
		}
		complain.Do(func() { cfg.Log.Warn("can't join yet", "error", err) })
		if !sleep.For(ctx, joinRetry+rand.N(joinRetry)) {
			return nil, ctx.Err()
		}
	}
}

// isHopeless reports whether another try would fail in the same way.
func isHopeless(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || errors.Is(err, errNoMember)
}

func enrol(ctx context.Context, cfg Config, applicant directory.Applicant, locate func(context.Context) (member.Member, error)) (*session, error) {
	at, err := locate(ctx)
	if err != nil {
		return nil, err
	}
	credential, first, err := applicant.Enrol(ctx, at)
	if err != nil {
		return nil, err
	}
	net, err := peer.Listen(peer.Config{Credential: credential, Stack: cfg.Peers, Log: cfg.Log})
	if err != nil {
		return nil, err
	}
	cfg.Log = cfg.Log.With("node", net.Self())
	cluster := directory.Follow(directory.FollowConfig{Net: net, Applicant: applicant, Signer: at.ID, Locate: cfg.locate, Successions: cfg.successions, Log: cfg.Log}, first)
	return &session{
		Config: cfg, net: net, cluster: cluster, members: &rendezvous.Nodes{Net: net, Up: cluster.Up}, metrics: prometheus.NewRegistry(),
	}, nil
}

// locate finds a member through any of the URLs. It asks all at once, so that silent ones can't use up a worker's
// patience. It picks at random among those that answer, since the quickest may be one whose other port is out of reach.
// Its failure is hopeless only if every URL's is.
func (c Config) locate(ctx context.Context) (member.Member, error) {
	ctx, cancel := context.WithTimeout(ctx, locateWithin)
	defer cancel()
	var (
		asking  sync.WaitGroup
		mu      sync.Mutex
		found   []member.Member
		failure error
	)
	for _, url := range c.Join {
		asking.Go(func() {
			m, err := memberAt(ctx, strings.TrimSuffix(url, "/"))
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				found = append(found, m)
				time.AfterFunc(othersWithin, cancel)
			} else if failure == nil || isHopeless(failure) {
				failure = err
			}
		})
	}
	asking.Wait()
	if len(found) == 0 {
		return member.Member{}, failure
	}
	return found[rand.N(len(found))], nil
}

// memberAt asks a URL which member answers there, and where its port for other nodes is. The request
// has no token, and the answer needs no trust: that port must prove itself.
func memberAt(ctx context.Context, url string) (member.Member, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/api/v1/status", nil)
	if err != nil {
		return member.Member{}, err
	}
	request.Close = true
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return member.Member{}, fmt.Errorf("no member answers at %s (see --join): %w", url, errors.Unwrap(err))
	}
	defer reply.Body.Close()
	name, address, _ := strings.Cut(reply.Header.Get(clusterfile.PeerHeader), " ")
	id, err := member.ParseID(name)
	switch {
	case err == nil:
		return member.Member{ID: id, PeerAddr: address}, nil
	case reply.StatusCode >= http.StatusInternalServerError:
		return member.Member{}, fmt.Errorf("%s answers %s", url, reply.Status)
	}
	return member.Member{}, fmt.Errorf("%s answers %s: %w", url, reply.Status, errNoMember)
}

// successions asks a member, or one of the URLs that the worker joined by. A failure gives none, and the worker asks again.
func (c Config) successions(ctx context.Context, at member.Member) (all []peer.Succession, mayGrow bool) {
	const maxReply = 1 << 20
	ctx, cancel := context.WithTimeout(ctx, othersWithin)
	defer cancel()
	url := at.URL
	if url == "" || rand.N(2) == 0 { // a member's own URL may be out of reach
		url = c.Join[rand.N(len(c.Join))]
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+directory.SuccessionsPath, nil)
	if err != nil {
		return nil, false
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, false
	}
	defer reply.Body.Close()
	_ = json.NewDecoder(io.LimitReader(reply.Body, maxReply)).Decode(&all) // each is checked by its signature
	return all, reply.StatusCode == http.StatusServiceUnavailable
}

// hostname lets an operator find the machine of a worker that status names.
func hostname() string {
	name, _ := os.Hostname() // status can do without
	return name
}
