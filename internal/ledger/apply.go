package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// minCopies is how many nodes must hold a segment for it to count as saved.
const minCopies = 2

// Apply runs the log entry at index, which was written in the given term. Nil data stands for an
// entry that is not a command. The result is a *Result. A malformed command changes nothing and is
// no error; after an error this replica can't go on.
func (l *Ledger) Apply(index member.LogIndex, term member.Epoch, data []byte) (any, error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	result, err := l.apply(index, term, data)
	if err != nil {
		return nil, fmt.Errorf("apply entry %d: %w", index, err)
	}
	return result, nil
}

func (l *Ledger) apply(index member.LogIndex, term member.Epoch, data []byte) (*Result, error) {
	if applied := l.Applied(); index <= applied {
		return nil, fmt.Errorf("the ledger is already at %d", applied)
	}
	e, result := &entry{}, &Result{}
	if len(data) > 0 {
		switch decoded, err := decodeEntry(data); {
		case errors.Is(err, ErrNewerFormat):
			return nil, err
		case err != nil:
			result.Refused = "malformed command: " + err.Error()
		default:
			e = decoded
		}
	}

	e, err := l.admit(e, term, result)
	if err != nil {
		return nil, err
	}

	t := l.begin(index, term, e)
	if err := t.run(e, result); err != nil {
		return nil, err
	}
	if t.batch != nil {
		if err := l.write(t.batch, &t.state); err != nil {
			return nil, err
		}
	}
	if t.change.Catalog {
		l.titles.forget(t.change.Titles, false)
		l.changes.add(t.catalogVersion, t.change.Titles)
	}
	next := t.state
	l.state.Store(&next)
	l.lastTerm.Store(uint64(term))
	if len(data) > 0 {
		l.announce(t.change)
	}
	return result, nil
}

// admit gives what is to be run of an entry: nothing of a repeat, and only the bookkeeping of one whose conditions fail.
func (l *Ledger) admit(e *entry, term member.Epoch, result *Result) (*entry, error) {
	if repeat, err := l.earlierResult(e, result); repeat || err != nil {
		return &entry{}, err
	}
	if repeat, err := l.repeatsKey(e, result); repeat || err != nil {
		return &entry{}, err
	}
	if e.Step != nil {
		part, err := l.openStep(e, result)
		if err != nil {
			return nil, err
		}
		e = part
	}
	if met, err := l.holds(e); !met || err != nil || !l.authorized(e, term) {
		result.Refused = Unmet
		return &entry{Nonce: e.Nonce, Step: e.Step}, err
	}
	if e.Growth != nil && l.state.Load().promisedTitles()+e.Growth.Adds > e.Growth.Limit {
		result.Refused = fmt.Sprintf("with the imports that are under way, the cluster would pass its limit of %d titles", e.Growth.Limit)
		return &entry{Nonce: e.Nonce, Step: e.Step}, nil
	}
	return e, nil
}

// txn is one entry on its way into the store.
type txn struct {
	state  // as the entry leaves it
	ledger *Ledger
	term   member.Epoch
	batch  batch // nil if the entry can wait among the recent records
	change Change
	// pins has those that the entry's withdrawals and deletions take away, and that its new revisions take over.
	pins []Setting

	key []byte // scratch
}

func (l *Ledger) begin(index member.LogIndex, term member.Epoch, e *entry) *txn {
	t := &txn{state: *l.state.Load(), ledger: l, term: term, change: Change{Index: index}}
	t.applied = index
	if len(e.Claims)+len(e.Moves)+len(e.Adopt)+len(e.Evict)+len(e.Reassign)+len(e.Prune)+len(e.Erase) > 0 {
		t.held = slices.Clone(t.held)
		t.change.Saved = make([]media.Key, 0, len(e.Claims))
	}
	writesKeys := len(e.Boots)+len(e.Voids)+len(e.Settings)+len(e.Erase)+len(e.Nonce)+len(e.Once) > 0
	if writesKeys || e.Shares != nil || e.changesCatalog() || e.changesStaged() || e.version > t.version || l.recent.full() {
		t.batch = l.newBatch(importSize(e))
	}
	return t
}

func (t *txn) run(e *entry, result *Result) (err error) {
	t.version = max(t.version, e.version)
	if e.old != nil {
		if err := t.runOld(e, result); err != nil {
			return err
		}
	}
	if err := t.changeCatalog(e, result); err != nil {
		return err
	}
	if err := t.erase(e.Erase); err != nil {
		return err
	}
	t.noteBoots(e.Boots)
	t.void(e.Voids)
	settings, err := t.decideSwitches(e, result)
	if err != nil {
		return err
	}
	t.changeSettings(slices.Concat(settings, t.pins))
	t.writeShares(e.Shares)
	t.forgetReads()
	if len(e.Adopt)+len(e.Claims)+len(e.Moves)+len(e.Evict)+len(e.Reassign)+len(e.Prune) > 0 {
		if err := t.changeRecords(e, result); err != nil {
			return err
		}
	}
	result.Answer = append(result.Answer, e.Answer...)
	if err := errors.Join(t.changeStaged(e, result), t.rememberKey(e, result)); err != nil {
		return err
	}
	return t.remember(e.Nonce, result)
}

