// Package probes shares out the reading of an import's sources among all nodes.
//
// A source always goes to the same node, which remembers what it found. So an import that is
// repeated, through any node, does not probe a file again that has stayed as it was.
package probes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	probePath     = "/v5/import/probe"
	recognizePath = "/v5/import/recognize"
	glancePath    = "/v5/import/glance"
	identifyPath  = "/v10/import/identify"
	sidecarsPath  = "/v4/import/sidecars"

	// glanceWithin is ample for a node that reaches a file to say so.
	glanceWithin = 5 * time.Second

	// rememberedBytes bounds a node's memory of plans, and overhead is what one takes besides its recipe.
	rememberedBytes = 128 << 20
	overhead        = 2 << 10
)

// Prober plans titles on this node.
type Prober interface {
	ProbeWith(ctx context.Context, location string, options recipe.Options) (plan media.Plan, notes []string, err error)
	// CheckSidecars fails with encode.ErrSource if a title's files of subtitles are not near its source,
	// or are not just those of a new probe, if one is given.
	CheckSidecars(ctx context.Context, title *media.Title, probed *media.Plan) error
	// Builds lists the node's encoder builds. The first is the one that ProbeWith plans for.
	Builds(ctx context.Context) ([]string, error)
}

// Library reads sources on this node.
type Library interface {
	Recognize(ctx context.Context, old *media.Source, location string, replacing bool) (source.Recognition, error)
	Glance(ctx context.Context, location string, like *media.Source) error
	Identify(ctx context.Context, location string) (media.FileID, error)
	Progress() map[string]source.Progress
	// Stamp changes whenever the file does, or one that is imported with it.
	Stamp(ctx context.Context, location string) (string, error)
}

// Config wires a Pool.
type Config struct {
	Nodes   *rendezvous.Nodes
	Prober  Prober
	Library Library
	Width   int // files that one import has this node read at once
}

// Pool reads sources on whichever node each belongs to. Where that node fails, for any reason, it
// tries this one: the other may lack a mount, an encoder or the new program. That answer stands, unless this node
// can't reach a file that another can.
type Pool struct {
	cfg Config
	// turns has room for twice the width, so that a library holds up neither another import nor a title that a viewer wants.
	turns  chan struct{}
	missed *lru.Cache[media.TitleID, time.Time]

	mu     sync.Mutex
	known  *simplelru.LRU[string, probed] // by location
	weight int
}

type probeRequest struct {
	Location  string           `cbor:"1,keyasint"`
	Build     string           `cbor:"2,keyasint"`
	Confined  *source.Prefixes `cbor:"3,keyasint,omitzero"`
	Options   recipe.Options   `cbor:"5,keyasint,omitzero"`
	ImportAge time.Duration    `cbor:"6,keyasint,omitempty"`
}

type probed struct {
	Plan  media.Plan `cbor:"1,keyasint"`
	Notes []string   `cbor:"2,keyasint,omitempty"`
	stamp string
}

func (p probed) weight() int { return overhead + len(p.Plan.Source.Recipe) }

type recognizeRequest struct {
	Location  string           `cbor:"1,keyasint"`
	Old       media.Source     `cbor:"2,keyasint"`
	Confined  *source.Prefixes `cbor:"3,keyasint,omitzero"`
	Replacing bool             `cbor:"4,keyasint,omitempty"`
}

type glanceRequest struct {
	Location string           `cbor:"1,keyasint"`
	Like     *media.Source    `cbor:"2,keyasint,omitempty"`
	Confined *source.Prefixes `cbor:"3,keyasint,omitzero"`
}

type sidecarsRequest struct {
	ID       media.TitleID    `cbor:"1,keyasint"`
	Plan     media.Plan       `cbor:"2,keyasint"`
	Probed   *media.Plan      `cbor:"3,keyasint,omitempty"`
	Confined *source.Prefixes `cbor:"4,keyasint,omitzero"`
}

