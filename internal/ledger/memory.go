package ledger

import (
	"bytes"
	"sync"

	"github.com/google/btree"
)

// memoryStore is a store with no disk, goroutine or randomness.
type memoryStore struct {
	mu   sync.Mutex
	tree *btree.BTreeG[pair]
}

type pair struct{ key, value []byte }

func newTree() *btree.BTreeG[pair] {
	return btree.NewG(8, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })
}

func copyPair(key, value []byte) pair { return pair{bytes.Clone(key), append([]byte{}, value...)} }

func (m *memoryStore) get(key []byte) ([]byte, bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, ok := m.tree.Get(pair{key: key})
	return p.value, ok, nil
}

func (m *memoryStore) open(lo, hi []byte) (cursor, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &memoryCursor{m.tree.Clone(), bytes.Clone(lo), hi}, nil
}

func (m *memoryStore) newBatch(int) batch { return &memoryBatch{store: m} }

func (m *memoryStore) replace(fill func(put func(key, value []byte) error) error) error {
	tree := newTree()
	err := fill(func(key, value []byte) error {
		tree.ReplaceOrInsert(copyPair(key, value))
		return nil
	})
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.tree = tree
	return nil
}

func (m *memoryStore) flush() error { return nil }
func (m *memoryStore) close() error { return nil }

type memoryCursor struct {
	tree   *btree.BTreeG[pair]
	lo, hi []byte
}

func (c *memoryCursor) next() (key, value []byte, ok bool) {
	c.tree.AscendRange(pair{key: c.lo}, pair{key: c.hi}, func(p pair) bool {
		key, value, ok = p.key, p.value, true
		return false
	})
	if ok {
		c.lo = justAfter(append(c.lo[:0], key...))
	}
	return key, value, ok
}

func (c *memoryCursor) seek(key []byte) ([]byte, bool, error) {
	c.lo = justAfter(append(c.lo[:0], key...))
	p, ok := c.tree.Get(pair{key: key})
	return p.value, ok, nil
}

func (c *memoryCursor) close() error { return nil }

type memoryBatch struct {
	store  *memoryStore
	writes []pair // a nil value removes the key
}

func (b *memoryBatch) set(key, value []byte) { b.writes = append(b.writes, copyPair(key, value)) }
func (b *memoryBatch) remove(key []byte)     { b.writes = append(b.writes, pair{key: bytes.Clone(key)}) }

func (b *memoryBatch) commit() error {
	b.store.mu.Lock()
	defer b.store.mu.Unlock()
	for _, p := range b.writes {
		if p.value == nil {
			b.store.tree.Delete(p)
		} else {
			b.store.tree.ReplaceOrInsert(p)
		}
	}
	return nil
}
