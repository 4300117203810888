// Package programs builds the wick binaries that tests run: this checkout's, and those of the releases.
package programs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/videotest"
)

// FolderVariable names the environment variable that gives tests a Folder which is already built.
const FolderVariable = "RIG_PROGRAMS"

// NoDebugInfo is the flag of "go build" that makes linking quicker. Stack traces don't need that information.
const NoDebugInfo = "-ldflags=-w"

// Releases has the commit of each release, by its cluster version.
var Releases = map[member.Version]string{1: "8f390b0", 2: "5efda83", 3: "4d0abc7", 4: "40ca1f5", 5: "0c8a41c", 6: "f6e34e0", 7: "9edf7bb", 8: "c0aef7c", 9: "3e978b05"}

// ErrNoHistory means that a commit can't be built, because this copy of the repository lacks it.
var ErrNoHistory = errors.New("the repository's history: run git fetch --unshallow")

// Root is the repository's top folder.
func Root() string { return root }

// root is found before any test can change the working folder. The source's own path would not do under -trimpath.
var root = func() string {
	dir, _ := os.Getwd()
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			break
		}
	}
	return dir
}()

// Folder keeps each build in a subfolder, with wick-encoder beside wick if this machine can build it.
// Its methods give the path of wick, and build it only if it is not there yet.
type Folder string

// Current is this checkout's wick.
func (f Folder) Current() (string, error) {
	return f.once("current", func(into string) error { return compile(Root(), into) })
}

// Racing is this checkout's wick under the race detector, which makes it several times slower.
func (f Folder) Racing() (string, error) {
	return f.once("racing", func(into string) error { return compile(Root(), into, "-race") })
}

// Commit is wick as it was at a commit.
func (f Folder) Commit(commit string) (string, error) {
	return f.once(commit, func(into string) error {
		if run(Root(), "git", "cat-file", "-e", commit+"^{commit}") != nil {
			return ErrNoHistory
		}
		source := filepath.Join(into, "source")
		defer os.RemoveAll(source)
		archive := filepath.Join(into, "source.tar")
		defer os.Remove(archive)
		if err := run(Root(), "git", "archive", "--prefix=source/", "--output", archive, commit); err != nil {
			return err
		}
		if err := run(into, "tar", "-xf", archive); err != nil {
			return err
		}
		// Without -trimpath, each new folder would miss the build cache.
		return compile(source, into, "-trimpath")
	})
}

// once builds in a folder of its own and then renames that, so processes that race get one whole build.
func (f Folder) once(name string, build func(into string) error) (string, error) {
	built := filepath.Join(string(f), name)
	wick := filepath.Join(built, "wick")
	if _, err := os.Stat(wick); err == nil {
		return wick, nil
	}
	draft, err := os.MkdirTemp(string(f), "building-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(draft)
	if err := build(draft); err != nil {
		return "", err
	}
	if err := os.Rename(draft, built); err != nil && !errors.Is(err, os.ErrExist) {
		return "", err
	}
	return wick, nil
}

// compile builds wick with the flags, and wick-encoder if the source has one.
func compile(source, into string, flags ...string) error {
	build := append([]string{"build", "-buildvcs=false", NoDebugInfo, "-o", into}, flags...)
	if err := run(source, "go", append(build, "./cmd/wick")...); err != nil {
		return err
	}
	_, err := os.Stat(filepath.Join(source, "cmd", "wick-encoder"))
	if err != nil || !videotest.HasLibraries() {
		return nil
	}
	// The race detector's shadow memory would not fit the encoder's limits.
	return run(source, "go", append(build, "-race=false", "-tags=libav", "./cmd/wick-encoder")...)
}

func run(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w\n%s", program, args, err, out)
	}
	return nil
}
