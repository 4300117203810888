//go:build libav

package main

import (
	"debug/elf"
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
	folder, err = filepath.Abs(folder)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(folder, 0o755); err != nil {
		return err
	}
	program := filepath.Join(folder, "wick-encoder")
	if _, err := os.Lstat(program); err == nil {
		return fmt.Errorf("%s exists, and may be another build: name a new folder", program)
	}
	if isStatic(self) {
		err = copyProgram(self, program)
	} else {
		err = copyWithLibraries(self, program)
	}
	if err != nil {
		return err
	}
	said, err := exec.Command(program, "build").CombinedOutput()
	if kept := strings.TrimSpace(string(said)); err != nil || kept != build {
		return fmt.Errorf("the copy is not the build %s: it says %q", build, kept)
	}
	_, err = fmt.Printf("Kept %s. Start nodes with --encoder wick-encoder --encoder %s\n", build, program)
	return err
}

// isStatic reports whether a program needs no loader, as that of a release does not.
func isStatic(path string) bool {
	file, err := elf.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return file.Section(".interp") == nil
}

func copyProgram(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o755)
}

// copyWithLibraries writes a launcher at the given path, and all that it runs in the folder lib beside it.
func copyWithLibraries(self, program string) error {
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
	lib := filepath.Join(filepath.Dir(program), "lib")
	if err := os.Mkdir(lib, 0o755); err != nil {
		return err
	}
	for name, path := range files {
		if err := copyProgram(path, filepath.Join(lib, name)); err != nil {
			return err
		}
	}
	return os.WriteFile(program, []byte(launcher), 0o755)
}
