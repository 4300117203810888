package evening

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// A fetch is one request of a client.
type fetch struct {
	demand.Request
	node   *node
	done   func(error)
	waiter *demand.Waiter // while it waits at its node
}

// cache is a CDN between the Groups and the nodes. It keeps every segment that passes, and holds the Opened ones from
// the beginning. It merges the requests for a segment, so that a node sees only the first, and passes on no hang-up.
type cache struct {
	held    map[media.Key]bool
	waiting map[media.Key][]*fetch
}

func (w *world) send(f *fetch) {
	if !w.CDN {
		w.sendToNode(f, f.done)
		return
	}
	key := f.Key
	if w.cache.held[key] || key.Index < w.Opened {
		f.done(nil)
		return
	}
	w.cache.waiting[key] = append(w.cache.waiting[key], f)
	if len(w.cache.waiting[key]) > 1 {
		return
	}
	w.sendToNode(f, func(err error) {
		w.cache.held[key] = err == nil
		for _, merged := range w.cache.waiting[key] {
			merged.done(err)
		}
		delete(w.cache.waiting, key)
	})
}

func (w *world) sendToNode(f *fetch, done func(error)) {
	f.Arrived = w.Time()
	reply, _ := f.node.origin.Request(f.Request, func(_ demand.Outcome, err error) { // a Library never fails
		f.waiter = nil
		done(err)
	})
	f.waiter = reply.Waiter
	if reply.Saved {
		done(nil)
	}
}

func (w *world) abandon(f *fetch) {
	if f.waiter != nil && !w.CDN {
		f.node.origin.Leave(f.waiter)
	}
}

func without(all []*fetch, f *fetch) []*fetch {
	return slices.DeleteFunc(all, func(other *fetch) bool { return other == f })
}
