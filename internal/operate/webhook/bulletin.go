package webhook

import (
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/ledger"
)

// The facts of a million titles take over a hundred megabytes, so all couriers share them. Yet a courier must not
// see a fact change between two of its looks: it could post a takedown before that holds on every node.
// So each look gives it a copy-on-write clone.

// factTree has the facts in order of their subjects.
type factTree struct{ *btree.BTreeG[*fact] }

func newFactTree() factTree {
	return factTree{btree.NewG(16, func(a, b *fact) bool {
		if a.Data.ID != b.Data.ID {
			return a.Data.ID < b.Data.ID
		}
		return a.Type != warm && b.Type == warm
	})}
}

func (f *fact) subject() subject { return subject{Title: f.Data.ID, Warmth: f.Type == warm} }

// key sorts where the subject's fact does.
func (s subject) key() *fact {
	var key fact
	key.Data.ID = s.Title
	if s.Warmth {
		key.Type = warm
	}
	return &key
}

// of gives the zero fact if there is none.
func (t factTree) of(s subject) fact {
	if found, holds := t.Get(s.key()); holds {
		return *found
	}
	return fact{}
}

func (t factTree) subjects() []subject {
	all := make([]subject, 0, t.Len())
	for f := range t.Ascend {
		all = append(all, f.subject())
	}
	return all
}

// bulletin follows the catalogue for all of a node's couriers. It holds nothing while there is none.
type bulletin struct {
	ledger *ledger.Ledger

	mu     sync.Mutex
	titles *titles
	unread map[*courier][][]subject // what has changed since each one's last look
}

func newBulletin(l *ledger.Ledger) *bulletin {
	return &bulletin{ledger: l, titles: newTitles(l), unread: map[*courier][][]subject{}}
}

// look gives the present facts, and the subjects that are new to a courier, some perhaps twice.
func (b *bulletin) look(reader *courier) (_ factTree, news []subject, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	changed, err := contain.Get(b.titles.refresh)
	if err != nil {
		b.titles = newTitles(b.ledger)
		return factTree{}, nil, err
	}
	if len(changed) > 0 {
		for each := range b.unread {
			b.unread[each] = append(b.unread[each], changed)
		}
	}
	if unread, hasLooked := b.unread[reader]; hasLooked {
		news = slices.Concat(unread...)
	} else {
		news = b.titles.facts.subjects()
	}
	b.unread[reader] = nil
	return factTree{b.titles.facts.Clone()}, news, nil
}

// leave follows a courier's last look.
func (b *bulletin) leave(reader *courier) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.unread, reader)
	if len(b.unread) == 0 {
		b.titles = newTitles(b.ledger)
	}
}
