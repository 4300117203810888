//go:build linux

// Package rig runs the wick binary for tests: clusters of real processes on free ports, the
// faults that befall them, and the viewers and checker that judge them.
package rig

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/bubble"
	"github.com/wick-cluster/wick/test/harness"
	"github.com/wick-cluster/wick/test/programs"
)

// Patience bounds waits for things that must happen but have no promised time.
const Patience = 60 * time.Second

const pollEvery = 20 * time.Millisecond

var (
	scratch string          // lasts as long as this process
	built   programs.Folder // holds the programs that the tests run

	withoutVideo bool
)

// Main runs a package's tests. Call it from TestMain.
func Main(m *testing.M) {
	// A cluster needs about two cores. A -parallel on the command line is parsed later, and wins.
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.NumCPU()/2))); err != nil {
		panic(err)
	}
	var err error
	scratch, err = os.MkdirTemp("", "wick-rig-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch)
	built = programs.Folder(cmp.Or(os.Getenv(programs.FolderVariable), scratch))
	m.Run()
}

// MainWithoutVideo is Main for a package that has only stand-in titles. Its nodes find neither wick-encoder nor ffmpeg.
// Each would test them at every start, and take no work meanwhile: half a second of CPU, in the middle of a fault.
func MainWithoutVideo(m *testing.M) {
	withoutVideo = true
	Main(m)
}

// Parallel runs the test beside others of its package, unless it runs on simulated time.
func Parallel(t *testing.T) {
	if !simulated() {
		t.Parallel()
	}
}

// Root is the repository's top folder.
func Root() string { return programs.Root() }

// With RIG_RACE set, the nodes run under the race detector. They are then several times slower.
var build = sync.OnceValues(func() (string, error) {
	// Looking at the sources makes "go test" notice when they change.
	for _, folder := range []string{"cmd", "internal"} {
		if err := filepath.Walk(filepath.Join(Root(), folder), func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return "", err
		}
	}
	if os.Getenv("RIG_RACE") != "" {
		return built.Racing()
	}
	return built.Current()
})

// RacingBinary builds wick under the race detector, and gives its path. A race fails the cluster's test.
func RacingBinary(t testing.TB) string {
	t.Helper()
	need.FullRun(t, "it runs real processes")
	binary, err := built.Racing()
	require.NoError(t, err)
	return forPackage(t, binary)
}

// aloneFolder has a link to wick with no wick-encoder beside it.
const aloneFolder = "alone"

func forPackage(t testing.TB, binary string) string {
	t.Helper()
	if !withoutVideo {
		return binary
	}
	link := filepath.Join(filepath.Dir(binary), aloneFolder, filepath.Base(binary))
	require.NoError(t, os.MkdirAll(filepath.Dir(link), 0o755))
	if err := os.Link(binary, link); !errors.Is(err, fs.ErrExist) {
		require.NoError(t, err)
	}
	return link
}

// envOf keeps a wick that is alone from finding encoders on PATH.
func envOf(program string) []string {
	if filepath.Base(filepath.Dir(program)) != aloneFolder {
		return nil
	}
	return []string{"PATH=" + filepath.Dir(program)}
}

// Encoder builds wick-encoder, once, beside wick, and gives its path.
func Encoder(t testing.TB) string {
	t.Helper()
	requireReal(t, "real video")
	require.False(t, withoutVideo, "real video needs rig.Main")
	if !videotest.HasLibraries() {
		need.Missing(t, "the libraries of deploy/install-encoder.sh")
	}
	return filepath.Join(filepath.Dir(Binary(t)), "wick-encoder")
}

// Binary builds wick, once, and gives its path. On simulated time it builds nothing, and only Command can run the path.
func Binary(t testing.TB) string {
	t.Helper()
	if simulated() {
		return bubble.Program
	}
	need.FullRun(t, "it runs real processes")
	require.NotEmpty(t, built, "TestMain must call rig.Main")
	binary, err := build()
	require.NoError(t, err)
	return forPackage(t, binary)
}

// Command is a process that ends with the test process, even if that is killed.
func Command(program string, args ...string) *harness.Cmd {
	cmd := harness.Command(program, args...)
	cmd.Env = append(cmd.Env, envOf(program)...)
	return cmd
}

// Run runs a program that must succeed, and returns its standard output and standard error.
func Run(t testing.TB, program string, args ...string) (stdout, stderr string) {
	t.Helper()
	stdout, stderr, err := run(program, args...)
	require.NoError(t, err, "%s %q\n%s%s", program, args, stdout, stderr)
	return stdout, stderr
}

func run(program string, args ...string) (stdout, stderr string, err error) {
	var out, errs bytes.Buffer
	cmd := Command(program, args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Start(); err != nil {
		return "", "", err
	}
	// A test that hung here would leave its cluster to fill the machine's memory.
	defer time.AfterFunc(3*Patience, func() { _ = cmd.Process.Kill() }).Stop()
	err = cmd.Wait()
	return out.String(), errs.String(), err
}

// Await polls until a condition holds, on the test's own goroutine.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(Patience); !holds(); time.Sleep(pollEvery) {
		inTime := time.Now().Before(giveUp)
		if !inTime {
			dumpClustersOf(t, "gave up waiting until "+what)
		}
		require.True(t, inTime, "gave up waiting until %s", what)
	}
}

// Ports come in blocks from below Linux's ephemeral range, so that no outgoing connection takes
// the port of a node that is down. A listener on a block's first port reserves it among processes.
const firstBlock, lastBlock, blockSize = 26000, 32600, 100

// Ports reserves 99 consecutive ports until the test ends, and gives the first. They are the kernel's even on
// simulated time, so that a client which misses the simulated network reaches no other test's cluster.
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
