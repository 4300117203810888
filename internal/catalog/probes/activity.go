package probes

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// A viewer may ask any node for a title that an import has yet to read. That node only notes the id, and the
// import asks all nodes now and then. So a flood of requests for unknown titles causes no traffic between nodes.

const (
	activityPath = "/v5/import/activity"
	// activityLimit is how long a node's answer is waited for.
	activityLimit = time.Second
	// A node remembers the last maxMissed unknown titles that it was asked for, each for missedFor.
	maxMissed = 256
	missedFor = time.Minute
)

type activity struct {
	Reading map[string]source.Progress `cbor:"1,keyasint,omitempty"`
	Missed  []media.TitleID            `cbor:"2,keyasint,omitempty"`
}

// Missed notes that a viewer has asked this node for a title that it does not have.
func (p *Pool) Missed(id media.TitleID) { p.missed.Add(id.Base(), time.Now()) }

func (p *Pool) activityHere() activity {
	here := activity{Reading: p.cfg.Library.Progress()}
	for _, id := range p.missed.Keys() {
		if at, _ := p.missed.Peek(id); time.Since(at) < missedFor {
			here.Missed = append(here.Missed, id)
		}
	}
	return here
}

// Activity says how far the nodes that answer have read each file, by location, and which titles they have Missed.
func (p *Pool) Activity(ctx context.Context) (map[string]source.Progress, []media.TitleID) {
	ctx, cancel := context.WithTimeout(ctx, activityLimit)
	defer cancel()
	net := p.cfg.Nodes.Net
	members := net.Members()
	answers := make([]activity, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		if m.ID != net.Self() && p.cfg.Nodes.Up(m.ID) {
			calls.Go(func() { answers[i] = p.activityOf(ctx, m.ID) })
		}
	}
	calls.Wait()
	all := p.activityHere()
	for _, answer := range answers {
		maps.Copy(all.Reading, answer.Reading)
		all.Missed = append(all.Missed, answer.Missed...)
	}
	return all.Reading, all.Missed
}

func (p *Pool) activityOf(ctx context.Context, node member.ID) (answer activity) {
	if p.cfg.Nodes.Net.Call(ctx, node, activityPath, struct{}{}, &answer) != nil {
		return activity{}
	}
	return answer
}
