package importer

import (
	"context"
	"sync"

	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// work looks at rows' sources. Each node has a queue of its own, in the rows' order, and is given only as many as
// it works on at once. So no row waits on a node behind a less popular one.
type work struct {
	found  chan finding // one for each row
	lookAt func(*catalog.Row)
	cancel context.CancelFunc
	busy   sync.WaitGroup
	spare  chan struct{} // turns for rows that viewers have asked for

	mu      sync.Mutex
	queues  map[member.ID][]*catalog.Row
	waiting map[media.TitleID]*catalog.Row
}

// startWork has each node look at so many rows at once.
func (r *Import) startWork(ctx context.Context, rows []*catalog.Row, width int, look func(context.Context, *finding) error) *work {
	ctx, cancel := context.WithCancel(ctx)
	w := &work{
		found: make(chan finding, batch), cancel: cancel, spare: make(chan struct{}, width),
		queues: map[member.ID][]*catalog.Row{}, waiting: make(map[media.TitleID]*catalog.Row, len(rows)),
	}
	w.lookAt = func(row *catalog.Row) {
		f := finding{Row: row}
		if row.Source != "" { // an export has rows of both kinds
			f = r.examineOne(ctx, row, look)
		}
		if ctx.Err() != nil { // which then is all that its error says
			return
		}
		select {
		case w.found <- f:
		case <-ctx.Done():
		}
	}
	for _, row := range rows {
		location, _ := r.locate(row) // any node can find a row bad
		node := r.Sources.Reader(location)
		w.queues[node] = append(w.queues[node], row)
		w.waiting[row.ID] = row
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for node, queue := range w.queues {
		for range min(width, len(queue)) {
			w.busy.Go(func() {
				for row := w.next(node); row != nil && ctx.Err() == nil; row = w.next(node) {
					w.lookAt(row)
				}
			})
		}
	}
	return w
}

// next takes the first row of a node's queue that is still waiting, or gives nil.
func (w *work) next(node member.ID) *catalog.Row {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queues[node]) > 0 {
		row := w.queues[node][0]
		w.queues[node] = w.queues[node][1:]
		if w.waiting[row.ID] != nil {
			delete(w.waiting, row.ID)
			return row
		}
	}
	return nil
}

// hurry begins on those of some titles that are still waiting, as far as there are spare turns.
func (w *work) hurry(ids []media.TitleID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		row := w.waiting[id]
		if row == nil {
			continue
		}
		select {
		case w.spare <- struct{}{}:
		default:
			return
		}
		delete(w.waiting, id)
		w.busy.Go(func() {
			w.lookAt(row)
			<-w.spare
		})
	}
}

func (w *work) stop() {
	w.cancel()
	w.busy.Wait()
}
