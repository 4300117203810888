package decisions

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"reflect"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/ledger/readlease"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	frameTitles = 2000
	// slack is how far the file may grow beyond twice its size after a rewrite, before the next one.
	slack = 1 << 20
)

// MergeInto hands the file to take, unless the ledger has been through all of it. Take must return only
// once the ledger has it. Old says that the credentials are in a note of release 0.4, which lists no revocations.
func (f *File) MergeInto(l *ledger.Ledger, take func(source merge.Source, old bool) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.load() != nil { // the disk reports its own faults, and every other node has a file too
		return nil
	}
	f.passOldDeletions(l)
	if !f.summary.isIn(l) {
		source, err := f.source()
		if err != nil {
			return err
		}
		fork, err := l.ForkOf(f.summary.nonces, f.summary.State)
		if err != nil {
			return err
		}
		if err := take(fork.Source(source), f.oldCredentials); err != nil {
			return err
		}
		f.summary.Heads, f.size = nil, 0 // the ledger may have needed none of it, and so not say that it follows
	}
	f.merged.Store(true)
	return nil
}

// ErrUnmerged keeps a file from a ledger that lacks some of it.
var ErrUnmerged = errors.New("the ledger has not merged this disk's decisions yet")

// Update makes the file hold, durably, all of the ledger's restrictions, tombstones and credentials.
func (f *File) Update(l *ledger.Ledger) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.load(); err != nil {
		return err
	}
	if stamped, err := l.HasTerms(); !stamped {
		return err
	}
	err := f.update(l, true)
	if isFull(err) {
		err = f.update(l, false)
	}
	f.reserve(l.TitleCount())
	return err
}

func (f *File) update(l *ledger.Ledger, hasRoom bool) (err error) {
	changed, catalog, known := l.ChangedSince(f.catalog)
	view, err := l.View()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	if view.CatalogVersion != catalog { // a change came between the two reads
		changed, _, known = l.ChangedSince(f.catalog)
	}
	fork, err := l.ForkOf(f.summary.nonces, f.summary.State)
	if err != nil {
		return err
	}
	if !merge.NewOrder(view.Trail).Past(view.Head).CoversAll(fork.Stamps(f.summary.Heads)) {
		return ErrUnmerged
	}
	sameLog := fork == (merge.Fork{}) && f.endsIn(l)
	sameForm := f.version == view.Version // a higher version may keep more of titles that have not changed
	if known && sameLog && sameForm && f.size > 0 && f.size < 2*f.base+slack {
		return f.append(view, changed)
	}
	if !hasRoom && sameLog && f.size > 0 {
		return f.appendDifferences(view)
	}
	return f.rewrite(view)
}

// endsIn reports whether the last frame came from the ledger's own log, so that its versions of the catalogue apply.
func (f *File) endsIn(l *ledger.Ledger) bool {
	if len(f.summary.Heads) != 1 {
		return false
	}
	reached, _ := l.Reached(f.summary.Heads[0]) // a failed read counts as no
	return reached == f.summary.Heads[0].Index
}

func (f *File) append(view *ledger.View, changed []media.TitleID) error {
	for i := range changed {
		changed[i] = changed[i].Base()
	}
	slices.Sort(changed)
	ids := func(yield func(media.TitleID, error) bool) {
		for _, id := range slices.Compact(changed) {
			if !yield(id, nil) {
				return
			}
		}
	}
	var written []frame
	size := f.size
	for next, err := range framesOf(view, ids, f.summary) {
		if err != nil {
			return err
		}
		news := len(changed) + len(next.State.Trail) + len(next.State.Credentials) + len(next.Successions) + len(next.Joins)
		if news == 0 && next.Doubts == nil && reflect.DeepEqual(next.Leases, f.summary.leases) {
			return nil
		}
		data := next.encode()
		f.size = 0 // until the last frame is written, its end may be torn
		if err := f.store.AppendNote(fileName, data, true); err != nil {
			return err
		}
		next.Titles = nil
		written, size = append(written, next), size+len(data)
	}
	f.size = size
	f.take(written)
	return nil
}

