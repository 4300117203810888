package settings

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
)

// flagsPrefix and a node's id hold the flags of its last start. A node of the last release has noted none.
const flagsPrefix = "flags/v1/"

// Flags are the values that one node was started with. They leave out the defaults.
type Flags map[Name]Value

// Add checks a flag and adds it, unless it was given no value.
func (f Flags) Add(name Name, given ...string) error {
	d, err := Find(name)
	if err != nil || len(given) == 0 {
		return err
	}
	value, err := d.Parse(given...)
	if err != nil {
		return fmt.Errorf("--%w", err)
	}
	if value != d.Default {
		f[name] = value
	}
	return nil
}

func (f Flags) valueOf(d Definition) Value { return cmp.Or(f[d.Name], d.Default) }

// Note gives the setting that tells the other members of a node's flags, unless the ledger has it.
func (f Flags) Note(l Ledger, self member.ID) []ledger.Setting {
	note := ledger.Setting{Name: flagsPrefix + self.String()}
	note.Value, _ = json.Marshal(f) // a map of strings
	if noted, _ := l.Setting(note.Name); bytes.Equal(noted, note.Value) {
		return nil
	}
	return []ledger.Setting{note}
}

func notedFlags(l Ledger, node member.ID) (f Flags, ok bool) {
	noted, _ := l.Setting(flagsPrefix + node.String())
	return f, json.Unmarshal(noted, &f) == nil
}