// New returns a pool, and answers other nodes' calls.
func New(cfg Config) *Pool {
	p := &Pool{cfg: cfg, turns: make(chan struct{}, 2*cfg.Width)}
	p.missed, _ = lru.New[media.TitleID, time.Time](maxMissed) // the size is valid
	peer.HandleCall(cfg.Nodes.Net, activityPath, func(context.Context, member.ID, struct{}) (activity, error) { return p.activityHere(), nil })
	peer.HandleCall(cfg.Nodes.Net, glancePath, func(ctx context.Context, _ member.ID, req glanceRequest) (struct{}, error) {
		return p.glanceHere(source.Confine(ctx, req.Confined), req)
	})
	peer.HandleCall(cfg.Nodes.Net, identifyPath, func(ctx context.Context, _ member.ID, req glanceRequest) (media.FileID, error) {
		return p.identifyHere(source.Confine(ctx, req.Confined), req)
	})
	p.known, _ = simplelru.NewLRU(rememberedBytes/overhead, func(_ string, gone probed) { p.weight -= gone.weight() }) // the size is valid
	peer.HandleCall(cfg.Nodes.Net, probePath, func(ctx context.Context, _ member.ID, req probeRequest) (probed, error) {
		if req.Build != p.build(ctx) {
			return probed{}, errors.New("this node plans for another build")
		}
		return p.probeHere(source.ImportBegan(source.Confine(ctx, req.Confined), time.Now().Add(-req.ImportAge)), req)
	})
	peer.HandleCall(cfg.Nodes.Net, recognizePath, func(ctx context.Context, _ member.ID, req recognizeRequest) (source.Recognition, error) {
		return p.recognizeHere(source.Confine(ctx, req.Confined), req)
	})
	peer.HandleCall(cfg.Nodes.Net, sidecarsPath, func(ctx context.Context, _ member.ID, req sidecarsRequest) (struct{}, error) {
		return p.checkSidecarsHere(source.Confine(ctx, req.Confined), req)
	})
	return p
}

// Width is how many files one import should have each node read at once.
func (p *Pool) Width() int { return p.cfg.Width }

// Reader is the node to which a location belongs.
func (p *Pool) Reader(location string) member.ID { return p.cfg.Nodes.Owner(source.Redact(location)) }

// ask has some node do work on the file at a location. A file that any node reaches is never blamed for those that don't.
func ask[Request, Reply any](ctx context.Context, p *Pool, location, path string, req Request, here func(context.Context, Request) (Reply, error)) (Reply, error) {
	nodes := p.cfg.Nodes
	reply, err := rendezvous.Ask(ctx, nodes, source.Redact(location), path, req, here)
	if !source.Unreachable(err) {
		return reply, err
	}
	reader := p.otherReader(ctx, location)
	if reader == member.None || p.cfg.Library.Glance(ctx, location, nil) == nil {
		return reply, err
	}
	var theirs Reply
	if failure := nodes.Call(ctx, reader, path, req, &theirs); failure != nil {
		// This node's error is not wrapped, since it would blame the source.
		return reply, fmt.Errorf("%s can't read it (%s), and %s says: %w", nodes.Net.Self(), err.Error(), reader, failure)
	}
	return theirs, nil
}

// otherReader finds another node that reaches a file, if there is one.
func (p *Pool) otherReader(ctx context.Context, location string) member.ID {
	ctx, cancel := context.WithTimeout(ctx, glanceWithin)
	defer cancel()
	req := glanceRequest{Location: location, Confined: source.Confinement(ctx)}
	_, reader := rendezvous.AskAround(ctx, p.cfg.Nodes.Substitutes(), func(ctx context.Context, node member.ID) (none struct{}, reached bool) {
		return none, p.cfg.Nodes.Call(ctx, node, glancePath, req, &none) == nil
	})
	return reader
}

// Glance is the library's.
func (p *Pool) Glance(ctx context.Context, location string, like *media.Source) error {
	req := glanceRequest{location, like, source.Confinement(ctx)}
	_, err := ask(ctx, p, location, glancePath, req, p.glanceHere)
	return err
}

func (p *Pool) glanceHere(ctx context.Context, req glanceRequest) (struct{}, error) {
	return struct{}{}, p.cfg.Library.Glance(ctx, req.Location, req.Like)
}

// Identify is the library's.
func (p *Pool) Identify(ctx context.Context, location string) (media.FileID, error) {
	return ask(ctx, p, location, identifyPath, glanceRequest{Location: location, Confined: source.Confinement(ctx)}, p.identifyHere)
}

