// Package renew looks after the ledger's records of sources.
//
// It gives a digest to each source that an earlier release imported without one (digest.go, backlog.go, sampled.go),
// times their failures (watch.go, failing.go), records which titles are broken until they are found mended
// (broken.go, mended.go), and drops the hashes of sources that no title has any more (prune.go).
package renew

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	remembered  = 1024
	commitLimit = 30 * time.Second
)

// Config wires a Renewer.
type Config struct {
	Nodes  *rendezvous.Nodes
	Ledger *ledger.Ledger
	Commit func(context.Context, ledger.Command) (*ledger.Result, error)
	// Barrier returns once the ledger holds all that was committed before the call.
	Barrier func(context.Context) error
	Library *source.Library
	Encoder encode.Encoder
	Width   int // how many saved segments are encoded again at once
	Log     *slog.Logger
}

// Renewer implements source.Digester. Each title's work falls to one node.
type Renewer struct {
	cfg      Config
	ctx      context.Context // of readings, which outlive those who wait for them
	stop     context.CancelFunc
	faults   chan Fault         // from this node's encoders
	flaws    chan Fault         // likewise
	readings singleflight.Group // by title
	turns    chan struct{}      // of readings that viewers wait for
	refuted  *lru.Cache[version, refutation]

	failing  failing
	retrying chan struct{} // the turns of segments that failed
	proving  chan struct{} // the turns of broken titles' files to be read whole
}

// New returns a Renewer, which can be given to a library at once.
func New() *Renewer {
	r := &Renewer{
		faults: make(chan Fault, remembered), flaws: make(chan Fault, remembered),
		turns: make(chan struct{}, askedAtOnce), retrying: make(chan struct{}, encodesAtOnce),
		proving: make(chan struct{}, proofsAtOnce),
		failing: failing{all: map[media.TitleID]*failure{}, notices: map[media.TitleID]string{}},
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.refuted, _ = lru.New[version, refutation](remembered) // the size is valid
	return r
}

// Wire completes the Renewer, before the library's first read, and answers other nodes' calls.
func (r *Renewer) Wire(cfg Config) {
	r.cfg = cfg
	peer.HandleCall(cfg.Nodes.Net, retryPath, r.retryForPeer)
	peer.HandleCall(cfg.Nodes.Net, provePath, r.proveForPeer)
	peer.HandleCall(cfg.Nodes.Net, digestPath, func(ctx context.Context, _ member.ID, id media.TitleID) (verdict, error) {
		return r.digestForViewer(ctx, id)
	})
}

// offer may drop news of a title, which is offered again when that is next read.
func offer[T any](queue chan<- T, news T) {
	select {
	case queue <- news:
	default:
	}
}

// Run does the node's share until ctx ends.
func (r *Renewer) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	defer r.stop()
	running.Go(func() { each(ctx, r.faults, func(f Fault) { r.markBroken(ctx, f) }) })
	running.Go(func() { each(ctx, r.flaws, func(f Fault) { r.markFlawed(ctx, f) }) })
	running.Go(func() { r.keepRetrying(ctx) })
	running.Go(func() { r.keepRetracting(ctx) })
	running.Go(func() { r.watchBroken(ctx) })
	running.Go(func() { r.keepPruning(ctx) })
	r.digestAll(ctx)
}

func each[T any](ctx context.Context, queue <-chan T, do func(T)) {
	for {
		select {
		case news := <-queue:
			do(news)
		case <-ctx.Done():
			return
		}
	}
}

func (r *Renewer) title(id media.TitleID) (*media.Title, error) {
	title, known, err := r.cfg.Ledger.Title(id)
	if err != nil {
		return nil, err
	}
	if !known || title.Plan.Source == nil {
		return nil, errors.New("there is no such title with a source")
	}
	return title, nil
}

// record replaces a title's record of its source, if that is still old.
func (r *Renewer) record(ctx context.Context, id media.TitleID, old *media.Source, renewed media.Source) error {
	result, err := r.commit(ctx, ledger.Command{Relocate: []ledger.Relocation{{ID: id, From: old, To: renewed}}})
	if err != nil {
		return err
	}
	if !slices.Equal(result.Relocated, []ledger.Verdict{ledger.Accepted}) {
		return errors.New("the title changed meanwhile")
	}
	return nil
}

var errUnrecorded = errors.New("it could not be recorded")

func (r *Renewer) commit(ctx context.Context, c ledger.Command) (*ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, commitLimit)
	defer cancel()
	result, err := r.cfg.Commit(ctx, c)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnrecorded, err)
	}
	return result, nil
}