// nextName is the file's while it is being rewritten.
const nextName = fileName + ".next"

// writeNext writes all that a view has under nextName, and gives the frames without their titles.
func (f *File) writeNext(view *ledger.View) (written []frame, size int, _ error) {
	for next, err := range framesOf(view, view.IDs(), summary{}) {
		if err != nil {
			return nil, 0, err
		}
		data := next.encode()
		if size == 0 {
			err = f.store.WriteNote(nextName, data)
		} else {
			err = f.store.AppendNote(nextName, data, true)
		}
		if err != nil {
			return nil, 0, err
		}
		next.Titles = nil
		written, size = append(written, next), size+len(data)
	}
	return written, size, nil
}

func (f *File) rewrite(view *ledger.View) error {
	frames, size, err := f.writeNext(view)
	if err == nil {
		f.size, f.reserved = 0, 0 // if this fails, either file may be there
		err = f.store.RenameNote(nextName, fileName)
	}
	if err != nil {
		_ = f.store.RemoveNote(nextName) // or else the next rewrite replaces it
		return err
	}
	f.summary, f.size, f.base = summary{}, size, size
	f.take(frames)
	if f.hasOld {
		err = removeOldNotes(f.store)
		f.hasOld, f.oldCredentials, f.foreign = err != nil, false, f.foreign && err != nil
	}
	return err
}

// framesOf gives some titles, and the links and credentials that a file lacks. The trail comes first, since it
// orders the rest. The head comes last, since it promises all before it.
func framesOf(view *ledger.View, ids iter.Seq2[media.TitleID, error], has summary) iter.Seq2[frame, error] {
	return func(yield func(frame, error) bool) {
		state := merge.State{Trail: view.Trail.Without(has.Trail)}
		for id, idErr := range ids {
			title, err := view.Restrictions(id)
			title = title.WithHolds()
			if err := errors.Join(idErr, err); err != nil {
				yield(frame{}, err)
				return
			}
			if !title.IsEmpty() {
				state.Titles = append(state.Titles, title)
			}
			if len(state.Titles) < frameTitles {
				continue
			}
			if !yield(newFrame(state, 0), nil) {
				return
			}
			state = merge.State{Titles: state.Titles[:0]}
		}
		yield(lastFrame(view, state, has))
	}
}

// credentialsToCompare has all of a view's that the file may lack. A file with a head is only ever added to from the
// log that has that head.
func (s summary) credentialsToCompare(view *ledger.View) (merge.Credentials, error) {
	if len(s.Heads) == 0 {
		return view.Credentials()
	}
	return view.CredentialsAfter(s.Heads[0].Index)
}

func lastFrame(view *ledger.View, state merge.State, has summary) (frame, error) {
	credentials, err := has.credentialsToCompare(view)
	for name, value := range credentials {
		if slices.Equal(value, has.Credentials[name]) {
			delete(credentials, name)
		}
	}
	state.Credentials, state.Heads = credentials, []merge.Stamp{view.Head}
	nonces, noncesErr := view.Nonces(has.nonces.End())
	last := newFrame(state, view.CatalogVersion)
	last.Nonces, last.Version = &nonces, view.Version
	last.Leases = new(readlease.RecordOf(view))
	if doubts, _ := view.Setting(ledger.DoubtsSetting); !bytes.Equal(doubts, has.doubts) {
		last.Doubts = doubts
	}
	if successions, _ := view.Setting(ledger.Successions); !bytes.Equal(successions, has.successions) {
		last.Successions = successions
	}
	if joins := view.Joins(); !maps.Equal(joins, has.joins) {
		last.Joins = joins
	}
	return last, errors.Join(err, noncesErr)
}
