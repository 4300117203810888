//go:build linux

package main

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The race detector makes a test several times slower, so only concurrent code runs under it.

var (
	// concurrency finds a go statement, a channel, or the import of a package that starts goroutines or guards against them.
	concurrency = regexp.MustCompile(`(?m)^\s*go \S|\bchan\b|"(sync|sync/atomic|context|net/http|testing/synctest|golang\.org/x/sync/\w+)"`)
	testName    = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// concurrentFiles has, for a package whose other tests judge pictures and sound, the files that test its concurrency.
var concurrentFiles = map[string][]string{
	"internal/encode/pool": {
		"builds_test.go", "confine_linux_test.go", "crowded_test.go", "limits_test.go", "order_test.go", "prepared_test.go",
		"sidecar_faults_test.go", "slow_sidecar_test.go", "stills_linux_test.go", "stills_test.go", "task_test.go", "wide_test.go",
	},
}

// chooseDetector marks the packages to build with the race detector. One of concurrentFiles is listed twice, once for each build.
func chooseDetector(packages []*goPackage) (builds []*goPackage, _ error) {
	for _, p := range packages {
		builds = append(builds, p)
		if p.drivesFromOutside() {
			continue
		}
		files, isSplit := concurrentFiles[p.name()]
		if !isSplit {
			files = slices.Concat(p.GoFiles, p.CgoFiles, p.TestGoFiles, p.XTestGoFiles)
		}
		source, err := p.read(files)
		if err != nil {
			return nil, err
		}
		if !isSplit {
			p.race = concurrency.MatchString(source)
			continue
		}
		isConcurrent := map[string]bool{}
		for _, match := range testName.FindAllStringSubmatch(source, -1) {
			isConcurrent[match[1]] = true
		}
		racing := *p
		racing.race, racing.keeps = true, func(test string) bool { return isConcurrent[test] }
		p.keeps = func(test string) bool { return !isConcurrent[test] }
		builds = append(builds, &racing)
	}
	return builds, nil
}

func (p *goPackage) read(files []string) (string, error) {
	var all strings.Builder
	for _, name := range files {
		text, err := os.ReadFile(filepath.Join(p.Dir, name))
		if err != nil {
			return "", err
		}
		all.Write(text)
	}
	return all.String(), nil
}

// jobName tells the two builds of a package apart.
func (p *goPackage) jobName() string {
	if p.race && p.keeps != nil {
		return p.name() + "+race"
	}
	return p.name()
}
