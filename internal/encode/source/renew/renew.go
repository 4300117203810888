// Package renew keeps the ledger's record of each source able to tell a touch from an edit.
//
// That takes a digest of the whole file. The first release made none, and a large import does not
// wait for them, so each node reads its share of such sources through, slowly and most popular first.
// A file that is touched before then is held to the title's saved segments instead.
//
// The ledger also says which titles are broken, from a source's first lasting fault until it is proved mended.
package renew

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	touchedPath = "/v1/source/touched"
	provePath   = "/v1/source/prove"

	// Sources are read at these rates, in mebibytes a second, so that their store has room for viewers.
	nodeRate    = 64
	clusterRate = 512

	// hintEvery is how often one title's touch is passed on.
	hintEvery   = 10 * time.Second
	remembered  = 1024
	commitLimit = 30 * time.Second
)

// Config wires a Renewer.
type Config struct {
	Nodes   *rendezvous.Nodes
	Ledger  *ledger.Ledger
	Commit  func(context.Context, ledger.Command) (*ledger.Result, error)
	Library *source.Library
	Encoder encode.Encoder
	Width   int // how many segments a proof makes at once
	Log     *slog.Logger
}

// Renewer implements source.Renewer. Each title's work falls to one node.
type Renewer struct {
	cfg     Config
	ctx     context.Context // of proofs, which outlive those who wait for them
	stop    context.CancelFunc
	hints   chan media.TitleID // from this node's readers
	touched chan media.TitleID // this node's to renew
	faults  chan Fault         // from this node's encoders
	flaws   chan Fault         // likewise
	proofs  singleflight.Group

	mu      sync.Mutex
	hinted  *simplelru.LRU[media.TitleID, time.Time]
	refuted *simplelru.LRU[version, string] // with the reason
	made    *simplelru.LRU[media.TitleID, *testimony]
}

// New returns a Renewer, which can be given to a library at once.
func New() *Renewer {
	r := &Renewer{
		hints: make(chan media.TitleID, remembered), touched: make(chan media.TitleID, remembered),
		faults: make(chan Fault, remembered), flaws: make(chan Fault, remembered),
	}
	r.ctx, r.stop = context.WithCancel(context.Background())
	r.hinted, _ = simplelru.NewLRU[media.TitleID, time.Time](remembered, nil) // the size is valid
	r.made, _ = simplelru.NewLRU[media.TitleID, *testimony](remembered, nil)
	r.refuted, _ = simplelru.NewLRU[version, string](remembered, nil)
	return r
}

// Wire completes the Renewer, before the library's first read, and answers other nodes' calls.
func (r *Renewer) Wire(cfg Config) {
	r.cfg = cfg
	peer.HandleCall(cfg.Nodes.Net, testifyPath, r.testify)
	peer.HandleCall(cfg.Nodes.Net, touchedPath, func(ctx context.Context, _ member.ID, id media.TitleID) (bool, error) { return r.enqueue(ctx, id) })
	peer.HandleCall(cfg.Nodes.Net, provePath, func(ctx context.Context, _ member.ID, id media.TitleID) (verdict, error) { return r.proveHere(ctx, id) })
}

// Touched implements source.Renewer.
func (r *Renewer) Touched(id media.TitleID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last, _ := r.hinted.Get(id); time.Since(last) > hintEvery {
		r.hinted.Add(id, time.Now())
		offer(r.hints, id)
	}
}

func (r *Renewer) enqueue(_ context.Context, id media.TitleID) (bool, error) {
	return offer(r.touched, id), nil
}

// offer may drop news of a title, which is offered again when that is next read.
func offer[T any](queue chan<- T, news T) bool {
	select {
	case queue <- news:
		return true
	default:
		return false
	}
}

// Run renews records until ctx ends.
func (r *Renewer) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	defer r.stop()
	// Until a touched source is renewed, its viewers cause more reading than this does.
	quick := rate.NewLimiter(nodeRate, nodeRate)
	running.Go(func() {
		each(ctx, r.hints, func(id media.TitleID) {
			_, _ = rendezvous.Ask(ctx, r.cfg.Nodes, string(id), touchedPath, id, r.enqueue) // it can't fail here
		})
	})
	running.Go(func() { each(ctx, r.touched, func(id media.TitleID) { r.note(id, r.renew(ctx, id, quick)) }) })
	running.Go(func() { each(ctx, r.faults, func(f Fault) { r.markBroken(ctx, f) }) })
	running.Go(func() { each(ctx, r.flaws, func(f Fault) { r.markFlawed(ctx, f) }) })
	running.Go(func() { r.watchBroken(ctx, quick) })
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

// note reports whether a title's record was brought up to date, and has a lasting fault recorded.
func (r *Renewer) note(id media.TitleID, err error) (done bool) {
	if errors.Is(err, encode.ErrSource) {
		offer(r.faults, Fault{Title: id, Reason: err.Error()})
	} else if err != nil {
		r.cfg.Log.Debug("can't renew the record of a source", "title", id, "error", err)
	}
	return err == nil
}

// renew brings a title's record up to date. A first digest vouches for the file as it is now, so if that lacks
// a block which a node has used, the file counts as touched, whatever its store says.
func (r *Renewer) renew(ctx context.Context, id media.TitleID, pace *rate.Limiter) error {
	digest := func(old *media.Source) (media.Source, error) { return r.cfg.Library.Renew(ctx, old, pace.Wait) }
	belied := false
	err := r.update(ctx, id, func(old *media.Source) (now media.Source, err error) {
		if now, err = digest(old); err == nil && old.Digest == nil {
			if belied, err = r.belied(ctx, id, &now); belied {
				now = source.Unproved(*old)
			}
		}
		return now, err
	})
	if !errors.Is(err, source.ErrUnproven) && (err != nil || !belied) {
		return err
	}
	v, err := r.proveHere(ctx, id)
	if err = cmp.Or(err, v.err()); err != nil {
		return err
	}
	return r.update(ctx, id, digest)
}

// update records what learn makes of a title's record, if that is news.
func (r *Renewer) update(ctx context.Context, id media.TitleID, learn func(old *media.Source) (media.Source, error)) error {
	title, err := r.title(id)
	if err != nil {
		return err
	}
	renewed, err := learn(title.Plan.Source)
	if err != nil || reflect.DeepEqual(*title.Plan.Source, renewed) {
		return err
	}
	return r.record(ctx, id, title.Plan.Source, renewed)
}

func (r *Renewer) title(id media.TitleID) (*media.Title, error) {
	title, known, err := r.cfg.Ledger.Title(id)
	if err == nil && (!known || title.Plan.Source == nil) {
		err = errors.New("there is no such title with a source")
	}
	return title, err
}

var errSavedMeanwhile = errors.New("a segment was saved meanwhile")

func (r *Renewer) record(ctx context.Context, id media.TitleID, old *media.Source, renewed media.Source, ifSaved ...ledger.Tally) error {
	switch result, err := r.commit(ctx, ledger.Command{Relocate: []ledger.Relocation{{ID: id, From: old, To: renewed}}, IfSaved: ifSaved}); {
	case err != nil:
		return err
	case result.Refused == ledger.Unmet:
		return errSavedMeanwhile
	case !slices.Equal(result.Relocated, []ledger.Verdict{ledger.Accepted}):
		return errors.New("the title changed meanwhile")
	}
	return nil
}

func (r *Renewer) commit(ctx context.Context, c ledger.Command) (*ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, commitLimit)
	defer cancel()
	return r.cfg.Commit(ctx, c)
}
