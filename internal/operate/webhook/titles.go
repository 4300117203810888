package webhook

import (
	"errors"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/source/renew"
)

// subject is one thing that a receiver is kept up to date on: whether a title plays, or that it is warm.
type subject struct {
	_      struct{} `cbor:",toarray"`
	Title  media.TitleID
	Warmth bool
}

// fact is how a subject stands.
type fact struct {
	api.Event
	// version differs between two facts that each deserve an event, such as two withdrawals with a release between.
	version uint64
}

func newFact(kind string, data api.EventData, decided member.LogIndex) fact {
	hash := fnv.New64a()
	fmt.Fprint(hash, kind, " ", data.Revision, " ", decided)
	if kind == withdrawn { // a title may pass from its embargo to its expiry with no decision
		fmt.Fprint(hash, data.Reason)
	}
	return fact{api.Event{Type: kind, Timestamp: time.Now().UTC(), Data: data}, hash.Sum64()}
}

// titles follows the catalogue. After one walk, it reads only the titles that may have changed.
type titles struct {
	ledger *ledger.Ledger
	facts  factTree
	now    func() time.Time

	changes catalogChanges
	lost    lostTitles
	// A title's facts can also change without the catalogue, if it has a pin, a fault, or a date ahead.
	pinned  []media.TitleID
	faults  map[media.TitleID]string
	dates   map[media.TitleID]media.Date // of each title, the next
	soonest media.Date                   // none of those is earlier
	passed  media.Date                   // the latest date that any fact takes to be over
}

func newTitles(l *ledger.Ledger) *titles {
	return &titles{ledger: l, now: time.Now, changes: catalogChanges{ledger: l}, facts: newFactTree(), dates: map[media.TitleID]media.Date{}}
}

// refresh brings the facts up to date, and lists those that are new. After an error it must not be used again.
func (t *titles) refresh() (changed []subject, _ error) {
	if media.DateOf(t.now()) < t.passed { // the clock was set back
		t.passed, t.changes.walked = 0, false
	}
	ids, err := t.changes.next()
	if err != nil {
		return nil, err
	}
	ids = slices.Concat(ids, t.changedPins(), t.changedFaults(), t.passedDates(), t.lost.readNew(t.ledger))
	for i, id := range ids {
		ids[i] = id.Base()
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		facts, err := t.read(id)
		if err != nil {
			return nil, err
		}
		for _, s := range []subject{{Title: id}, {Title: id, Warmth: true}} {
			next, holds := facts[s]
			if !holds {
				t.facts.Delete(s.key())
			} else if next.version != t.facts.of(s).version {
				t.facts.ReplaceOrInsert(&next)
				changed = append(changed, s)
			}
		}
	}
	return changed, nil
}

// catalogChanges lists the titles that may have changed, which at first are all of them.
type catalogChanges struct {
	ledger  *ledger.Ledger
	walked  bool
	version uint64 // of the catalogue
}

func (c *catalogChanges) next() ([]media.TitleID, error) {
	ids, version, known := c.ledger.ChangedSince(c.version)
	c.version = version
	if known && c.walked {
		return ids, nil
	}
	livingErr := c.ledger.EachTitle(func(title *media.Title) bool {
		ids = append(ids, title.ID)
		return true
	})
	deletedErr := c.ledger.EachDeleted(func(id media.TitleID, _ uint64) { ids = append(ids, id) })
	err := errors.Join(livingErr, deletedErr)
	c.walked = err == nil
	return ids, err
}

// changedPins lists the titles that have lost their pin, as one does once it is wholly saved.
func (t *titles) changedPins() (unpinned []media.TitleID) {
	for _, id := range t.pinned {
		if !t.ledger.IsPinned(id) {
			unpinned = append(unpinned, id)
		}
	}
	t.pinned = nil
	for _, pin := range t.ledger.SettingsUnder(ledger.WarmPrefix, ledger.WarmPreparedPrefix) {
		_, id, _ := strings.Cut(pin.Name, "/")
		t.pinned = append(t.pinned, media.TitleID(id))
	}
	return unpinned
}

