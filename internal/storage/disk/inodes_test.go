package disk

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyADiskThatCountsItsInodesRunsShortOfThem(t *testing.T) {
	for name, c := range map[string]struct {
		inodes
		few bool
	}{
		"no count":                {inodes{}, false},
		"no total":                {inodes{free: 5}, false},
		"only a count of files":   {inodes{total: 50_000}, false},
		"no limit":                {inodes{total: 50_000, free: math.MaxUint64}, false},
		"small, and mostly used":  {inodes{total: 128, free: 20}, false},
		"small, past its reserve": {inodes{total: 380, free: 37}, true},
		"large, and mostly used":  {inodes{total: 1 << 30, free: 1024}, false},
		"large, past its reserve": {inodes{total: 1 << 30, free: 1023}, true},
	} {
		assert.Equal(t, c.few, c.inodes.few(), name)
	}
}
