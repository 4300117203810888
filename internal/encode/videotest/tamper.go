package videotest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shim stands before x264. Whenever an encode opens, it has a hook run and does as its exit status says.
// An encoder that has confined itself can start no program, so a runner that was forked before starts the hooks.
const shim = `
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <x264.h>
#define QUOTE(name) #name
#define NAME(name) QUOTE(name)
enum { CALLS = 256, TEST_HEIGHT = 196 }; // the height is that of the pictures with which an encoder tests itself
static struct call { int height; _Atomic int status; } *calls; // shared with the runner
static int bell[2];
__attribute__((constructor)) static void start_runner(void) {
	unsetenv("LD_PRELOAD");
	calls = mmap(NULL, CALLS * sizeof *calls, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	int encoder = getpid();
	if (pipe(bell) || fork()) return;
	close(bell[1]);
	for (int fd = 0, null = open("/dev/null", O_RDWR); fd < 3; fd++) dup2(null, fd);
	for (struct call *c; read(bell[0], &c, sizeof c) > 0;) {
		while (waitpid(-1, NULL, WNOHANG) > 0);
		if (fork()) continue;
		char command[64];
		sprintf(command, "ENCODER=%d exec \"$HOOK\" %d", encoder, c->height);
		c->status = WEXITSTATUS(system(command));
		break;
	}
	_exit(0);
}
static int hook(int height) {
	static _Atomic unsigned count;
	// A hook takes several processes, which a busy machine would add to the start of each encoder.
	if (getenv("UPGRADED")) return 2;
	if (height == TEST_HEIGHT) return 0;
	struct call *c = &calls[count++ % CALLS];
	c->height = height, c->status = -1;
	for (write(bell[1], &c, sizeof c); c->status < 0;) usleep(1000);
	return c->status;
}
int av_get_cpu_flags(void) { return getenv("SCALAR") ? 0 : ((int (*)(void))dlsym(RTLD_NEXT, "av_get_cpu_flags"))(); }
x264_t *x264_encoder_open(x264_param_t *p) {
	if (getenv("SCALAR")) p->cpu = 0;
	int status = hook(p->i_height);
	switch (status) {
	case 1: return NULL;
	case 2: p->analyse.i_subpel_refine = p->analyse.i_luma_deadzone[0] = p->analyse.i_luma_deadzone[1] = 0; break;
	case 3: case 6: {
		static struct timespec from; // encodes that share a decoder open one after another, and toil together
		struct timespec now;
		clock_gettime(CLOCK_MONOTONIC, &now);
		if (now.tv_sec - from.tv_sec > status) from = now;
		do clock_gettime(CLOCK_MONOTONIC, &now); while ((now.tv_sec - from.tv_sec) * 1e9 + now.tv_nsec - from.tv_nsec < (status - 1) * 1e9);
	}}
	return ((x264_t *(*)(x264_param_t *))dlsym(RTLD_NEXT, NAME(x264_encoder_open)))(p);
}`

// What x264 can be made to do, as shell code.
const (
	Behave     = ""
	Fail       = "exit 1"
	OtherBytes = "exit 2" // under the same parameter sets, as a new release might
	Toil       = "exit 3" // for two seconds
	ToilLong   = "exit 6" // for five
	Crash      = "kill -KILL $ENCODER"
	Hang       = "while kill -0 $ENCODER; do sleep 0.2; done"
)

// Tampered is a wick-encoder, behind a script, whose x264 is under a test's control.
type Tampered struct {
	Path string
	t    testing.TB
}

// Library compiles C code for LD_PRELOAD.
func Library(t testing.TB, path, code string) string {
	t.Helper()
	gcc := exec.Command("gcc", "-shared", "-fPIC", "-D_GNU_SOURCE", "-o", path, "-xc", "-")
	gcc.Stdin = strings.NewReader(code)
	said, err := gcc.CombinedOutput()
	require.NoError(t, err, "%s", said)
	return path
}

// Tamper wraps a wick-encoder. It behaves until it is told otherwise.
func Tamper(t testing.TB, program string) Tampered {
	t.Helper()
	e := Tampered{filepath.Join(t.TempDir(), "wick-encoder"), t}
	Library(t, e.Path+".so", shim)
	Script(t, e.Path, fmt.Sprintf(`[[ -e $0.upgraded ]] && export UPGRADED=1; HOOK=$0.hook LD_PRELOAD=$0.so exec %q "$@"`, program))
	e.Misbehave(Behave)
	return e
}

// Scalar gives the path of the same encoder, but with no vector code in libav or x264, as on another processor.
func (e Tampered) Scalar() string {
	Script(e.t, e.Path+".scalar", fmt.Sprintf(`SCALAR=1 exec %q "$@"`, e.Path))
	return e.Path + ".scalar"
}

// Misbehave has every encode from now on do something, in running processes too. They still pass their own test.
func (e Tampered) Misbehave(code string) {
	Script(e.t, e.Path+".hook", "printf $ENCODER >\"$0.run$$\"\n"+code)
}

// Upgrade has processes that start from now on load an x264 that makes other bytes. The script stays as it was.
func (e Tampered) Upgrade() {
	require.NoError(e.t, os.WriteFile(e.Path+".upgraded", nil, 0o600))
}

// Encodes counts those that have begun so far.
func (e Tampered) Encodes() int { return len(e.runs()) }

// ForgetEncodes leaves those that have begun so far out of later counts.
func (e Tampered) ForgetEncodes() {
	for _, run := range e.runs() {
		require.NoError(e.t, os.Remove(run))
	}
}

// Lasting counts the encodes that have begun so far, and whose processes are still there some time later.
func (e Tampered) Lasting(d time.Duration) (count int) {
	runs := e.runs()
	time.Sleep(d)
	for _, run := range runs {
		text, err := os.ReadFile(run)
		require.NoError(e.t, err)
		pid, err := strconv.Atoi(string(text))
		if err == nil && syscall.Kill(pid, 0) == nil {
			count++
		}
	}
	return count
}

func (e Tampered) runs() []string {
	runs, err := filepath.Glob(e.Path + ".hook.run*")
	require.NoError(e.t, err)
	return runs
}
