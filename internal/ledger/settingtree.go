package ledger

import (
	"iter"
	"strings"

	"github.com/google/btree"
)

// settingTree holds the settings in the order of their names. There may be a million, such as revoked subjects, so
// neither a change nor a look at one prefix may cost in proportion to all.
type settingTree struct{ tree *btree.BTreeG[Setting] }

func newSettingTree() settingTree {
	const degree = 16
	return settingTree{btree.NewG(degree, func(a, b Setting) bool { return a.Name < b.Name })}
}

// clone shares every node until it is written. Others may read the original meanwhile, but not clone it.
func (t settingTree) clone() settingTree { return settingTree{t.tree.Clone()} }

func (t settingTree) lookup(name string) (value []byte, isSet bool) {
	s, isSet := t.tree.Get(Setting{Name: name})
	return s.Value, isSet
}

// get gives nil for a setting that is not there.
func (t settingTree) get(name string) []byte {
	value, _ := t.lookup(name)
	return value
}

// put removes a setting whose value is nil.
func (t settingTree) put(s Setting) {
	if s.Value == nil {
		t.tree.Delete(s)
	} else {
		t.tree.ReplaceOrInsert(s)
	}
}

// under yields the settings whose names start with prefix.
func (t settingTree) under(prefix string) iter.Seq[Setting] {
	return func(yield func(Setting) bool) {
		t.tree.AscendGreaterOrEqual(Setting{Name: prefix}, func(s Setting) bool { return strings.HasPrefix(s.Name, prefix) && yield(s) })
	}
}

// outside yields all the others.
func (t settingTree) outside(prefix string) iter.Seq[Setting] {
	return func(yield func(Setting) bool) {
		more := true
		t.tree.AscendLessThan(Setting{Name: prefix}, func(s Setting) bool {
			more = yield(s)
			return more
		})
		if more {
			t.tree.AscendGreaterOrEqual(Setting{Name: pastPrefix(prefix)}, yield)
		}
	}
}

// pastPrefix is the first name after all that start with a prefix of ASCII.
func pastPrefix(prefix string) string {
	last := len(prefix) - 1
	return prefix[:last] + string(rune(prefix[last]+1))
}
