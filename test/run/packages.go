//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/test/programs"
)

const module = "github.com/wick-cluster/wick/"

// goPackage is what "go list" says of a package, and where its test binary is once that is built.
type goPackage struct {
	ImportPath                string
	Dir                       string
	Imports                   []string
	GoFiles, CgoFiles         []string
	TestImports, XTestImports []string
	TestGoFiles, XTestGoFiles []string

	race   bool                   // its tests are built with the race detector
	keeps  func(test string) bool // which of them this build runs, if not all
	binary string
}

// name is the package's folder, from the top of the repository.
func (p *goPackage) name() string { return strings.TrimPrefix(p.ImportPath, module) }

// drivesFromOutside reports whether the package's tests drive clusters or simulations. Each is a job of
// its own, and runs without the race detector, which would slow the crowd and the proxy but watch no node.
func (p *goPackage) drivesFromOutside() bool {
	return !strings.HasPrefix(p.name(), "internal/") && !strings.HasPrefix(p.name(), "cmd/")
}

// tags is the flag that includes every test which this machine can build.
func tags() string {
	if videotest.HasLibraries() {
		return "-tags=install,libav"
	}
	return "-tags=install"
}

// output runs a program in a folder, and gives its standard output.
func output(dir, program string, args ...string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stderr = dir, &complaints
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w\n%s%s", program, args[0], err, out, &complaints)
	}
	return out, nil
}

func listPackages(patterns ...string) ([]*goPackage, error) {
	out, err := output(".", "go", append([]string{"list", "-json", tags()}, patterns...)...)
	if err != nil {
		return nil, err
	}
	var packages []*goPackage
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		p := &goPackage{}
		if err := decoder.Decode(p); err != nil {
			return nil, err
		}
		packages = append(packages, p)
	}
	return packages, nil
}

// selectPackages lists the packages with tests that match the patterns. If a revision is given, it
// keeps only those that the changes since then can affect.
func selectPackages(patterns []string, revision string) ([]*goPackage, error) {
	if len(patterns) == 0 {
		patterns = []string{module + "..."}
	}
	packages, err := listPackages(patterns...)
	if err != nil {
		return nil, err
	}
	packages = slices.DeleteFunc(packages, func(p *goPackage) bool { return len(p.TestGoFiles)+len(p.XTestGoFiles) == 0 })
	if revision == "" {
		return packages, nil
	}
	all, err := listPackages(module + "...")
	if err != nil {
		return nil, err
	}
	files, err := changedFiles(revision)
	if err != nil {
		return nil, err
	}
	affected := affectedBy(files, all)
	return slices.DeleteFunc(packages, func(p *goPackage) bool { return !affected[p.name()] }), nil
}

// changedFiles lists the files that differ from a revision, new ones included.
func changedFiles(revision string) ([]string, error) {
	tracked, err := output(programs.Root(), "git", "diff", "-z", "--name-only", "--no-renames", "--end-of-options", revision, "--")
	if err != nil {
		return nil, err
	}
	untracked, err := output(programs.Root(), "git", "ls-files", "-z", "--others", "--exclude-standard")
	if err != nil {
		return nil, err
	}
	return strings.FieldsFunc(string(tracked)+string(untracked), func(r rune) bool { return r == 0 }), nil
}

// runsPrograms has, for the packages that build programs and run them, those programs. They count as imports.
var runsPrograms = map[string][]string{
	"test/programs":             {module + "cmd/wick"},
	"internal/encode/videotest": {module + "cmd/wick-encoder"},
}

// affectedBy gives the names of the packages whose tests may be affected by changes of the files.
func affectedBy(files []string, packages []*goPackage) map[string]bool {
	rebuilt := map[string]bool{} // packages whose importers are affected too
	affected := map[string]bool{}
	for _, file := range files {
		affected["test/docs"] = true // it reads every page and every Go file
		owner, owned := ownerOf(file, packages)
		switch {
		case strings.HasSuffix(file, ".md"):
		case !owned: // such as go.mod, or a file that is deployed
			for _, p := range packages {
				affected[p.name()] = true
			}
		case strings.HasSuffix(file, "_test.go"):
			affected[owner] = true
		default:
			rebuilt[owner] = true
		}
	}
	isRebuilt := func(importPath string) bool { return rebuilt[strings.TrimPrefix(importPath, module)] }
	for known := 0; known < len(rebuilt); {
		known = len(rebuilt)
		for _, p := range packages {
			if slices.ContainsFunc(slices.Concat(p.Imports, runsPrograms[p.name()]), isRebuilt) {
				rebuilt[p.name()] = true
			}
		}
	}
	for _, p := range packages {
		if rebuilt[p.name()] || slices.ContainsFunc(slices.Concat(p.TestImports, p.XTestImports), isRebuilt) {
			affected[p.name()] = true
		}
	}
	return affected
}

// ownerOf names the innermost package whose folder holds a file.
func ownerOf(file string, packages []*goPackage) (string, bool) {
	for folder := filepath.Dir(file); folder != "."; folder = filepath.Dir(folder) {
		if slices.ContainsFunc(packages, func(p *goPackage) bool { return p.name() == folder }) {
			return folder, true
		}
	}
	return "", false
}
