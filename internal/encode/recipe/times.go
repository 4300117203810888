package recipe

import (
	"slices"
	"strings"
	"time"
)

// Times is a set of times as text, such as "10m0s 21m30.5s", so that two can be compared with ==.
type Times string

// NewTimes takes them in any order.
func NewTimes(list []time.Duration) Times {
	var words []string
	for _, at := range slices.Compact(slices.Sorted(slices.Values(list))) {
		words = append(words, at.String())
	}
	return Times(strings.Join(words, " "))
}

// List gives them in order.
func (t Times) List() (list []time.Duration) {
	for word := range strings.FieldsSeq(string(t)) {
		at, _ := time.ParseDuration(word) // NewTimes wrote it
		list = append(list, at)
	}
	return list
}
