// Package provenance remembers, beside a node's copies, under which history and plan they were made.
//
// Repair deletes a copy that has no record, since it was never saved. But after a recovery the ledger may simply
// have lost the record, and the copy may be the last one. A missing record proves something only if the copy was
// written in the ledger's own history. So when the history changes, every title on the disk becomes unproven, and
// stays so until all of its copies have records. A copy of an unproven title is never deleted for lack of a record.
//
// Such a copy may be recorded again under its name, which is a hash of all that makes its bytes. A track from
// release 0.4 or older has only its revision's id for a name, which may have stood for other content. So its copies
// are recorded only under the plan that they were made by.
package provenance

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

const (
	historyNote = "history.1" // a SHA-256, then the mark that it covers
	plansNote   = "plans.1"   // lines of a title and its plan's digest; a title's last line counts

	mixed = "mixed" // in place of a digest: the title's copies may be of any plan
	named = "named" // in place of a digest: the name stands for its plan
)

// mark says that all copies were written under History, except those of the unproven titles.
type mark struct {
	History  member.History         `cbor:"1,keyasint"`
	All      bool                   `cbor:"2,keyasint,omitempty"` // every title is unproven
	Unproven map[media.TitleID]bool `cbor:"3,keyasint,omitempty"`
}

// Catalog is what a Book reads of the ledger.
type Catalog interface {
	Title(media.TitleID) (*media.Title, bool, error)
	CatalogVersion() uint64
}

// Book is the provenance of one store's copies. Its methods may be called once the node has caught
// up with the cluster, since only then is the history known.
type Book struct {
	store   *disk.Store
	catalog Catalog
	history func() member.History

	writing sync.Mutex // held while a note is written, and taken before mu
	mu      sync.Mutex
	mark    *mark // nil if there is none; never modified
	plans   map[media.TitleID]plan

	changed chan struct{}
	// inherited has the number of each name's last call of Inherit, of so many calls. Writing guards both.
	inherited map[media.TitleID]uint64
	inherits  uint64
}

type plan struct {
	digest  string
	checked uint64 // the catalogue's version when it was last compared, or zero
}

// Open reads a store's notes. Any that is missing or damaged leaves more unproven, never less.
func Open(store *disk.Store, catalog Catalog, history func() member.History) *Book {
	b := &Book{store: store, catalog: catalog, history: history, plans: map[media.TitleID]plan{}}
	b.changed, b.inherited = make(chan struct{}, 1), map[media.TitleID]uint64{}
	if m := new(mark); b.readChecked(historyNote, m) {
		b.mark = m
	}
	data, _ := store.ReadNote(plansNote)
	for line := range bytes.Lines(data) {
		if id, digest, ok := strings.Cut(strings.TrimSpace(string(line)), " "); ok {
			b.plans[media.TitleID(id)] = plan{digest: digest}
		}
	}
	return b
}

// current needs mu. A mark of another history is as good as none.
func (b *Book) current() (m mark, written bool) {
	if h := b.history(); b.mark == nil || b.mark.History != h {
		return mark{History: h, All: true}, false
	}
	return *b.mark, true
}

func (m mark) isUnproven(id media.TitleID) bool { return m.All || m.Unproven[id] }

// IsUnproven reports whether a title may have copies here from an earlier history.
func (b *Book) IsUnproven(id media.TitleID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	m, _ := b.current()
	return m.isUnproven(id)
}

// Survivors lists the unproven titles whose copies were all made by one known plan.
func (b *Book) Survivors() (ids []media.TitleID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	m, _ := b.current()
	candidates := maps.Keys(m.Unproven)
	if m.All {
		candidates = maps.Keys(b.plans)
	}
	return slices.DeleteFunc(slices.Collect(candidates), func(id media.TitleID) bool {
		return b.plans[id].digest == "" || b.plans[id].digest == mixed
	})
}

// MadeBy reports whether all copies of the title here were made by its present plan.
func (b *Book) MadeBy(title *media.Title) bool {
	if title.ID.Hashed() {
		return true
	}
	digest := ledger.PlanDigest(title.Plan)
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.plans[title.ID].digest == digest
}

// Stored lists the names under which this node has ever stored copies, of the titles that are wanted.
func (b *Book) Stored(wanted func(title media.TitleID) bool) (names []media.TitleID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name := range b.plans {
		if wanted(name.Base()) {
			names = append(names, name)
		}
	}
	return names
}