func (t *txn) changeRecords(e *entry, result *Result) (err error) {
	result.Adopted, err = judge(e.Adopt, t.adopt)
	if err != nil {
		return err
	}
	switch {
	case e.old != nil && t.ledger.Version() < member.Version5:
		result.Claims, err = t.judgeOldClaims(e)
	case !t.mayClaim(e):
		result.Claims = slices.Repeat([]Verdict{StaleEpoch}, len(e.Claims))
	default:
		result.Claims, err = judge(e.Claims, t.claim)
	}
	if err != nil {
		return err
	}
	result.Moves, err = judge(e.Moves, t.move)
	if err != nil {
		return err
	}
	result.Evicted, err = judge(e.Evict, t.evict)
	if err != nil {
		return err
	}
	result.Reassigned, err = judge(e.Reassign, t.reassign)
	if err != nil {
		return err
	}
	return t.prune(e.Prune, &result.Pruned)
}

func judge[T any](requests []T, rule func(*T) (Verdict, error)) ([]Verdict, error) {
	verdicts := slices.Grow([]Verdict(nil), len(requests))
	for i := range requests {
		v, err := rule(&requests[i])
		if err != nil {
			return nil, err
		}
		verdicts = append(verdicts, v)
	}
	return verdicts, nil
}

func (t *txn) noteBoots(notes []BootNote) {
	for _, n := range notes {
		last := t.boots[n.Node]
		upToDate := n.Seen == 0 || n.Seen >= last.noted
		if n.Node != member.None && n.Boot != last.boot && upToDate {
			t.writeBoot(n.Node, bootEntry{boot: n.Boot, noted: t.applied})
		}
	}
}

func (t *txn) void(voids []Void) {
	for _, v := range voids {
		if b, noted := t.boots[v.Node]; noted && v.Boot == b.boot && v.Through > b.voided {
			b.voided = v.Through
			t.writeBoot(v.Node, b)
		}
	}
}

func (t *txn) writeBoot(node member.ID, b bootEntry) {
	if !t.change.Boots {
		t.boots, t.change.Boots = maps.Clone(t.boots), true
	}
	t.boots[node] = b
	t.batch.set(bootKey(node), appendNumbers(nil, uint64(b.boot), uint64(b.noted), uint64(b.voided)))
}

// WebhookStatePrefix starts the settings that say what a webhook was told. They change several times a second, and
// only their writer reads them. So they do not count as Change.Settings, on which every node rechecks its connections.
const WebhookStatePrefix = "webhook-state/"

// AudiencePrefix starts those that keep what viewers watch. Every deputy writes some, and they do not count either.
const AudiencePrefix = "audience/"

func (t *txn) changeSettings(settings []Setting) {
	if len(settings) == 0 {
		return
	}
	t.settings = t.settings.clone()
	for _, s := range settings {
		if !strings.HasPrefix(s.Name, WebhookStatePrefix) && !strings.HasPrefix(s.Name, AudiencePrefix) {
			t.change.Settings = true
		}
		if old, wasSet := t.settings.lookup(s.Name); wasSet != (s.Value != nil) || !bytes.Equal(old, s.Value) {
			t.change.Altered = append(t.change.Altered, s)
		}
		t.settings.put(s)
		if s.Value == nil {
			t.batch.remove(settingKey(s.Name))
		} else {
			t.batch.set(settingKey(s.Name), s.Value)
		}
	}
}

// holds reports whether an entry's conditions are met.
func (l *Ledger) holds(e *entry) (bool, error) {
	if e.old != nil {
		if met, err := l.holdsOld(e.old); !met || err != nil {
			return false, err
		}
	}
	isReached := func(c Count) bool { return len(l.Settings(c.Prefix)) >= c.Settings }
	return l.state.Load().meets(e.If) && !slices.ContainsFunc(e.IfFewer, isReached), nil
}

// claim is the rule that makes a segment saved. It accepts a claim only if the claim's epoch is the Raft
// term of its entry, which shuts out work that a deposed coordinator ordered. The check is made here
// because only here are the check and the write one atomic step.
func (t *txn) claim(c *plainClaim) (Verdict, error) {
	if c.Epoch != t.term {
		return StaleEpoch, nil
	}
	holders := t.addHoldersWithReceipts(make([]member.ID, 0, minCopies), c.Receipts)
	return t.create(c.Key, Record{Digest: c.Digest, Size: c.Size, Epoch: c.Epoch, Holders: holders, Facts: Facts{Checksum: c.Checksum}})
}

