package ledger

import (
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// maxAwaited bounds the titles that one node names, since every node keeps the settings in memory.
const maxAwaited = 5

// WithAwaitedTitles adds to a node's note of its survivors the first few titles whose tracks the ledger lacks.
func WithAwaitedTitles(note Setting, titles []string) Setting {
	titles = slices.Compact(slices.Sorted(slices.Values(titles)))
	note.Value = append(note.Value, strings.Join(titles[:min(len(titles), maxAwaited)], ", ")...)
	return note
}

// AwaitedTitles gives those as text. It is empty if the node runs an earlier release.
func (l *Ledger) AwaitedTitles(node member.ID) string {
	note, _ := l.Setting(SurvivorsPrefix + node.String())
	f := fields{rest: note}
	f.number()
	return string(f.rest)
}

const bequeathsPrefix = "bequeaths/"

// Bequeathing says whether a node has survivors, all of which a drain can move.
func Bequeathing(node member.ID, on bool) Setting { return Switch(bequeathsPrefix+node.String(), on) }

// Bequeaths reads that setting.
func (l *Ledger) Bequeaths(node member.ID) bool {
	_, on := l.Setting(bequeathsPrefix + node.String())
	return on
}
