//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/need"
	"github.com/wick-cluster/wick/test/programs"
)

const (
	// jobLimit ends a job that hangs, with a dump of its goroutines. Fewer cores than reserved make it longer.
	jobLimit = 10 * time.Minute
	// jobNiceness favours the jobs over the machine's other programs.
	jobNiceness = -10
)

// machine is what the runner has to share out.
type machine struct {
	cores    []int
	isolates bool // it may make network namespaces
	pauses   *pauseWatch
	thefts   *theftWatch
}

func inspectMachine() (*machine, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("list the cores: %w", err)
	}
	m := &machine{isolates: onOwnThread(enterOwnNetwork) == nil, pauses: watchPauses(), thefts: watchThefts()}
	// A container's CPU quota lowers GOMAXPROCS, but leaves every core in the set.
	usable := min(allowed.Count(), runtime.GOMAXPROCS(0))
	for core := 0; len(m.cores) < usable; core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	return m, nil
}

// execute runs a job on some cores, and judges its output.
func (m *machine) execute(ctx context.Context, j job, cores []int, built programs.Folder) result {
	limit := max(jobLimit, 10*time.Duration(j.seconds)*time.Second)
	cmd := exec.CommandContext(ctx, j.pkg.binary, "-test.v", "-test.paniconexit0", "-test.timeout", limit.String(),
		"-test.parallel", strconv.Itoa(j.atOnce), "-test.run", "^("+strings.Join(j.tests, "|")+")$")
	cmd.Dir = j.pkg.Dir
	cmd.Env = append(cmd.Environ(), programs.FolderVariable+"="+string(built), need.MachineCores+"="+strconv.Itoa(len(m.cores)),
		videotest.CacheVariable+"="+filepath.Join(string(built), "clips"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.WaitDelay = time.Minute // for a child that outlives the job and holds its output open

	r := result{job: j}
	before := m.sample(cores)
	err := onOwnThread(func() error {
		if err := m.confineThread(cores); err != nil {
			return err
		}
		out, err := cmd.CombinedOutput()
		r.output = string(out)
		return err
	})
	r.took = time.Since(before.at)
	var ownCPU time.Duration
	if cmd.ProcessState != nil {
		ownCPU = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	r.conditions = m.conditionsSince(before, cores, ownCPU)
	r.judge(err)
	return r
}

// onOwnThread runs f on a thread that ends with it. A process inherits its cores, priority and
// network from the thread that starts it, so f may change those without touching the runner's.
func onOwnThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread is not used again
		done <- f()
	}()
	return <-done
}

// The main thread can't end, so it must never be the one that onOwnThread changes.
func init() { runtime.LockOSThread() }

func (m *machine) confineThread(cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("reserve cores: %w", err)
	}
	if os.Geteuid() == 0 {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, jobNiceness) // a container may forbid it
	}
	if !m.isolates {
		return nil
	}
	return enterOwnNetwork()
}

// enterOwnNetwork moves this thread to a new network namespace, which has only loopback.
func enterOwnNetwork() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("make a network namespace: %w", err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	loopback, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	loopback.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, loopback)
}
