package source

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

// A file with several locations is read from whichever works. Each block is held to the one digest, so the blocks of
// one segment may come from different locations. The node remembers where to begin, and so waits out a dead location
// once, and not for each segment.

// copies reads a file that has several locations.
type copies struct {
	each []*Source     // one for each location
	turn *atomic.Int32 // the index of the one to try first, shared by all readers on the node
}

// openCopies gives a source that reads through one for each location.
func (l *Library) openCopies(ctx context.Context, title media.TitleID, plan *media.Plan) (*Source, error) {
	s := l.newSource(ctx, nil, nil)
	var names []string
	for _, record := range plan.Source.Locations() {
		one, err := l.openAt(s.ctx, title, plan, &record)
		if err != nil {
			s.Close()
			return nil, err
		}
		s.copies.each, names = append(s.copies.each, one), append(names, record.Location)
	}
	s.known, s.copies.turn = s.copies.each[0].known, new(atomic.Int32)
	key := strings.Join(names, "\x00")
	if shared, known := l.turns.Get(key); known {
		s.copies.turn = shared
	} else {
		l.turns.Add(key, s.copies.turn)
	}
	return s, nil
}

// Copies gives the numbers of the source's locations, in the order in which to try them.
func (s *Source) Copies() []int {
	if s.copies.each == nil {
		return []int{0}
	}
	order, first := make([]int, len(s.copies.each)), int(s.copies.turn.Load())
	for i := range order {
		order[i] = (first + i) % len(order)
	}
	return order
}

// copyAt gives the reader of one location.
func (s *Source) copyAt(n int) *Source {
	if s.copies.each == nil {
		return s
	}
	return s.copies.each[n]
}

// passTurn has the node's next reads begin after a location that has failed.
func (s *Source) passTurn(failed int) {
	if s.copies.each != nil && s.ctx.Err() == nil {
		s.copies.turn.CompareAndSwap(int32(failed), int32((failed+1)%len(s.copies.each)))
	}
}

func (s *Source) blockOfAnyCopy(number int64) ([]byte, error) {
	var failure error
	for _, n := range s.Copies() {
		data, err := s.copyAt(n).block(number)
		if err == nil || s.ctx.Err() != nil {
			return data, err
		}
		s.passTurn(n)
		failure = Milder(failure, err, n == 0)
	}
	return nil, failure
}

// Milder chooses which of two locations' failures speaks for a file. A file is broken only if all its locations are,
// so a failure that may pass wins. Among equals, that of the first location does, since operators know the file by it.
func Milder(earlier, next error, nextIsFirst bool) error {
	earlierLasts, nextLasts := errors.Is(earlier, encode.ErrSource), errors.Is(next, encode.ErrSource)
	isMilder, winsTie := earlierLasts && !nextLasts, earlierLasts == nextLasts && nextIsFirst
	if earlier == nil || isMilder || winsTie {
		return next
	}
	return earlier
}

// atAnyLocation gives the result for the first of a record's locations that has one.
func atAnyLocation[T any](record *media.Source, try func(*media.Source) (T, error)) (result T, failure error) {
	for n, one := range record.Locations() {
		result, err := try(&one)
		if err == nil {
			return result, nil
		}
		failure = Milder(failure, err, n == 0)
	}
	return result, failure
}

// nearest gives the one of a record's locations with which to compare a file.
func nearest(record *media.Source, location string) *media.Source {
	all := record.Locations()
	best := &all[0]
	for i := range all {
		switch {
		case all[i].Location == location:
			return &all[i]
		case SamePlace(all[i].Location, location) && !SamePlace(best.Location, location):
			best = &all[i]
		}
	}
	return best
}
