package check

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/bench/signed"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// DefaultSample is the most segments that an audit looks up, unless told otherwise.
const DefaultSample = 100_000

const (
	// Of the segments that an audit looks up, so many are fetched again, and so many are looked up on every node.
	fetchedAgain = 2000
	askedOfAll   = 50

	auditWorkers = 32
	callTimeout  = 40 * time.Second
	retryFor     = 10 * time.Second
)

type auditor struct {
	*judge
	mu     sync.Mutex // guards the judge
	client *api.Client
	urls   []string // of the record's nodes; empty for one that has left
	live   []uint32
	lists  map[media.Key]string // the path of each track's media playlist, by its first key
}

// Audit does what Record does, and then asks the client's cluster about a random sample of the
// segments that were served: that each is recorded with the hash that viewers got and two holders on different
// hosts, that the nodes agree, and that the bytes are still the same.
//
// An error means that the audit could not be made.
func Audit(ctx context.Context, client *api.Client, rec *record.Record, opts Options) (*Result, error) {
	pooled := *client
	pooled.HTTP = &http.Client{Transport: &signed.Transport{Next: client.HTTP.Transport, Sign: signed.By(client)}, Timeout: callTimeout}
	defer client.HTTP.CloseIdleConnections()
	a := &auditor{judge: newJudge(rec, opts), client: &pooled, lists: map[media.Key]string{}}
	for _, d := range rec.Documents {
		track := media.Key{Title: d.Title, Rendition: d.Rendition}
		steered := strings.Contains(d.Path, "?") // it may list another rung's segments
		switch {
		case d.Kind == record.MediaPlaylist && !steered:
			a.lists[track] = d.Path
		case d.Kind == record.Init && a.lists[track] == "": // viewers may only have been steered to this rung
			a.lists[track] = path.Join(path.Dir(d.Path), "index.m3u8")
		}
	}
	a.record()
	cluster, err := client.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	a.locate(cluster)
	a.findLive(ctx)
	if 2*len(a.live) <= len(rec.Run.Nodes) {
		return nil, fmt.Errorf("only %d of %d nodes are ready, so the cluster can't be audited", len(a.live), len(rec.Run.Nodes))
	}
	pooled.Patience = retryFor
	if err := a.stillAbsent(ctx); err != nil {
		return nil, fmt.Errorf("audit: %w", err)
	}
	now := a.now()
	sample := slices.DeleteFunc(rand.Perm(len(rec.Segments)), func(i int) bool { return a.withdrawn(rec.Segments[i].Key.Title, now, now) })
	sample = sample[:min(len(sample), cmp.Or(opts.Sample, DefaultSample))]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(auditWorkers)
	for i, picked := range sample {
		s, node := &rec.Segments[picked], a.live[i%len(a.live)]
		if i < fetchedAgain {
			group.Go(func() error { return a.fetchAgain(ctx, s, node) })
		}
		if i < askedOfAll {
			group.Go(func() error { return a.lookUp(ctx, s, a.live...) })
		} else {
			group.Go(func() error { return a.lookUp(ctx, s, node) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("audit: %w", err)
	}
	a.note("audit of %d of %d nodes: looked up %d of %d segments, %d of them on every node, and fetched %d again",
		len(a.live), len(rec.Run.Nodes), len(sample), len(rec.Segments), min(len(sample), askedOfAll), min(len(sample), fetchedAgain))
	return a.Result, nil
}

func (a *auditor) now() record.Time { return record.Time(time.Now().UnixMicro() - a.rec.Run.Began) }

// locate takes the nodes' addresses from the cluster, so that a record can't direct the token elsewhere.
func (a *auditor) locate(cluster api.Cluster) {
	urls := map[string]string{}
	for _, n := range cluster.Nodes {
		urls[n.ID] = n.URL
	}
	for _, n := range a.rec.Run.Nodes {
		a.urls = append(a.urls, urls[n.ID])
	}
}

func (a *auditor) findLive(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var asks sync.WaitGroup
	for i, address := range a.urls {
		asks.Go(func() {
			if address != "" && a.client.At(address).Ready(ctx) == nil {
				a.mu.Lock()
				defer a.mu.Unlock()
				a.live = append(a.live, uint32(i))
			}
		})
	}
	asks.Wait()
}

// lookUp checks each node's entry for a segment, and that they agree. Holders may differ, since repair moves them.
func (a *auditor) lookUp(ctx context.Context, s *record.Segment, nodes ...uint32) error {
	var first api.Segment
	for i, node := range nodes {
		said, err := a.client.At(a.urls[node]).Segment(ctx, s.Key.Title.Exact(), s.Key.Rendition.String(), int(s.Key.Index))
		if err != nil && !api.HasStatus(err, http.StatusNotFound) {
			return err
		}
		p := record.ProbeOf(s.Key, said)
		p.At, p.Node = a.now(), node
		a.mu.Lock()
		a.ledgerEntry(p)
		if i == 0 {
			first = said
		} else if said.SHA256 != first.SHA256 || said.Epoch != first.Epoch {
			a.violate(SavedForever, "%s and %s disagree on %s: %.16s of epoch %d, and %.16s of epoch %d",
				a.node(nodes[0]), a.node(node), s.Key, first.SHA256, first.Epoch, said.SHA256, said.Epoch)
		}
		a.mu.Unlock()
	}
	return nil
}

var errNotServed = errors.New("not served")

func (a *auditor) fetchAgain(ctx context.Context, s *record.Segment, node uint32) error {
	body, err := a.fetch(ctx, a.urls[node], s.Key)
	if err != nil && !errors.Is(err, errNotServed) {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.expect(SavedForever, err == nil):
		a.violate(SavedForever, "%s was served at %s, and %s now can't: %v", s.Key, s.Served(), a.node(node), err)
	case body != s.Body:
		a.violate(SavedForever, "%s was served as %s, and %s now serves %s", s.Key, s.Body, a.node(node), body)
	}
	return nil
}

// fetch follows the media playlist that viewers used to a segment, and hashes it.
func (a *auditor) fetch(ctx context.Context, node string, key media.Key) (record.Fingerprint, error) {
	base, err := url.Parse(node)
	if err != nil {
		return 0, err
	}
	at := &url.URL{Scheme: base.Scheme, Host: base.Host, Path: a.lists[key.At(0)]}
	var text bytes.Buffer
	if err := a.get(ctx, at, &text); err != nil {
		return 0, err
	}
	list, err := playlist.Parse(text.Bytes(), record.MediaPlaylist)
	if err != nil {
		return 0, fmt.Errorf("%w: %s: %w", errNotServed, at.Path, err)
	}
	if int(key.Index) >= list.Len() {
		return 0, fmt.Errorf("%w: its playlist has %d segments", errNotServed, list.Len())
	}
	at, err = at.Parse(list.URI(int(key.Index)))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errNotServed, err)
	}
	at.Scheme, at.Host = base.Scheme, base.Host
	hash := sha256.New()
	err = a.get(ctx, at, hash)
	return record.FingerprintOf(media.Digest(hash.Sum(nil))), err
}

func (a *auditor) get(ctx context.Context, u *url.URL, into io.Writer) error {
	for giveUp := time.Now().Add(retryFor); ; time.Sleep(250 * time.Millisecond) {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, u.String(), nil)
		if err != nil {
			return err
		}
		resp, err := a.client.HTTP.Do(req)
		if err != nil {
			return err
		}
		if resp.StatusCode == http.StatusOK {
			_, err := io.Copy(into, resp.Body)
			return errors.Join(err, resp.Body.Close())
		}
		_ = resp.Body.Close()
		if resp.StatusCode != http.StatusServiceUnavailable || time.Now().After(giveUp) {
			return fmt.Errorf("%w: %s for %s", errNotServed, resp.Status, u.Path)
		}
	}
}
