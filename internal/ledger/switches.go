package ledger

import (
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A switch is a setting that an operator turns on and off. Its value can't show that it was decided again,
// so, as for a title's values, the ledger keeps the index of each one's last decision.

var switchPrefixes = []string{WarmPrefix, DrainPrefix, RemovedPrefix, PrewarmPaused}

func isSwitch(s Setting) bool {
	return slices.ContainsFunc(switchPrefixes, func(prefix string) bool { return strings.HasPrefix(s.Name, prefix) })
}

func switchKey(name string) []byte { return append([]byte{spaceSwitch}, name...) }

// Ordered gives the command a Since, if it has anything that a later decision could overtake. Seen
// is the index that the ledger had applied when the command was asked for.
func (l *Ledger) Ordered(c Command, seen member.LogIndex) Command {
	if c.Decided == 0 && (len(c.Edits)+len(c.Delete) > 0 || slices.ContainsFunc(c.Settings, isSwitch)) {
		c.Since = seen
	}
	return c
}

// Switched is the index at which a switch was last decided by a command with a Since, or zero.
func (l *Ledger) Switched(name string) (member.LogIndex, error) {
	at, _, err := lookup(l.db, switchKey(name), func(value []byte) (member.LogIndex, error) {
		f := fields{rest: value}
		at := member.LogIndex(f.number())
		return at, f.err
	})
	return at, err
}

// stampPrefix and the name of a credential say where the ledger was when that was last decided. Its own settings
// can't: a revoked token has none, and each rotation of the keys writes another.
const stampPrefix = "decided/"

// Stamp has a command decide about a credential, on condition that no other does first. It gives the index
// just before the last decision, or zero. Call it before the credential is read.
func (l *Ledger) Stamp(c *Command, credential string) member.LogIndex {
	s, name := l.state.Load(), stampPrefix+credential
	c.If = append(c.If, Setting{Name: name, Value: s.settings[name]})
	c.Settings = append(c.Settings, Setting{Name: name, Value: appendNumbers(nil, uint64(s.applied))})
	return member.LogIndex((&fields{rest: s.settings[name]}).number())
}

// decideSwitches gives an entry's settings, less the switches that were decided after its Since.
func (t *txn) decideSwitches(e *entry, result *Result) (settings []Setting, _ error) {
	if e.Since == 0 {
		return e.Settings, nil
	}
	for _, s := range e.Settings {
		if isSwitch(s) {
			last, err := t.ledger.Switched(s.Name)
			if err != nil {
				return nil, err
			} else if last > e.Since {
				if on := len(t.settings[s.Name]) > 0; on != (len(s.Value) > 0) { // two pins agree, whatever their times
					result.Overtaken, result.LostSwitches = true, append(result.LostSwitches, s)
				}
				continue
			}
			t.batch.set(switchKey(s.Name), appendNumbers(nil, uint64(t.applied)))
		}
		settings = append(settings, s)
	}
	return settings, nil
}