func (p *Pool) identifyHere(ctx context.Context, req glanceRequest) (media.FileID, error) {
	return p.cfg.Library.Identify(ctx, req.Location)
}

// ProbeWith plans a title for this node's build.
func (p *Pool) ProbeWith(ctx context.Context, location string, options recipe.Options) (media.Plan, []string, error) {
	req := probeRequest{location, p.build(ctx), source.Confinement(ctx), options, source.ImportAge(ctx)}
	found, err := ask(ctx, p, location, probePath, req, p.probeHere)
	return found.Plan, found.Notes, err
}

// Recognize is the library's.
func (p *Pool) Recognize(ctx context.Context, old *media.Source, location string, replacing bool) (source.Recognition, error) {
	req := recognizeRequest{location, *old, source.Confinement(ctx), replacing}
	return ask(ctx, p, location, recognizePath, req, p.recognizeHere)
}

// CheckSidecars is the prober's.
func (p *Pool) CheckSidecars(ctx context.Context, title *media.Title, probed *media.Plan) error {
	req := sidecarsRequest{title.ID, title.Plan, probed, source.Confinement(ctx)}
	_, err := ask(ctx, p, title.Plan.Source.Location, sidecarsPath, req, p.checkSidecarsHere)
	return err
}

func (p *Pool) build(ctx context.Context) string {
	if builds, _ := p.cfg.Prober.Builds(ctx); len(builds) > 0 {
		return builds[0]
	}
	return "" // a probe will say why
}

func (p *Pool) awaitTurn(ctx context.Context) (done func(), err error) {
	select {
	case p.turns <- struct{}{}:
		return func() { <-p.turns }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Pool) recognizeHere(ctx context.Context, req recognizeRequest) (source.Recognition, error) {
	done, err := p.awaitTurn(ctx)
	if err != nil {
		return source.Recognition{}, err
	}
	defer done()
	found, err := p.cfg.Library.Recognize(ctx, &req.Old, req.Location, req.Replacing)
	if errors.Is(err, source.ErrChanged) { // perhaps under the same stamp
		p.forget(req.Location, req.Old.Digest)
	}
	return found, err
}

func (p *Pool) checkSidecarsHere(ctx context.Context, req sidecarsRequest) (none struct{}, _ error) {
	done, err := p.awaitTurn(ctx)
	if err != nil {
		return none, err
	}
	defer done()
	return none, p.cfg.Prober.CheckSidecars(ctx, &media.Title{ID: req.ID, Plan: req.Plan}, req.Probed)
}

func (p *Pool) probeHere(ctx context.Context, req probeRequest) (found probed, err error) {
	done, err := p.awaitTurn(ctx)
	if err != nil {
		return found, err
	}
	defer done()
	// The stamp is taken first, so that a file that changes during its probe is probed again.
	stamp, unstamped := p.cfg.Library.Stamp(ctx, req.Location)
	stamp += fmt.Sprint(req.Confined, req.Options) // which decide what a probe makes of it
	if found, ok := p.recall(req.Location); ok && unstamped == nil && found.stamp == stamp && found.Plan.Build == req.Build {
		return found, nil
	}
	found.Plan, found.Notes, err = p.cfg.Prober.ProbeWith(ctx, req.Location, req.Options)
	// A store that would not give a file may give it next time, under the same stamp.
	partial := slices.ContainsFunc(found.Notes, func(note string) bool { return strings.Contains(note, source.Unread) })
	if err == nil && unstamped == nil && !partial {
		found.stamp, found.Notes = stamp, slices.Clip(found.Notes)
		p.remember(req.Location, found)
	}
	return found, err
}

func (p *Pool) recall(location string) (probed, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.known.Get(location)
}

// forget drops the plan of a location, if it has a digest that the file is known not to have.
func (p *Pool) forget(location string, digest []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	found, ok := p.known.Peek(location)
	if ok && bytes.Equal(found.Plan.Source.Digest, digest) {
		p.known.Remove(location)
	}
}

func (p *Pool) remember(location string, found probed) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known.Remove(location)
	p.known.Add(location, found)
	for p.weight += found.weight(); p.weight > rememberedBytes; {
		p.known.RemoveOldest()
	}
}
