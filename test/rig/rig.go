//go:build linux

// Package rig runs the wick binary for tests: clusters of real processes on free ports, the
// faults that befall them, and the viewers and checker that judge them.
package rig

import (
	"bytes"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/harness"
)

// Patience bounds waits for things that must happen but have no promised time.
const Patience = 60 * time.Second

var scratch string // holds the binary

// Main runs a package's tests. Call it from TestMain.
func Main(m *testing.M) { run(m, 1) }

// MainAlone is Main for a package that can fill half the machine or more. No other runs beside it.
func MainAlone(m *testing.M) { run(m, turns) }

func run(m *testing.M, share int) {
	if scratch = os.Getenv(parentScratch); scratch != "" {
		build = func() (string, error) { return filepath.Join(scratch, "wick"), nil }
		m.Run()
		return
	}
	defer takeTurns(share)()
	var err error
	if scratch, err = os.MkdirTemp("", "wick-rig-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	m.Run()
}

// Root is the repository's top folder.
func Root() string {
	_, file, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(file), "..", "..")
}

// With RIG_RACE set, the nodes run under the race detector too. They are then several times slower.
var build = sync.OnceValues(func() (string, error) {
	// Looking at the sources makes "go test" notice when they change.
	for _, folder := range []string{"cmd", "internal"} {
		if err := filepath.Walk(filepath.Join(Root(), folder), func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	binary := filepath.Join(scratch, "wick")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-race="+strconv.FormatBool(os.Getenv("RIG_RACE") != ""), "-o", binary, "./cmd/wick")
	cmd.Dir = Root()
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build wick: %w\n%s", err, out)
	}
	if videotest.HasLibraries() {
		_, err := videotest.BuildEncoder(scratch)
		return binary, err
	}
	return binary, nil
})

// Encoder builds wick-encoder, once, beside wick, and gives its path.
func Encoder(t testing.TB) string {
	t.Helper()
	if !videotest.HasLibraries() {
		need.Missing(t, "the libraries of deploy/install-encoder.sh")
	}
	return filepath.Join(filepath.Dir(Binary(t)), "wick-encoder")
}

// Binary builds wick, once, and gives its path.
func Binary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, scratch, "TestMain must call rig.Main")
	binary, err := build()
	require.NoError(t, err)
	return binary
}

// Command is a process that ends with the test process, even if that is killed.
func Command(program string, args ...string) *exec.Cmd { return harness.Command(program, args...) }

// Run runs a program that must succeed, and returns its standard output and standard error.
func Run(t testing.TB, program string, args ...string) (stdout, stderr string) {
	t.Helper()
	var out, errs bytes.Buffer
	cmd := Command(program, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	require.NoError(t, cmd.Start())
	// A test that hung here would leave its cluster to fill the machine's memory.
	defer time.AfterFunc(3*Patience, func() { _ = cmd.Process.Kill() }).Stop()
	require.NoError(t, cmd.Wait(), "%s %q\n%s%s", program, args, &out, &errs)
	return out.String(), errs.String()
}

// Await polls until a condition holds, on the test's own goroutine.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(Patience); !holds(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(giveUp), "gave up waiting until %s", what)
	}
}

// Ports come in blocks from below Linux's ephemeral range, so that no outgoing connection takes
// the port of a node that is down. A listener on a block's first port reserves it among processes.
const firstBlock, lastBlock, blockSize = 26000, 32600, 100

// Ports reserves 99 consecutive ports until the test ends, and gives the first.
func Ports(t testing.TB) int {
	t.Helper()
	for block := firstBlock; block <= lastBlock; block += blockSize {
		if lock, err := net.Listen("tcp", loopback(block)); err == nil {
			if allFree(block+1, block+blockSize) {
				t.Cleanup(func() { lock.Close() })
				return block + 1
			}
			lock.Close()
		}
	}
	require.FailNow(t, "no block of ports is free")
	return 0
}

func allFree(from, to int) bool {
	for port := from; port < to; port++ {
		l, err := net.Listen("tcp", loopback(port))
		if err != nil {
			return false
		}
		l.Close()
	}
	return true
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
