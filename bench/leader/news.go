package main

// The load has no log of its own. So the voters tell it who leads, how the shares lie and what is saved.

import (
	"context"
	"encoding/gob"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/share"
	"github.com/wick-cluster/wick/internal/media"
)

type news struct {
	Leader member.ID
	Epoch  member.Epoch
	Saved  []media.Key
	Shares *share.Table
}

// newsroom is a voter's side.
type newsroom struct {
	present func() news // what a new listener hears first

	mu        sync.Mutex
	listeners map[chan news]bool // whether each wants the saves
}

func (r *newsroom) publish(n news) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for listener, wantsSaves := range r.listeners {
		if wantsSaves || len(n.Saved) == 0 {
			select {
			case listener <- n:
			default: // it has stood still for many seconds, which its report shows
			}
		}
	}
}

func (r *newsroom) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	listener := make(chan news, 1<<14)
	r.mu.Lock()
	r.listeners[listener] = request.FormValue("saves") == "true"
	r.mu.Unlock()
	for out, next := gob.NewEncoder(w), r.present(); out.Encode(next) == nil; next = <-listener {
		if len(listener) == 0 {
			_ = http.NewResponseController(w).Flush() // the next write fails too
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.listeners, listener)
}

// follow listens to a voter from when it is up until it dies.
func (f *fleet) follow(ctx context.Context, voter member.Member) {
	const tellers = 3 // of saves, in case some fail
	url := fmt.Sprintf("%s/news?saves=%t", voter.URL, f.hasLoad() && int(voter.ID) > *voters-tellers)
	response, err := get(ctx, url)
	for ; err != nil; response, err = get(ctx, url) {
		time.Sleep(200 * time.Millisecond)
	}
	defer response.Body.Close()
	for in := gob.NewDecoder(response.Body); ; {
		var n news
		if in.Decode(&n) != nil {
			return
		}
		if n.Leader != member.None && n.Epoch > f.leader.Load().Epoch {
			f.leader.Store(&n)
		}
		if known := f.Shares(); n.Shares.Follows(known) {
			f.shares.CompareAndSwap(known, n.Shares) // another voter tells of it too
		}
		for _, key := range n.Saved {
			f.markSaved(key)
		}
	}
}

func get(ctx context.Context, url string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}
