// Package need lets a test say what it can't run without. CI installs everything, so there a test
// that would be skipped fails. "go test -short" needs only Go, so it skips every test that needs more.
package need

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
)

// FullRun keeps a test out of "go test -short", whose packages share the machine and must be quick.
func FullRun(t testing.TB, because string) {
	t.Helper()
	if testing.Short() {
		t.Skipf("-short leaves it out: %s", because)
	}
}

// Program finds a program that the test needs.
func Program(t testing.TB, name string) string {
	t.Helper()
	FullRun(t, "it needs "+name)
	path, err := exec.LookPath(name)
	if err != nil {
		Missing(t, name)
	}
	return path
}

// MachineCores names the environment variable in which the test runner gives the whole machine's cores.
const MachineCores = "RIG_MACHINE_CORES"

// HasCores reports whether the test has so many cores. If the machine has them and the runner
// reserved fewer, the test fails, so that a small reservation never weakens it.
func HasCores(t testing.TB, count int) bool {
	t.Helper()
	if runtime.NumCPU() >= count {
		return true
	}
	machine, _ := strconv.Atoi(os.Getenv(MachineCores))
	if machine >= count {
		t.Fatalf("needs %d cores, but has %d: raise its reservation in test/run/reservations.txt", count, runtime.NumCPU())
	}
	return false
}

// Cores skips a test whose deadlines can't be met on fewer cores. Those can't be installed, so it does in CI too.
func Cores(t testing.TB, count int) {
	t.Helper()
	FullRun(t, "it needs cores of its own")
	if !HasCores(t, count) {
		t.Skipf("needs %d cores", count)
	}
}

// Missing skips the test for want of something, or in CI fails it.
func Missing(t testing.TB, what string) {
	t.Helper()
	FullRun(t, "it needs "+what)
	if os.Getenv("CI") != "" {
		t.Fatalf("needs %s", what)
	}
	t.Skipf("needs %s", what)
}
