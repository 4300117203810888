package disk

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"
)

// compact gives back the space of packs in which more than the given share is dead, and forgets
// those that are gone.
func (p *packs) compact(waste float64, watch func(func() error) error, rest func(time.Duration) error) error {
	p.compacting.Lock() // an evacuation that is under way may yet put what has since been removed in another pack
	p.mu.Lock()
	all := slices.Collect(maps.Values(p.all))
	p.mu.Unlock()
	p.compacting.Unlock()

	var errs []error
	for _, k := range all {
		if _, err := p.disk.Stat(k.path); errors.Is(err, fs.ErrNotExist) || p.sparse(k, waste) {
			began := time.Now()
			errs = append(errs, watch(func() error { return p.evacuate(k) }))
			if err := rest(time.Since(began)); err != nil {
				return err
			}
		}
	}
	return errors.Join(errs...)
}

func (p *packs) sparse(k *pack, waste float64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	empty := k.live == 0 && k.arriving == 0
	return empty || float64(k.used-k.live) > waste*float64(k.used)
}

// residents lists the copies in a sealed pack once the last has arrived, and reports false if the pack has been dropped.
func (p *packs) residents(k *pack) (map[Copy]extent, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for k.arriving > 0 {
		p.settled.Wait()
	}
	found := map[Copy]extent{}
	for c, at := range p.index {
		if at.pack == k {
			found[c] = at.extent
		}
	}
	return found, p.all[k.path] == k
}

// evacuate deletes a pack once its copies are durable in another. Those that have rotted are
// left behind, and show as missing. With no room for that, it blanks the pack.
func (p *packs) evacuate(k *pack) error {
	p.compacting.Lock()
	defer p.compacting.Unlock()
	p.seal(k)
	residents, listed := p.residents(k)
	if !listed {
		return nil
	}
	if _, err := p.disk.Stat(k.path); err == nil && !p.hasRoomToMove(residents) {
		return p.blank(k, residents)
	}
	old, err := p.disk.salvage(k.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var data []byte
	moved := map[Copy]extent{}
	for c, e := range entries(old) {
		if at, ok := residents[c]; ok && at == e {
			data, moved[c] = appendEntry(data, c, old[e.body:e.body+e.size])
		}
	}
	if len(moved) > 0 {
		err := p.append(data, func(to *pack, start int32) {
			for c, e := range moved {
				if p.index[c].pack == k { // not removed or rewritten meanwhile
					p.set(c, packedAt{to, e.shifted(start)})
				}
			}
		})
		if outOfRoom(err) { // by a quota or for want of an inode, which the free space does not show
			return p.blank(k, residents)
		}
		if err != nil {
			return err
		}
	}
	if err := p.disk.remove(k.path); err != nil {
		return err
	}
	p.drop(k, residents)
	return nil
}

func (p *packs) drop(k *pack, residents map[Copy]extent) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for c := range residents {
		if p.index[c].pack == k {
			p.unset(c)
		}
	}
	delete(p.all, k.path)
	p.used -= int64(k.used)
}
