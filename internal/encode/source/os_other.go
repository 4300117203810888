//go:build !linux

package source

import (
	"io/fs"
	"time"
)

func changeTime(info fs.FileInfo) time.Time { return info.ModTime() }

func mountPoints() []string { return nil }

func birthTime(string) time.Time { return time.Time{} }

func bootTime() time.Time { return time.Time{} }
