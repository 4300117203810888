package ledger

import "github.com/wick-cluster/wick/internal/media"

// Nearly every claim is for a segment with no record, and proving a key absent costs the store a
// read at each of its levels. But claims come in runs along a title, so Apply reads a window of
// neighbouring segments once and keeps it up to date.
const (
	windowSize     = 256
	windowsPerTurn = 1 << 14
)

// window says which of windowSize consecutive segments have a record.
type window struct {
	segments uint32 // in the whole rendition
	bits     [windowSize / 8]byte
}

func (w *window) has(index uint32) bool { return w.bits[index%windowSize/8]&(1<<(index%8)) != 0 }
func (w *window) add(index uint32)      { w.bits[index%windowSize/8] |= 1 << (index % 8) }

// windowCache holds windows by the key of their first segment. It forgets those that go unused for a turn.
type windowCache struct {
	newer, older map[media.Key]*window
}

func newWindowCache() windowCache { return windowCache{newer: map[media.Key]*window{}} }

// turn may run only when the store has every record. Otherwise a window that was dropped and read
// again would lose some, and then let in a second hash.
func (c *windowCache) turn() {
	if len(c.newer) >= windowsPerTurn {
		c.newer, c.older = map[media.Key]*window{}, c.newer
	}
}

// window gives the window around a segment, or nil if the catalogue has no such segment.
func (t *txn) window(key media.Key) (w *window, err error) {
	cache, first := &t.ledger.windows, key.At(key.Index-key.Index%windowSize)
	if w = cache.newer[first]; w == nil {
		if w = cache.older[first]; w == nil {
			if w, err = t.readWindow(first); w == nil {
				return nil, err
			}
		}
		cache.newer[first] = w
	}
	if key.Index >= w.segments {
		return nil, nil
	}
	return w, nil
}

func (t *txn) readWindow(first media.Key) (*window, error) {
	segments, err := t.segments(first.Title)
	if err != nil || !first.Rendition.Valid() || first.Index >= segments {
		return nil, err
	}
	w := &window{segments: segments}
	if err := t.ledger.eachSaved(first, windowSize, w.add); err != nil {
		return nil, err
	}
	return w, nil
}
