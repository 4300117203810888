// Package fading is a map that forgets, at no cost for each entry.
package fading

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Memory is the least time for which an entry is kept: enough for a viewer to ask again. The most is three times that.
const Memory = 2 * media.SegmentLength

// Map holds what was put into it lately. The zero value is empty.
type Map[K comparable, V any] struct {
	// Memory, if it is set, takes the place of the package's.
	Memory time.Duration

	recent, older map[K]V
	turned        time.Time
}

// Get looks a key up.
func (m *Map[K, V]) Get(now time.Time, key K) (value V, ok bool) {
	m.turn(now)
	value, ok = m.recent[key]
	if !ok {
		value, ok = m.older[key]
	}
	return value, ok
}

// Put sets a key's value.
func (m *Map[K, V]) Put(now time.Time, key K, value V) {
	m.turn(now)
	m.recent[key] = value
}

// Delete forgets a key at once.
func (m *Map[K, V]) Delete(key K) {
	delete(m.recent, key)
	delete(m.older, key)
}

// Keys lists each key once, in no order.
func (m *Map[K, V]) Keys(now time.Time) []K {
	m.turn(now)
	keys := slices.Collect(maps.Keys(m.recent))
	for key := range m.older {
		if _, listed := m.recent[key]; !listed {
			keys = append(keys, key)
		}
	}
	return keys
}

func (m *Map[K, V]) turn(now time.Time) {
	memory := cmp.Or(m.Memory, Memory)
	if age := now.Sub(m.turned); m.recent == nil || age >= 2*memory {
		m.older, m.recent, m.turned = nil, map[K]V{}, now
	} else if age >= memory {
		clear(m.older)
		m.older, m.recent, m.turned = m.recent, m.older, now
		if m.recent == nil {
			m.recent = map[K]V{}
		}
	}
}
