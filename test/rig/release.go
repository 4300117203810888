//go:build linux

package rig

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/need"
)

// FirstRelease builds release 0.1 from the repository's history. Its data must open, but its
// processes never run beside today's.
func FirstRelease(t *testing.T) string { return buildRelease(t, "8f390b0", "./cmd/wick") }

// Releases has, by its cluster version, the commit of each release that a rolling upgrade may begin with.
var Releases = map[member.Version]string{member.Version2: "5efda83", member.Version3: "4d0abc7"}

// Release builds one of the Releases. Its wick-encoder lies beside it.
func Release(t *testing.T, version member.Version) string {
	Encoder(t) // for its libraries
	return buildRelease(t, Releases[version], "-tags=libav", "./cmd/wick", "./cmd/wick-encoder")
}

func buildRelease(t *testing.T, commit string, args ...string) string {
	if exec.Command("git", "-C", Root(), "cat-file", "-e", commit+"^{commit}").Run() != nil {
		need.Missing(t, "the repository's history back to "+commit+": run git fetch --unshallow")
	}
	folder := t.TempDir()
	archive := filepath.Join(folder, "source.tar")
	Run(t, "git", "-C", Root(), "archive", "-o", archive, commit)
	Run(t, "tar", "-C", folder, "-xf", archive)
	Run(t, "go", append([]string{"build", "-C", folder, "-trimpath", "-buildvcs=false", "-o", folder}, args...)...)
	return filepath.Join(folder, "wick")
}

// Install puts a program in place as the manual says: by renaming it over the old one.
func Install(t *testing.T, program, at string) {
	content, err := os.ReadFile(program)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(at+".new", content, 0o700))
	require.NoError(t, os.Rename(at+".new", at))
}
