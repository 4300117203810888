package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// A switch is a setting that an operator decides: a pin, a profile, a drain or a credential, for example. Its value
// can't show that it was decided again, so, as for a title's values, the ledger keeps the index of its last decision.

// The settings that say which tokens and signing keys are good begin with these.
const (
	TokenPrefix   = "token/"
	SigningPrefix = "signing/"
	// WrappingPrefix begins the keys under which titles' content keys are stored.
	WrappingPrefix = "wrapping/"
	// WebhookPrefix and a name hold a webhook's address and key.
	WebhookPrefix = "webhook/"
)

func switchKey(name string) []byte { return append([]byte{spaceSwitch}, name...) }

// Switched is the index at which a switch was last decided, or zero.
func (l *Ledger) Switched(name string) (member.LogIndex, error) {
	at, _, err := lookup(l.db, switchKey(name), parseIndex)
	return at, err
}

func parseIndex(value []byte) (member.LogIndex, error) {
	f := fields{rest: value}
	at := member.LogIndex(f.number())
	return at, f.err
}

// decideSwitches gives those of an entry's settings that are to be written. They were worked out together, so
// if one is a switch that was decided otherwise after the entry's Since, none is. What a node does to a switch
// by itself has no Since and is no decision, as when it unpins a title that is saved.
func (t *txn) decideSwitches(e *entry, result *Result) (settings []Setting, _ error) {
	switch {
	case e.old != nil:
		return e.Settings, nil
	case t.version < member.Version7:
		return t.decideEachSwitch(e, result)
	case e.Since != 0 && result.Refused != "":
		return nil, nil
	}
	for _, s := range e.Settings {
		if _, isLeftAlone := slices.BinarySearch(result.Skipped, pinnedBy(s).Base()); isLeftAlone {
			continue
		}
		unseen, err := t.switchedAfter(s.Name, e.Since)
		switch {
		case err != nil:
			return nil, err
		case !unseen:
			settings = append(settings, s)
		case !t.agrees(s):
			result.Overtaken = true
			return nil, nil
		}
	}
	for _, s := range settings {
		isDecision := e.Since != 0 && isSwitch(s.Name)
		if isDecision || isCredential(s.Name) {
			t.noteSwitched(s.Name)
			if together := decidedTogether(s.Name); together != s.Name {
				t.noteSwitched(together)
			}
		}
	}
	return settings, nil
}

func (t *txn) switchedAfter(name string, since member.LogIndex) (bool, error) {
	if since == 0 || !isSwitch(name) {
		return false, nil
	}
	last, err := t.ledger.Switched(decidedTogether(name))
	return last > since, err
}

// decidedTogether names the switch that a setting belongs to. Each rotation of the signing keys
// writes a setting of its own, and yet decides about them all.
func decidedTogether(name string) string {
	if strings.HasPrefix(name, SigningPrefix) {
		return SigningPrefix
	}
	return name
}

// agrees reports whether a switch stands as a setting would have it. Two pins agree, whatever their times.
func (t *txn) agrees(s Setting) bool {
	present := t.settings.get(s.Name)
	if pinnedBy(s) != "" {
		return (len(present) > 0) == (len(s.Value) > 0)
	}
	return bytes.Equal(present, s.Value)
}

// pinnedBy is the revision that a setting pins or unpins. It is empty for any other setting.
func pinnedBy(s Setting) media.TitleID {
	for _, prefix := range [...]string{WarmPrefix, WarmPreparedPrefix} {
		if id, isPin := strings.CutPrefix(s.Name, prefix); isPin {
			return media.TitleID(id)
		}
	}
	return ""
}

// IsPinned reports whether a revision has a pin of either kind.
func (l *Ledger) IsPinned(id media.TitleID) bool {
	_, quick := l.Setting(WarmPrefix + string(id))
	_, prepared := l.Setting(WarmPreparedPrefix + string(id))
	return quick || prepared
}

func (t *txn) noteSwitched(name string) {
	t.batch.set(switchKey(name), appendNumbers(nil, uint64(t.applied)))
	if strings.HasPrefix(name, RevokedSubjectPrefix) {
		t.subjects.entries = append(t.subjects.entries, loggedSubject{t.applied, name})
	}
}

// unpin takes away a revision's pins, if it has any.
func (d *catalogTxn) unpin(id media.TitleID) {
	d.dropPin(WarmPrefix + string(id))
	d.dropPin(WarmPreparedPrefix + string(id))
}

func (d *catalogTxn) dropPin(name string) {
	if _, pinned := d.settings.lookup(name); pinned {
		d.pins = append(d.pins, Setting{Name: name})
	}
}

// unpinWithdrawn unpins a title. It decides about the current revision's pin even if that has none, since one may be on its way.
func (d *catalogTxn) unpinWithdrawn(current media.TitleID) {
	for revision := 1; revision <= current.Revision(); revision++ {
		d.unpin(current.At(revision))
	}
	d.noteSwitched(WarmPrefix + string(current))
}

// movePin pins a new revision in place of those before it. It goes ahead of the pins that operators have set.
func (d *catalogTxn) movePin(prefix string, current media.TitleID) {
	for revision := 1; revision < current.Revision(); revision++ {
		d.dropPin(prefix + string(current.At(revision)))
	}
	order := binary.BigEndian.AppendUint64(nil, uint64(d.applied))
	d.pins = append(d.pins, Setting{Name: prefix + string(current), Value: order})
}
