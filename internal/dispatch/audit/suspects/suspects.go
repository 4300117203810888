// Package suspects keeps the list of titles that may have wrong bytes, because a node that erred worked on them.
//
// The list is in the ledger, since it must outlive that node. It has one setting for each track. A title
// leaves it once its current revision has none of those tracks, as after an import with --reencode.
package suspects

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	prefix = ledger.SuspectPrefix
	// maxDropped bounds the stale settings that one command deletes.
	maxDropped = 1024
)

// Ledger is what the list reads of the replicated state.
type Ledger interface {
	Settings(prefix string) []ledger.Setting
	CatalogVersion() uint64
	RevisionWith(media.TitleID) (*media.Title, bool, error)
}

// List reads and adds to the suspects.
type List struct {
	Ledger Ledger
	Commit func(context.Context, ledger.Command) (*ledger.Result, error)

	mu   sync.Mutex
	last reading
}

// A reading costs a look-up for each track, and the page asks every second. So it is kept until its inputs change.
type reading struct {
	catalogue uint64
	settings  []ledger.Setting

	titles []media.TitleID
	stale  []ledger.Setting // without values, so that they delete
}

// Add records that a node which erred has worked on some tracks.
func (l *List) Add(ctx context.Context, node member.ID, tracks []media.TitleID) error {
	stale := l.read().stale
	settings := slices.Clone(stale[:min(len(stale), maxDropped)])
	for _, name := range tracks {
		if l.plays(name) {
			settings = append(settings, ledger.Setting{Name: prefix + string(name), Value: []byte(node.String())})
		}
	}
	_, err := l.Commit(ctx, ledger.Command{Settings: settings})
	return err
}

// Titles lists the suspects in order. The caller must not modify the result.
func (l *List) Titles() []media.TitleID { return l.read().titles }

func (l *List) read() reading {
	l.mu.Lock()
	defer l.mu.Unlock()
	catalogue, settings := l.Ledger.CatalogVersion(), l.Ledger.Settings(prefix)
	sameName := func(a, b ledger.Setting) bool { return a.Name == b.Name }
	if catalogue == l.last.catalogue && slices.EqualFunc(settings, l.last.settings, sameName) {
		return l.last
	}
	l.last = reading{catalogue: catalogue, settings: settings}
	titles := map[media.TitleID]bool{}
	for _, s := range settings {
		name := media.TitleID(strings.TrimPrefix(s.Name, prefix))
		if l.plays(name) {
			titles[name.Base()] = true
		} else {
			l.last.stale = append(l.last.stale, ledger.Setting{Name: s.Name})
		}
	}
	l.last.titles = slices.Sorted(maps.Keys(titles))
	return l.last
}

// plays reports whether a title's current revision lists a track, or may.
func (l *List) plays(name media.TitleID) bool {
	revision, listed, err := l.Ledger.RevisionWith(name)
	if err != nil {
		return true
	}
	return listed && !revision.IsRetired()
}
