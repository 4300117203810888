package ledger

import (
	"errors"
	"fmt"
	"maps"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/legacy"
	"github.com/wick-cluster/wick/internal/media"
)

// This file applies the entries of versions 1 to 4 just as 0.4 does. Their changes of the catalogue go by
// the frozen rules of package legacy. Records, boots and settings go by today's rules, which are the same.

// oldEntry is an entry of versions 1 to 4. Its fields never change.
type oldEntry struct {
	legacy.Changes

	Claims    []plainClaim     `cbor:"1,keyasint,omitempty"`
	Moves     []Move           `cbor:"2,keyasint,omitempty"`
	Boots     []BootNote       `cbor:"3,keyasint,omitempty"`
	Settings  []Setting        `cbor:"5,keyasint,omitempty"`
	Voids     []Void           `cbor:"7,keyasint,omitempty"`
	Adopt     []Adoption       `cbor:"8,keyasint,omitempty"`
	Erase     []media.TitleID  `cbor:"12,keyasint,omitempty"`
	Nonce     []byte           `cbor:"13,keyasint,omitempty"`
	Evict     []Eviction       `cbor:"14,keyasint,omitempty"`
	Checksums []media.Checksum `cbor:"15,keyasint,omitempty"` // one for each claim, if any has one
	If        []Setting        `cbor:"17,keyasint,omitempty"`
	Cuts      []uint64         `cbor:"30,keyasint,omitempty"` // the same; see legacy.Superseded
}

// oldResult is the part of a Result that only a node of 0.4 reads. It repeats what lost.
type oldResult struct {
	OldLostEdits    []legacy.Edit `cbor:"40,keyasint,omitempty"`
	OldLostSwitches []Setting     `cbor:"41,keyasint,omitempty"`
}

// decodeOldEntry gives an entry with the parts that today's rules share, and the rest in its field old.
func decodeOldEntry(version member.Version, data []byte) (*entry, error) {
	old := &oldEntry{}
	if err := decode(data, old); err != nil {
		return nil, err
	}
	if old.Cuts != nil && len(old.Cuts) != len(old.Claims) {
		return nil, errors.New("its cuts do not match its claims")
	}
	e := &entry{
		version: version, old: old, Claims: old.Claims, Checksums: old.Checksums, Moves: old.Moves, Adopt: old.Adopt, Evict: old.Evict,
		Erase: old.Erase, Boots: old.Boots, Voids: old.Voids, Settings: old.Settings, If: old.If, Nonce: old.Nonce,
	}
	return e, nil
}

// holdsOld reports whether an old entry's own conditions are met.
func (l *Ledger) holdsOld(old *oldEntry) (bool, error) {
	if l.Version() >= member.Version5 { // it was on its way when the version rose, and its sender will work it out again
		return old.IsEmpty(), nil
	}
	for _, tally := range old.IfSaved {
		saved, err := l.coverageOf(tally.ID)
		if saved == nil || saved.count() != tally.Saved {
			return false, err
		}
	}
	overtaken, err := legacy.Overtaken(l.db.get, &old.Changes)
	return !overtaken, err
}

func (c *coverage) count() (n uint32) {
	for _, r := range c.runs {
		n += r.end - r.first
	}
	return n
}

// runOld makes an old entry's changes of the catalogue, and takes the switches that lost out of its settings.
func (t *txn) runOld(e *entry, result *Result) error {
	if e.old.IsEmpty() {
		return nil
	}
	if t.batch == nil {
		t.batch = t.ledger.newBatch(0)
	}
	e.old.Prerelease = t.ledger.isFromBeforeRelease4()
	if err := t.changeOldCatalog(&e.old.Changes, result); errors.Is(err, legacy.ErrUnknownField) {
		return fmt.Errorf("%w: %w", err, ErrNewerFormat)
	} else if err != nil {
		return err
	}
	writes, err := legacy.Spend(t.ledger.db.get, e.old.Spent)
	if err != nil {
		return err
	}
	t.writeOld(writes)
	if e.old.Since != 0 && !e.old.Prerelease {
		e.Settings, err = t.decideOldSwitches(e.old, result)
	}
	return err
}

