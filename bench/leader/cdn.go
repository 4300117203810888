package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// meanSession is how long a viewer stays, through all its seeks.
const meanSession = meanPlay * 3 / 2

// watchCached stands for the viewers of saved titles behind a CDN. It holds all their segments, so origins see only
// their arrivals and their polls.
func (f *fleet) watchCached(ctx context.Context) {
	const every = 10 * time.Millisecond
	pollEvery := f.origins[0].PollEvery(&f.titles[0], wire.Cap{})
	var arrivals, polls float64
	last := time.Now()
	for now := range time.Tick(every) {
		viewerTime := float64(f.portion(*cached)) * float64(now.Sub(last))
		last, arrivals, polls = now, arrivals+viewerTime/float64(meanSession), polls+viewerTime/float64(pollEvery)
		for ; arrivals >= 1; arrivals-- {
			go func() {
				origin, title, id := f.anyCached()
				f.tally.Load().arrived(origin.Admit(ctx, title, demand.Visitor{Viewer: id}))
			}()
		}
		for ; polls >= 1; polls-- {
			go func() {
				origin, title, id := f.anyCached()
				origin.Steer(ctx, title.ID, wire.Cap{Viewer: id}, time.Time{})
			}()
		}
	}
}

func (f *fleet) anyCached() (*demand.Client, *media.Title, wire.ViewerID) {
	return f.origins[rand.N(len(f.origins))], &f.titles[rand.N(head())], wire.ViewerID(rand.Uint64() | 1)
}

// cdn holds the premiere's segments, and joins the requests for one that it lacks.
type cdn struct{ fetches sync.Map } // by key, a channel that is closed once it has the segment

// fetch is viewer.fetch through the cache.
func (c *cdn) fetch(key media.Key, miss func() <-chan bool) <-chan bool {
	entry, waited := make(chan struct{}), make(chan bool, 1)
	known, isKnown := c.fetches.LoadOrStore(key, entry)
	if !isKnown {
		fromOrigin := miss()
		go func() {
			waited <- <-fromOrigin
			close(entry)
		}()
		return waited
	}
	select {
	case <-known.(chan struct{}):
		waited <- false
	default:
		go func() {
			<-known.(chan struct{})
			waited <- true
		}()
	}
	return waited
}
