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

func TestInodesThatRunOutFirstCountAsRoom(t *testing.T) {
	const gib, copySize = 1 << 30, 1 << 20
	for name, c := range map[string]struct {
		inodes
		free, total uint64
	}{
		"no count":              {inodes{}, 60 * gib, 100 * gib},
		"only a count of files": {inodes{total: 50_000}, 60 * gib, 100 * gib},
		"no limit":              {inodes{total: 50_000, free: math.MaxUint64}, 60 * gib, 100 * gib},
		"more than can be used": {inodes{total: 1 << 62, free: 1 << 61}, 60 * gib, 100 * gib},
		"used by other files":   {inodes{total: 1 << 20, free: 2048}, gib, 100 * gib},
		"few from the start":    {inodes{total: 20 << 10, free: 11 << 10}, 10 * gib, 20 * gib},
		"past the reserve":      {inodes{total: 1 << 20, free: 1000}, 0, 100 * gib},
	} {
		free, total := c.limit(60*gib, 100*gib, copySize)
		assert.Equal(t, [2]uint64{c.free, c.total}, [2]uint64{free, total}, name)
	}
}
