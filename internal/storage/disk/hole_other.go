//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func punchHole(vfs.File, int64, int64) bool { return false }