// changedFaults lists the titles that have broken or been mended.
func (t *titles) changedFaults() (ids []media.TitleID) {
	before := t.faults
	t.faults = map[media.TitleID]string{}
	for _, fault := range renew.Broken(t.ledger) {
		revision, listed, _ := t.ledger.RevisionWith(fault.Title) // after a failed read, the fault counts
		if listed && revision.Staged {                            // no viewer meets it
			continue
		}
		id := fault.Title.Base()
		t.faults[id] = fault.Reason
		if _, known := before[id]; !known {
			ids = append(ids, id)
		}
	}
	for id := range before {
		if _, lasts := t.faults[id]; !lasts {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *titles) passedDates() (ids []media.TitleID) {
	now := media.DateOf(t.now())
	if now < t.soonest {
		return nil
	}
	t.soonest = math.MaxInt64
	for id, date := range t.dates {
		if date <= now {
			ids = append(ids, id)
		} else {
			t.soonest = min(t.soonest, date)
		}
	}
	return ids
}

func (t *titles) noteDates(title *media.Title, now time.Time) {
	var ahead []media.Date
	for _, date := range []media.Date{title.From, title.Until} {
		if date > media.DateOf(now) {
			ahead = append(ahead, date)
		} else {
			t.passed = max(t.passed, date)
		}
	}
	if len(ahead) > 0 {
		t.dates[title.ID.Base()] = slices.Min(ahead)
		t.soonest = min(t.soonest, slices.Min(ahead))
	}
}

// isAbsent reports whether a title was never imported into this ledger, or is not back yet.
func isAbsent(id media.TitleID, state ledger.TitleState) bool {
	return state.Next == id || state.Missing
}

func (t *titles) read(id media.TitleID) (map[subject]fact, error) {
	titleState, err := t.ledger.TitleState(id)
	if err != nil {
		return nil, err
	}
	delete(t.dates, id)
	title, decided := titleState.Current, titleState.Decided
	if isAbsent(id, titleState) {
		if !t.lost.ids[id] {
			return nil, nil
		}
		return map[subject]fact{{Title: id}: newFact(withdrawn, api.EventData{ID: id, Reason: "lost"}, 0)}, nil
	}
	if title == nil {
		return map[subject]fact{{Title: id}: newFact(gone, api.EventData{ID: id}, decided.Media)}, nil
	}
	if title.Held != "" { // a standing does not say which revision is live
		held, exists, err := t.ledger.Newest(id)
		if !exists {
			return nil, err // if it has just been deleted, the next refresh reads it again
		}
		title = held
	}
	now := t.now()
	t.noteDates(title, now)

	facts := map[subject]fact{}
	data := api.EventData{ID: id, Revision: title.ID.Revision()}
	if wasWarmed := titleState.Warm || titleState.WarmPrepared; wasWarmed && !t.ledger.IsPinned(title.ID) {
		saved, savedErr := t.isSaved(title, titleState)
		pinnedAt, pinErr := t.ledger.Switched(ledger.WarmPrefix + string(title.ID))
		preparedAt, err := t.ledger.Switched(ledger.WarmPreparedPrefix + string(title.ID))
		if err := errors.Join(savedErr, pinErr, err); err != nil {
			return nil, err
		}
		if saved && !title.Withdrawn {
			facts[subject{Title: id, Warmth: true}] = newFact(warm, data, max(pinnedAt, preparedAt))
		}
	}

	kind := ready
	if title.Live != "" { // viewers don't get the staged revision
		data.Revision = title.Live.Revision()
	}
	if fault, isBroken := t.faults[id]; isBroken {
		kind, data.Reason = broken, fault
	}
	if reason := api.StateOf(title, now); reason != api.Available {
		kind, data.Reason = withdrawn, reason
	}
	facts[subject{Title: id}] = newFact(kind, data, max(decided.Withdrawn, decided.From, decided.Until, decided.Held))
	return facts, nil
}

// isSaved reports whether a revision has all that an operator has asked for.
func (t *titles) isSaved(title *media.Title, asked ledger.TitleState) (bool, error) {
	var tracks []media.Track
	if asked.WarmPrepared {
		tracks = prepare.Tracks(t.ledger, &title.Plan)
	}
	if asked.Warm {
		tracks = append(tracks, title.Plan.Tracks()...)
	}
	for _, track := range tracks {
		if track.Standby { // warming leaves those out
			continue
		}
		saved, err := t.ledger.Saved(title.Key(track.Rendition, 0), title.Plan.Segments())
		if err != nil || slices.Contains(saved, false) {
			return false, err
		}
	}
	return true, nil
}
