package ledger

import (
	"bytes"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// Versions 5 and 6 held each row of a command against its Since by itself. Their entries must still apply just so,
// and this file never changes. place.go has today's rule.

// yieldsAlone reports whether one row loses to a decision, by the rule of those versions.
func (d *catalogTxn) yieldsAlone(decided member.LogIndex) bool {
	return d.version < member.Version7 && d.unseen(decided)
}

// decideEachSwitch is the decideSwitches of those versions, in which the read lease was no switch.
func (t *txn) decideEachSwitch(e *entry, result *Result) (settings []Setting, _ error) {
	for _, s := range e.Settings {
		if !isSwitch(s.Name) || s.Name == ReadLease {
			settings = append(settings, s)
			continue
		}
		last, err := t.ledger.Switched(decidedTogether(s.Name))
		if err != nil {
			return nil, err
		}
		if e.Since != 0 && last > e.Since {
			present := t.settings.get(s.Name)
			if isCredential(s.Name) { // the entry's other settings were worked out with it
				result.Overtaken = result.Overtaken || !bytes.Equal(present, s.Value)
				return nil, nil
			}
			result.Overtaken = result.Overtaken || (len(present) > 0) != (len(s.Value) > 0)
			continue
		}
		if e.Since != 0 || isCredential(s.Name) {
			t.noteSwitched(s.Name)
			t.noteSwitched(decidedTogether(s.Name))
		}
		settings = append(settings, s)
	}
	return settings, nil
}