// isFromBeforeRelease4 reports whether no node of 0.4 has started in this log. Each notes its folder with its boot,
// which no earlier build did.
func (l *Ledger) isFromBeforeRelease4() bool { return len(l.Settings("folder/")) == 0 }

func (t *txn) changeOldCatalog(changes *legacy.Changes, result *Result) error {
	if !changes.ChangesCatalog() {
		return nil
	}
	totals := legacy.Totals{Titles: t.titles, Popularity: t.popularity, Deletions: t.deletions}
	effect, err := legacy.ChangeCatalog(t.ledger.db.get, t.version, t.applied, totals, changes)
	if err != nil || effect.Refused != "" {
		result.Refused = effect.Refused
		return err
	}
	t.writeOld(effect.Writes)
	t.titles, t.popularity, t.deletions = effect.Totals.Titles, effect.Totals.Popularity, effect.Totals.Deletions
	t.catalogVersion++
	t.change.Catalog, t.change.Titles = true, effect.Changed
	if len(effect.Deleted) > 0 {
		t.erasing, t.change.Deleted = maps.Clone(t.erasing), true
		t.batch.set([]byte{spaceCounts}, t.encodeCounts())
	}
	for _, id := range effect.Deleted {
		t.erasing[id] = struct{}{}
		t.batch.set(idKey(spaceErasing, id), nil)
		t.ledger.coverage.set(id, nil)
	}

	result.Added, result.Updated = effect.Added, effect.Updated
	result.Overtaken, result.OldLostEdits = len(effect.LostEdits) > 0, effect.LostEdits
	if changes.Prerelease {
		result.OldLostEdits = nil
	}
	for _, verdict := range effect.Relocated {
		result.Relocated = append(result.Relocated, Verdict(verdict))
	}
	return nil
}

func (t *txn) writeOld(writes []legacy.Write) {
	for _, w := range writes {
		if w.Remove {
			t.batch.remove(w.Key)
		} else {
			t.batch.set(w.Key, w.Value)
		}
	}
}

// decideOldSwitches gives an entry's settings, less the switches that were decided after its Since.
func (t *txn) decideOldSwitches(old *oldEntry, result *Result) (titleState []Setting, _ error) {
	for _, s := range old.Settings {
		if !legacy.IsSwitch(s.Name) {
			titleState = append(titleState, s)
			continue
		}
		key := append([]byte{legacy.SpaceSwitch}, s.Name...)
		value, _, err := t.ledger.db.get(key)
		if err != nil {
			return nil, err
		}
		lastDecided := member.LogIndex((&fields{rest: value}).number())
		isOn, turnsOn := len(t.settings.get(s.Name)) > 0, len(s.Value) > 0
		if lastDecided <= old.Since {
			t.batch.set(key, appendNumbers(nil, uint64(t.applied)))
			titleState = append(titleState, s)
		} else if isOn != turnsOn {
			result.Overtaken, result.OldLostSwitches = true, append(result.OldLostSwitches, s)
		}
	}
	return titleState, nil
}

// judgeOldClaims is judge for the claims of an old entry, which may say which file they were made from.
func (t *txn) judgeOldClaims(e *entry) (verdicts []Verdict, _ error) {
	for i := range e.Claims {
		claim := &e.Claims[i]
		if e.old.Cuts != nil && claim.Epoch == t.term {
			superseded, err := legacy.Superseded(t.ledger.db.get, claim.Key.Title, e.old.Cuts[i])
			if err != nil {
				return nil, err
			}
			if superseded {
				verdicts = append(verdicts, Moved)
				continue
			}
		}
		verdict, err := t.claim(claim)
		if err != nil {
			return nil, err
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts, nil
}

// keepsTrail is false while the entries of a release before 0.4 are replayed.
func (t *txn) keepsTrail() bool { return t.version >= member.Version4 }
