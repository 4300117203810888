//go:build libav

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
)

// A line of ldd's has a library's name, unless it is the loader, and its path.
var library = regexp.MustCompile(`(?m)^\t(?:(\S+) => )?(/.+) \(0x`)

// launcher runs the kept program with the kept loader, so that it takes nothing from the system.
const launcher = `#!/bin/sh
lib=${0%/*}/lib
exec "$lib/loader" --library-path "$lib" "$lib/wick-encoder" "$@"
`

// keep copies this program and all that it loads into a new folder, where no upgrade changes them.
func keep(folder string) error {
	build, err := newest()
	if err != nil {
		return err
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if folder, err = filepath.Abs(folder); err != nil {
		return err
	}
	listed, err := exec.Command("ldd", self).Output()
	if err != nil {
		return fmt.Errorf("list the libraries with ldd: %w", err)
	}
	files := map[string]string{"wick-encoder": self}
	for _, line := range library.FindAllStringSubmatch(string(listed), -1) {
		if name := line[1]; name == "" || filepath.IsAbs(name) {
			files["loader"] = line[2]
		} else {
			files[name] = line[2]
		}
	}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Join(folder, "lib"), 0o755); err != nil { // it must not overwrite another build
		return err
	}
	for name, path := range files {
		data, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(filepath.Join(folder, "lib", name), data, 0o755)
		}
		if err != nil {
			return err
		}
	}
	program := filepath.Join(folder, "wick-encoder")
	if err := os.WriteFile(program, []byte(launcher), 0o755); err != nil {
		return err
	}
	said, err := exec.Command(program, "build").CombinedOutput()
	if kept := strings.TrimSpace(string(said)); err != nil || kept != build {
		return fmt.Errorf("the copy is not the build %s: it says %q", build, kept)
	}
	fmt.Printf("Kept %s. Start nodes with --encoder wick-encoder --encoder %s\n", build, program)
	return nil
}
