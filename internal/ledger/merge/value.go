package merge

import (
	"cmp"
	"fmt"
	"slices"
)

// Decision is what an operator decided about one value, and when.
type Decision[T comparable] struct {
	_     struct{} `cbor:",toarray"`
	Stamp Stamp
	Value T
}

// Value holds the decisions about one thing that no other known decision follows. There is usually
// one. There are none if it was never decided, and several if logs that had parted each decided it.
type Value[T comparable] []Decision[T]

// Decided is a value with one decision.
func Decided[T comparable](at Stamp, value T) Value[T] { return Value[T]{{Stamp: at, Value: value}} }

// Join gives the decisions of both values that no other of them follows.
func (v Value[T]) Join(other Value[T], order *Order) Value[T] {
	all := slices.Concat(v, other)
	var survivors Value[T]
	for _, d := range all {
		followed := slices.ContainsFunc(all, func(later Decision[T]) bool { return order.Follows(later.Stamp, d.Stamp) })
		if !followed && !slices.Contains(survivors, d) {
			survivors = append(survivors, d)
		}
	}
	slices.SortFunc(survivors, compareDecisions)
	return survivors
}

func compareDecisions[T comparable](a, b Decision[T]) int {
	if a.Stamp != b.Stamp {
		return compareStamps(a.Stamp, b.Stamp)
	}
	return cmp.Compare(fmt.Sprint(a.Value), fmt.Sprint(b.Value))
}

// Has reports whether some surviving decision chose a value.
func (v Value[T]) Has(value T) bool {
	return slices.ContainsFunc(v, func(d Decision[T]) bool { return d.Value == value })
}

// Includes reports whether each decision of another value is one of these by its stamp, or came before one.
func (v Value[T]) Includes(other Value[T], order *Order) bool {
	for _, earlier := range other {
		if !slices.ContainsFunc(v, func(d Decision[T]) bool { return d.Stamp == earlier.Stamp || order.Follows(d.Stamp, earlier.Stamp) }) {
			return false
		}
	}
	return true
}

// Disputed reports whether the surviving decisions disagree.
func (v Value[T]) Disputed() bool {
	return slices.ContainsFunc(v, func(d Decision[T]) bool { return d.Value != v[0].Value })
}

// Prefer settles a value that restricts nothing, such as a name: the present one stays, unless a later decision replaced it.
func (v Value[T]) Prefer(present T) T {
	if len(v) == 0 || v.Has(present) {
		return present
	}
	return v[0].Value
}