func (t *txn) adopt(a *Adoption) (Verdict, error) {
	r := a.Record
	r.Holders = nil
	for _, n := range a.Record.Holders {
		if n != member.None && !slices.Contains(r.Holders, n) {
			r.Holders = append(r.Holders, n)
		}
	}
	if r.Facts.Pruned { // it brings a hash, and no licence to delete a copy
		r.Holders, r.Facts.Archived, r.Facts.PrunedIn = nil, false, member.Unnamed
	}
	return t.create(a.Key, r)
}

// create is the only way in which a segment gets a hash. The first one wins.
func (t *txn) create(key media.Key, r Record) (Verdict, error) {
	if t.deleted(key.Title) {
		return Unknown, nil
	}
	saved, err := t.ledger.coverageOf(key.Title)
	if saved == nil {
		return Unknown, err
	}
	place, exists := saved.place(key.Rendition, key.Index)
	if !exists {
		return Unknown, nil
	}
	if saved.has(place) {
		first, _, err := t.ledger.Record(key)
		if first.Digest == r.Digest {
			return Duplicate, err
		}
		return Conflict, err
	}
	var kept Record
	if saved.hasPruned {
		kept, _, err = t.ledger.storedRecord(key)
	}
	switch {
	case err != nil:
		return Unknown, err
	case kept.Facts.Pruned:
		return t.saveAgain(key, kept, r)
	case r.Facts.Pruned:
		t.ledger.coverage.prune(saved, place)
		t.write(key, r)
	case len(r.Holders) < minCopies && !r.Evicted():
		return BadCopies, nil
	default:
		t.addRecord(key, r, saved, place)
	}
	return Accepted, nil
}

func (t *txn) addRecord(key media.Key, r Record, saved *coverage, place uint32) {
	t.write(key, r)
	t.ledger.coverage.add(saved, place)
	t.records++
	t.change.Saved = append(t.change.Saved, key)
}

// move is a compare-and-swap of holders. It needs no epoch: it can't change a segment's bytes.
func (t *txn) move(m *Move) (Verdict, error) {
	r, verdict, err := t.compare(m.Key, m.Digest, m.From)
	if verdict == Unknown && err == nil && len(m.Keep) == 0 && !t.deleted(m.Key.Title) {
		var isPruned bool
		r, isPruned, err = t.ledger.Pruned(m.Key)
		if isPruned { // while it was being encoded again, for a viewer perhaps
			return t.saveAgain(m.Key, r, Record{Digest: m.Digest, Holders: t.addHoldersWithReceipts(nil, m.Add)})
		}
	}
	if verdict != Accepted {
		return verdict, err
	}
	kept := slices.DeleteFunc(slices.Clone(r.Holders), func(n member.ID) bool { return !slices.Contains(m.Keep, n) })
	holders := t.addHoldersWithReceipts(kept, m.Add)
	if len(holders) < minCopies || !containsAll(r.Holders, m.Keep) {
		return BadCopies, nil
	}
	t.swapHolders(m.Key, r, holders)
	return Accepted, nil
}

// compare accepts a record that has the given digest and holders.
func (t *txn) compare(key media.Key, digest media.Digest, holders []member.ID) (Record, Verdict, error) {
	r, saved, err := t.ledger.Record(key)
	switch {
	case err != nil || !saved || t.deleted(key.Title):
		return r, Unknown, err
	case r.Digest != digest:
		return r, Conflict, nil
	case !containsAll(r.Holders, holders) || !containsAll(holders, r.Holders):
		return r, Moved, nil
	}
	return r, Accepted, nil
}

func (t *txn) swapHolders(key media.Key, r Record, holders []member.ID) {
	t.countHolders(key.Rendition, r.Holders, -1)
	r.Holders = holders
	t.write(key, r)
	t.change.Moved = append(t.change.Moved, key)
}

// deleted also knows of this entry's deletions, which the store does not show yet.
func (t *txn) deleted(id media.TitleID) bool {
	_, erasing := t.erasing[id]
	return erasing
}

// addHoldersWithReceipts adds to holders each further node that has a good receipt.
func (t *txn) addHoldersWithReceipts(holders []member.ID, receipts []Receipt) []member.ID {
	for _, r := range receipts {
		current, noted := t.boots[r.Node]
		expired := t.applied > r.Until || current.voided >= r.Until
		if noted && r.Boot == current.boot && !expired && !slices.Contains(holders, r.Node) {
			holders = append(holders, r.Node)
		}
	}
	return holders
}

func containsAll(set, nodes []member.ID) bool {
	return !slices.ContainsFunc(nodes, func(n member.ID) bool { return !slices.Contains(set, n) })
}

func (t *txn) write(key media.Key, r Record) {
	t.countHolders(key.Rendition, r.Holders, 1)
	t.ledger.recent.put(key, r)
}
