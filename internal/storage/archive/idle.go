package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	usesNote  = "used.1" // for each copy, a tag and a moment. Damage can only change the order of evictions.
	entrySize = 8 + 4
	saveEvery = 5 * time.Minute

	idlePath    = "/archive/v1/idle"
	idleTimeout = 2 * time.Second
)

type (
	tag    uint64 // the start of a digest
	moment uint32 // Unix seconds
)

func tagOf(c disk.Copy) tag { return tag(binary.BigEndian.Uint64(c.Digest[:])) }

func now() moment { return moment(time.Now().Unix()) }

// uses knows when each copy on this node was last stored or watched. Its methods do nothing on nil.
type uses struct {
	mu   sync.Mutex
	last map[tag]moment
	// unknown is the time of a copy with no entry, which came after the note was last written.
	unknown moment
}

func loadUses(store *disk.Store) *uses {
	data, _ := store.ReadNote(usesNote) // without it, all copies are as old as each other
	u := &uses{last: make(map[tag]moment, len(data)/entrySize), unknown: now()}
	for ; len(data) >= entrySize; data = data[entrySize:] {
		u.last[tag(binary.BigEndian.Uint64(data))] = min(moment(binary.BigEndian.Uint32(data[8:])), u.unknown)
	}
	return u
}

func (u *uses) encode() []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	data := make([]byte, 0, len(u.last)*entrySize)
	for t, at := range u.last {
		data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(data, uint64(t)), uint32(at))
	}
	return data
}

// at gives zero for a copy that it does not know.
func (u *uses) at(t tag) moment {
	if u == nil {
		return 0
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.last[t]
}

// set forgets a copy when given zero.
func (u *uses) set(t tag, at moment) {
	if u == nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.last[t] = at
	if at == 0 {
		delete(u.last, t)
	}
}

// uses is nil while the node evicts nothing, which saves the memory.
func (a *Archive) uses() *uses {
	if a.location() == "" {
		return nil
	}
	return a.loadedUses()
}

// Used says that this node has stored its copy, or read it for a viewer.
func (a *Archive) Used(c disk.Copy) { a.uses().set(tagOf(c), now()) }

// Forget says that a copy has left this node.
func (a *Archive) Forget(c disk.Copy) { a.uses().set(tagOf(c), 0) }

// KeepUses writes down when the copies were last used, now and then and when ctx ends.
func (a *Archive) KeepUses(ctx context.Context) {
	for running := true; running; {
		running = sleep.For(ctx, saveEvery)
		used := a.uses()
		if used == nil || a.cfg.Store.Stalled() {
			continue
		}
		if err := a.cfg.Store.WriteNote(usesNote, used.encode()); err != nil {
			a.log.Warn("could not write down when the copies were last watched", "error", err)
		}
	}
}

// serveIdle gives each copy's age in seconds, or -1. Ages need no agreement between clocks.
func (a *Archive) serveIdle(_ context.Context, _ member.ID, tags []tag) ([]int64, error) {
	ages, present := make([]int64, len(tags)), now()
	for i, t := range tags {
		ages[i] = -1
		if a.uses().at(t) != 0 {
			ages[i] = max(0, int64(present)-int64(a.uses().at(t)))
		}
	}
	return ages, nil
}

// Idlest finds the copies that nobody has watched for longest, among those that it is offered.
type Idlest struct {
	archive    *Archive
	limit      int
	candidates []candidate
}

type candidate struct {
	disk.Copy
	size    uint32
	partner member.ID
	used    moment
}

// Idlest begins a search for at most so many copies. The archive must be Writable.
func (a *Archive) Idlest(limit int) *Idlest { return &Idlest{archive: a, limit: limit} }

// Offer adds a copy, with the live node that has the other, or None.
func (s *Idlest) Offer(c disk.Copy, size uint32, partner member.ID) {
	u := s.archive.loadedUses()
	s.candidates = append(s.candidates, candidate{c, size, partner, cmp.Or(u.at(tagOf(c)), u.unknown)})
	if len(s.candidates) == 2*s.limit {
		s.trim()
	}
}

func (s *Idlest) trim() {
	slices.SortFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.used, b.used) })
	s.candidates = s.candidates[:min(len(s.candidates), s.limit)]
}

// Pick gives the idlest copies that make up so many bytes, less those that viewers have watched
// more lately at the other holder. The next search knows of those. Both holders may pick a
// segment, so each begins with its own half.
func (s *Idlest) Pick(ctx context.Context, bytes uint64) (picked []disk.Copy) {
	s.trim()
	byPartner, newest := map[member.ID][]tag{}, moment(0)
	for i, c := range s.candidates {
		if bytes == 0 {
			s.candidates = s.candidates[:i]
			break
		}
		bytes, newest = bytes-min(bytes, uint64(c.size)), c.used
		byPartner[c.partner] = append(byPartner[c.partner], tagOf(c.Copy))
	}
	delete(byPartner, member.None)
	var asking sync.WaitGroup
	for partner, tags := range byPartner {
		asking.Go(func() { s.archive.learnUses(ctx, partner, tags) })
	}
	asking.Wait()
	var partners []disk.Copy
	for _, c := range s.candidates {
		switch {
		case s.archive.uses().at(tagOf(c.Copy)) > newest+1: // the two holders round apart
		case (c.Digest[0]%2 == 0) == (s.archive.cfg.Net.Self() < c.partner):
			partners = append(partners, c.Copy)
		default:
			picked = append(picked, c.Copy)
		}
	}
	return append(picked, partners...)
}

// learnUses does without the word of a node that is slow to give it.
func (a *Archive) learnUses(ctx context.Context, from member.ID, tags []tag) {
	ctx, cancel := context.WithTimeout(ctx, idleTimeout)
	defer cancel()
	var ages []int64
	if a.cfg.Net.Call(ctx, from, idlePath, tags, &ages) != nil || len(ages) != len(tags) {
		return
	}
	for i, t := range tags {
		if at := now() - moment(ages[i]); ages[i] >= 0 && at > a.uses().at(t) {
			a.uses().set(t, at)
		}
	}
}