// Note must precede the writing of a copy. It costs no I/O for a title that was noted before.
func (b *Book) Note(id media.TitleID) error {
	version := b.catalog.CatalogVersion()
	b.mu.Lock()
	_, written := b.current()
	was := b.plans[id]
	b.mu.Unlock()
	planIsNoted := was.digest == named || was.checked == version
	if written && planIsNoted {
		return nil
	}

	b.writing.Lock()
	defer b.writing.Unlock()
	m, err := b.begin()
	if err != nil {
		return err
	}
	b.mu.Lock()
	was = b.plans[id]
	b.mu.Unlock()
	digest, err := b.digestOf(id, was.digest, m.isUnproven(id))
	if digest == "" {
		return err
	}
	if digest != was.digest { // a first line may be lost, but an outdated one must not outlive a power cut
		if err := b.store.AppendNote(plansNote, fmt.Appendf(nil, "\n%s %s", id, digest), was.digest != ""); err != nil {
			return fmt.Errorf("note the plan of %s: %w", id, err)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.plans[media.TitleID(strings.Clone(string(id)))] = plan{digest, version}
	return nil
}

// digestOf is what to note of a name's plan. It is empty if this replica lags: a survey will then note the title.
func (b *Book) digestOf(id media.TitleID, noted string, unproven bool) (string, error) {
	if id.Hashed() {
		return named, nil
	}
	title, known, err := b.catalog.Title(id)
	switch {
	case err != nil:
		return "", err
	case known && !unproven,
		known && ledger.PlanDigest(title.Plan) == noted:
		return ledger.PlanDigest(title.Plan), nil
	case unproven:
		return mixed, nil
	}
	return "", nil
}

// begin makes sure that the disk names the present history. It needs writing.
func (b *Book) begin() (mark, error) {
	b.mu.Lock()
	m, written := b.current()
	b.mu.Unlock()
	if written {
		return m, nil
	}
	m.All = !b.store.Empty()
	return m, b.write(m)
}

func (b *Book) write(m mark) error {
	if err := b.writeChecked(historyNote, m); err != nil {
		return fmt.Errorf("note the cluster's history: %w", err)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mark = &m
	for id, p := range b.plans {
		b.plans[id] = plan{digest: p.digest}
	}
	select {
	case b.changed <- struct{}{}:
	default:
	}
	return nil
}

// Changed rings, for one listener, when other titles have become unproven or proven.
func (b *Book) Changed() <-chan struct{} { return b.changed }

// Inherit makes a name unproven, since another node's copy of it has just been stored here.
func (b *Book) Inherit(name media.TitleID) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	m, err := b.begin()
	b.inherits++
	b.inherited[name] = b.inherits
	if err != nil || m.isUnproven(name) {
		return err
	}
	unproven := map[media.TitleID]bool{name: true}
	maps.Copy(unproven, m.Unproven)
	return b.write(mark{History: m.History, Unproven: unproven})
}

func (b *Book) readChecked(name string, into any) bool {
	data, _ := b.store.ReadNote(name)
	var sum media.Digest
	body := data[copy(sum[:], data):]
	return media.Sum(body) == sum && codec.Unmarshal(body, into) == nil
}

func (b *Book) writeChecked(name string, value any) error {
	body, _ := cbor.Marshal(value) // notes are plain data
	sum := media.Sum(body)
	return b.store.WriteNote(name, append(sum[:], body...))
}

// Review begins a walk over the whole store. If that completes, the caller passes to done the titles
// that still have an unproven copy, and all others count as proven from then on.
func (b *Book) Review() (done func(unrecorded map[media.TitleID]bool) error) {
	b.writing.Lock()
	history, inherits := b.history(), b.inherits
	b.writing.Unlock()
	return func(found map[media.TitleID]bool) error {
		b.writing.Lock()
		defer b.writing.Unlock()
		unrecorded := map[media.TitleID]bool{}
		maps.Copy(unrecorded, found)
		for name, call := range b.inherited {
			if call > inherits { // the walk may have missed it
				unrecorded[name] = true
			}
		}
		b.mu.Lock()
		m, _ := b.current()
		b.mu.Unlock()
		unchanged := !m.All && maps.Equal(m.Unproven, unrecorded)
		if m.History != history || unchanged {
			return nil
		}
		return b.write(mark{History: history, Unproven: unrecorded})
	}
}

// Remembers reports whether the node has stored or described any title. It may be called at any time.
func (b *Book) Remembers() bool {
	return len(b.Stored(func(media.TitleID) bool { return true })) > 0
}
