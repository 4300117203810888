// Package settings says which settings act on a node: those of "wick config", and the flags of the same names.
//
// The cluster's value of a setting is a decision in the ledger, and acts on every node. While the cluster has none,
// each node goes by its own flag. Who may play without a signature is the exception: one open node would open every
// title, so each node notes its flags in the ledger, and the strictest member's act on all.
package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
)

// Name names a setting, and its flag if it has one.
type Name string

// The settings.
const (
	Signed        Name = "signed"
	Public        Name = "public"
	TrustedProxy  Name = "trusted-proxy"
	AllowOrigin   Name = "allow-origin"
	SourcePrefix  Name = "source-prefix"
	Archive       Name = "archive"
	Prewarm       Name = "prewarm"
	Backup        Name = "backup"
	BackupEvery   Name = "backup-every"
	BackupKeep    Name = "backup-keep"
	PruneAfter    Name = "prune-after"
	LicenceServer Name = "licence-server"
)

// Value is a setting's value in its one spelling. A list has an item on each line.
type Value string

// The values of switches, and of an empty list or location.
const (
	On   Value = "on"
	Off  Value = "off"
	None Value = "none"
)

// Items splits a list.
func (v Value) Items() []string {
	if v == None {
		return nil
	}
	return strings.Split(string(v), "\n")
}

// String puts a list on one line.
func (v Value) String() string { return strings.ReplaceAll(string(v), "\n", " ") }

// Switch gives On or Off.
func Switch(on bool) Value {
	if on {
		return On
	}
	return Off
}

// Definition says what a setting takes.
type Definition struct {
	Name    Name
	Default Value
	// parse checks one item, and gives its spelling.
	parse  func(string) (string, error)
	isList bool
	// commas separate a list's items too, as they do in its flag.
	commas bool
	// check, if set, judges a list's items together. They are sorted, and none is there twice.
	check func([]string) error
}

// All lists the settings in the order in which they are shown. ledger.SettingKinds says how each is guarded and merged.
var All = []Definition{
	{Name: Signed, Default: Off, parse: parseSwitch},
	{Name: Public, Default: Off, parse: parseSwitch},
	{Name: TrustedProxy, Default: None, parse: parseNetwork, isList: true, commas: true},
	{Name: AllowOrigin, Default: None, parse: parseOrigin, isList: true, commas: true},
	{Name: SourcePrefix, Default: None, parse: parsePrefix, isList: true},
	{Name: Archive, Default: None, parse: parseBucket},
	{Name: Prewarm, Default: On, parse: parseSwitch},
	// Without a backup, the loss of every ledger loses the catalogue. It is off only until the operator names a bucket,
	// as every service should. See journal/scheduled-backups.md.
	{Name: Backup, Default: None, parse: parseBucket},
	{Name: BackupEvery, Default: "6h", parse: spanOfAtLeast("1m")},
	{Name: BackupKeep, Default: "28", parse: parseCount},
	// Pruning bounds the disks. It is off because only an operator may drop a segment's last copies, which makes its next
	// start cold. Turn it on if the disks fill and there is no archive. See journal/pruning.md.
	{Name: PruneAfter, Default: None, parse: spanOfAtLeast("1m")},
	// The page plays protected titles once the operator names a licence server. See journal/encryption.md.
	{Name: LicenceServer, Default: None, parse: parseLicenceServer, isList: true, check: onePerSystem},
}

// ErrUnknown refuses a name that no setting has.
var ErrUnknown = errors.New("there is no setting")

// Find looks a setting up.
func Find(name Name) (Definition, error) {
	var names []string
	for _, d := range All {
		if d.Name == name {
			return d, nil
		}
		names = append(names, string(d.Name))
	}
	return Definition{}, fmt.Errorf("%w %.60q: there are %s", ErrUnknown, name, strings.Join(names, ", "))
}

// maxValue bounds what every node keeps in memory, and on its disk.
const maxValue = 32 << 10

// Parse checks a value that an operator gave. Its error begins with the setting's name.
func (d Definition) Parse(given ...string) (Value, error) {
	mayBeNone := d.Default == None
	if mayBeNone && slices.Equal(given, []string{string(None)}) {
		return None, nil
	}
	if d.commas {
		given = strings.FieldsFunc(strings.Join(given, ","), func(c rune) bool { return c == ',' })
	}
	if len(given) == 0 {
		return "", fmt.Errorf("%s needs a value, such as %s", d.Name, d.Default)
	}
	if len(given) > 1 && !d.isList {
		return "", fmt.Errorf("%s takes one value, and not %d", d.Name, len(given))
	}
	items := make([]string, len(given))
	for i, text := range given {
		if strings.Contains(text, "\n") {
			return "", fmt.Errorf("%s can't have a line break", d.Name)
		}
		var err error
		items[i], err = d.parse(text)
		if err != nil {
			return "", fmt.Errorf("%s %w", d.Name, err)
		}
	}
	slices.Sort(items)
	items = slices.Compact(items)
	if d.check != nil {
		if err := d.check(items); err != nil {
			return "", fmt.Errorf("%s %w", d.Name, err)
		}
	}
	value := Value(strings.Join(items, "\n"))
	if len(value) > maxValue {
		return "", fmt.Errorf("%s is over %d KiB long", d.Name, maxValue>>10)
	}
	return value, nil
}

// Key is the setting's name in the ledger.
func (n Name) Key() string { return ledger.ConfigPrefix + string(n) }

var opposites = map[Name]Name{Signed: Public, Public: Signed}

// Decide gives what the ledger stores for the cluster's value. Signed and Public contradict each other, so to turn
// one on removes the other.
func Decide(name Name, value Value) []ledger.Setting {
	decision := []ledger.Setting{{Name: name.Key(), Value: []byte(value)}}
	if other, has := opposites[name]; has && value == On {
		decision = append(decision, ledger.Setting{Name: other.Key()})
	}
	return decision
}

// OnlyCloses reports whether a value can do no more than take access away, however late it arrives.
func OnlyCloses(name Name, value Value) bool {
	return string(value) == ledger.KindOf(name.Key()).Strictest
}
