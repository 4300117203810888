//go:build linux

package rig

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/programs"
)

// FirstRelease builds release 0.1 from the repository's history. Its data must open, but its
// processes never run beside today's.
func FirstRelease(t *testing.T) string { return Commit(t, programs.Releases[1]) }

// Release builds the release with a cluster version. Its wick-encoder lies beside it.
func Release(t *testing.T, version member.Version) string {
	Encoder(t) // for its libraries
	return Commit(t, programs.Releases[version])
}

// Commit builds wick as it was at a commit, and gives its path. Other tests share it, so don't change it.
func Commit(t *testing.T, commit string) string {
	need.FullRun(t, "it needs the repository's history")
	binary, err := built.Commit(commit)
	if errors.Is(err, programs.ErrNoHistory) {
		need.Missing(t, err.Error())
	}
	require.NoError(t, err)
	return binary
}

// Install puts a program in place as the manual says: by renaming it over the old one.
func Install(t *testing.T, program, at string) {
	content, err := os.ReadFile(program)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(at+".new", content, 0o700))
	require.NoError(t, os.Rename(at+".new", at))
}
