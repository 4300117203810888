package copies

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies/transfer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// The parts of a start arrive ahead of its save: see transfer.AheadRoute.
const (
	maxAheadBytes = 64 << 20 // of all the parts that a node keeps
	// aheadPatience is how long a holder waits for a part that has not begun to arrive.
	aheadPatience = 25 * time.Millisecond
)

var errNoParts = errors.New("the parts did not come")

// aheads is what this node has lately got ahead of a save.
type aheads struct {
	parts sync.Map // partName to *aheadPart
	bytes atomic.Int64
}

type partName struct {
	key    media.Key
	number int
}

type aheadPart struct {
	taken        atomic.Bool
	begun, ended chan struct{}
	output       []byte
}

func (as *aheads) part(key media.Key, number int) *aheadPart {
	name := partName{key, number}
	p, known := as.parts.LoadOrStore(name, &aheadPart{begun: make(chan struct{}), ended: make(chan struct{})})
	if !known {
		time.AfterFunc(transfer.AheadLife, func() { as.parts.Delete(name) })
	}
	return p.(*aheadPart)
}

// keep takes the first offer of a part, if there is room for it. One that is missing fails the join.
func (as *aheads) keep(key media.Key, number int, size int64, read func() []byte) {
	p := as.part(key, number)
	if p.taken.Swap(true) {
		return
	}
	close(p.begun)
	defer close(p.ended)
	if as.bytes.Add(size) > maxAheadBytes {
		as.bytes.Add(-size)
		return
	}
	p.output = read()
	time.AfterFunc(transfer.AheadLife, func() { as.bytes.Add(-size) })
}

// keepOwnPart takes a part that this node made for one of its own viewers.
func (s *Service) keepOwnPart(key media.Key, part int, output []byte) {
	s.aheads.keep(key, part, int64(len(output)), func() []byte { return output })
}

func (s *Service) serveAhead(w http.ResponseWriter, r *http.Request) {
	c, mode, ok := parseRequest(w, r)
	if !ok {
		return
	}
	part, err := strconv.ParseUint(mode, 10, 8)
	if err != nil || r.ContentLength < 0 || r.ContentLength > disk.MaxSegment {
		http.Error(w, "a part needs a number and a length", http.StatusBadRequest)
		return
	}
	defer s.traffic.Begin(r.Context(), false)()
	// A sender that freezes must not keep its room. net/http lifts the deadline for the next request.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(transfer.AheadLife))
	s.aheads.keep(c.Key, int(part), r.ContentLength, func() []byte {
		output := make([]byte, r.ContentLength)
		if _, err := io.ReadFull(r.Body, output); err != nil {
			return nil
		}
		return output
	})
}

// serveCollect waits for a part, on behalf of a worker that leads its start.
func (s *Service) serveCollect(w http.ResponseWriter, r *http.Request) {
	c, mode, ok := parseRequest(w, r)
	if !ok {
		return
	}
	number, err := strconv.ParseUint(mode, 10, 8)
	if err != nil {
		http.Error(w, "a part needs a number", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), transfer.AheadLife)
	defer cancel()
	var output []byte
	part := s.aheads.part(c.Key, int(number))
	select {
	case <-part.ended:
		output = part.output
	case <-ctx.Done():
	}
	if output == nil {
		http.Error(w, errNoParts.Error(), http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(output)))
	_, _ = w.Write(output) // the worker makes the part itself if it does not come
}

func (s *Service) serveJoin(w http.ResponseWriter, r *http.Request) {
	c, mode, ok := parseRequest(w, r)
	if !ok {
		return
	}
	defer s.traffic.Begin(r.Context(), transfer.PriorityOf(mode).Background())()
	body, err := s.join(r.Context(), c.Key)
	if err != nil {
		http.Error(w, err.Error(), http.StatusNotFound)
		return
	}
	s.answerPut(w, r, c, body, mode)
}

func (s *Service) join(ctx context.Context, key media.Key) ([]byte, error) {
	title, found, err := s.cfg.Ledger.Title(key.Title)
	if err != nil || !found || !title.Plan.Has(key) || !s.Ready() {
		return nil, errors.Join(errNoParts, err)
	}
	parts, patience := make([]*aheadPart, title.Plan.Parts(key)), time.After(aheadPatience)
	for i := range parts {
		parts[i] = s.aheads.part(key, i)
		select {
		case <-parts[i].begun:
		case <-patience:
			return nil, errNoParts
		}
	}
	outputs := make([][]byte, len(parts))
	for i, p := range parts {
		select {
		case <-p.ended:
			outputs[i] = p.output
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.cfg.Join(&title.Plan, key, outputs)
}
