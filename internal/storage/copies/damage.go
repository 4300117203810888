package copies

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// MaxDamaged is how many damaged copies a node remembers. The scrubber finds the rest again.
const MaxDamaged = 4096

// damage is the set of copies that this node owes and could not read.
type damage struct {
	mu       sync.Mutex
	copies   map[disk.Copy]struct{}
	complain rate.Sometimes
}

func (d *damage) add(c disk.Copy) (added bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, known := d.copies[c]; known || len(d.copies) >= MaxDamaged {
		return false
	}
	if d.copies == nil {
		d.copies = map[disk.Copy]struct{}{}
	}
	d.copies[c] = struct{}{}
	return true
}

func (d *damage) has(c disk.Copy) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known := d.copies[c]
	return known
}

func (d *damage) forget(c disk.Copy) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.copies, c)
}

// Damaged lists the copies that this node still owes and that a read found bad or missing.
func (s *Service) Damaged() []disk.Copy {
	s.damage.mu.Lock()
	all := slices.Collect(maps.Keys(s.damage.copies))
	s.damage.mu.Unlock()
	return slices.DeleteFunc(all, func(c disk.Copy) bool {
		_, owed, err := s.Owes(c)
		if !owed && err == nil {
			s.damage.forget(c)
		}
		return !owed
	})
}

// DamageCount is a cheap upper bound on the length of Damaged.
func (s *Service) DamageCount() int {
	s.damage.mu.Lock()
	defer s.damage.mu.Unlock()
	return len(s.damage.copies)
}

// Check reads a copy from the disk in the background, and returns its size if it is sound.
// A bad one shows up in Damaged.
func (s *Service) Check(ctx context.Context, c disk.Copy) (int, error) {
	defer s.traffic.Begin(ctx, true)()
	body, err := s.readOwn(c, 0)
	if err != nil {
		return 0, err
	}
	defer body.Release()
	return len(body.Bytes()), nil
}

func (s *Service) readOwn(c disk.Copy, quick media.Checksum) (*buffer.Buffer, error) {
	body, err := s.cfg.Store.Read(c, quick)
	s.noteRead(c, err)
	return body, err
}

// noteRead leaves a damaged file where it is: a fresh copy replaces it, or the sweep takes it.
func (s *Service) noteRead(c disk.Copy, err error) {
	if err == nil {
		s.damage.forget(c) // its fault has passed
	}
	if err == nil || errors.Is(err, disk.ErrStalled) || disk.OutOfFiles(err) {
		return
	}
	if _, owed, _ := s.Owes(c); owed && s.damage.add(c) {
		s.metrics.damaged.Inc()
		s.damage.complain.Do(func() { s.log.Warn("a copy is damaged and will be replaced", "error", err) })
	}
}
