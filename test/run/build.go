//go:build linux

package main

import (
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/test/programs"
)

// build compiles each package's tests, and the programs that they run.
func build(packages []*goPackage, folder programs.Folder) error {
	var plain, racing []*goPackage
	for _, p := range packages {
		if p.race {
			racing = append(racing, p)
		} else {
			plain = append(plain, p)
		}
	}
	var builds errgroup.Group
	builds.Go(func() error { return buildTests(racing, filepath.Join(string(folder), "racing-tests"), true) })
	builds.Go(func() error { return buildTests(plain, filepath.Join(string(folder), "tests"), false) })
	if slices.ContainsFunc(plain, usesRig) {
		// Tests run these as programs. The data of every release is recorded.
		for _, release := range []member.Version{member.Version1, member.Version4, member.Previous} {
			builds.Go(func() error { return failureOf(folder.Commit(programs.Releases[release])) })
		}
		builds.Go(func() error { return failureOf(folder.Current()) })
		builds.Go(func() error { return failureOf(folder.Racing()) })
	}
	return builds.Wait()
}

// failureOf ignores a missing history, since the tests that need it skip and say why.
func failureOf(_ string, err error) error {
	if errors.Is(err, programs.ErrNoHistory) {
		return nil
	}
	return err
}

func usesRig(p *goPackage) bool {
	return slices.Contains(slices.Concat(p.TestImports, p.XTestImports), module+"test/rig")
}

// buildTests sets each package's binary. "go test -c" names a binary after the last word of its
// package's path, so packages that share that word are built in separate rounds.
func buildTests(packages []*goPackage, folder string, race bool) error {
	for round := 0; len(packages) > 0; round++ {
		into := fmt.Sprintf("%s-%d/", folder, round)
		args := []string{"test", "-c", "-vet=off", programs.NoDebugInfo, "-race=" + strconv.FormatBool(race), tags(), "-o", into}
		taken := map[string]bool{}
		var later []*goPackage
		for _, p := range packages {
			binary := into + path.Base(p.ImportPath) + ".test"
			if taken[binary] {
				later = append(later, p)
				continue
			}
			taken[binary] = true
			p.binary = binary
			args = append(args, p.ImportPath)
		}
		if _, err := output(programs.Root(), "go", args...); err != nil {
			return err
		}
		packages = later
	}
	return nil
}
