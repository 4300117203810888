package pool_test

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
)

// prier is a library that starts a thread before Go does. When descriptor 3 closes, that says what it
// may do to the test's own file, port and process.
const prier = `
#include <arpa/inet.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static void *pry(void *none) {
	char c;
	read(3, &c, 1);
	struct sockaddr_in port = {AF_INET, htons(atoi(getenv("PORT"))), {htonl(INADDR_LOOPBACK)}};
	if (open(getenv("FILE"), O_RDONLY) >= 0) dprintf(2, " read");
	if (unlink(getenv("FILE")) == 0) dprintf(2, " remove");
	if (connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&port, sizeof port) == 0) dprintf(2, " connect");
	if (kill(getppid(), 0) == 0) dprintf(2, " signal");
	dprintf(2, "\n");
	return NULL;
}
__attribute__((constructor)) static void start(void) {
	pthread_t thread;
	pthread_create(&thread, NULL, pry, NULL);
}`

// oldKernel is a library that makes Landlock's first call a missing one.
const oldKernel = `
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
__attribute__((constructor(101))) static void age(void) {
	struct sock_filter rules[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_landlock_create_ruleset, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules});
}`

// powers starts an encoder, waits until it would take a job, and gives what the prier could do then.
func powers(t *testing.T, library string) string {
	secret := filepath.Join(t.TempDir(), "cluster.json")
	require.NoError(t, os.WriteFile(secret, []byte("a token"), 0o600))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	cue, give, err := os.Pipe()
	require.NoError(t, err)
	defer cue.Close()

	cmd := exec.CommandContext(t.Context(), program(t), "serve")
	cmd.ExtraFiles = []*os.File{cue}
	cmd.Env = []string{
		"FILE=" + secret, fmt.Sprint("PORT=", listener.Addr().(*net.TCPAddr).Port), "LD_PRELOAD=" + videotest.Library(t, secret+".so", library),
	}
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	stderr, _ := cmd.StderrPipe()
	require.NoError(t, cmd.Start())
	var greeting wire.Message
	require.NoError(t, wire.NewConn(out, in).Receive(&greeting))
	require.NotEmpty(t, greeting.Hello.Build)
	give.Close()
	said, err := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, err)
	in.Close()
	require.NoError(t, cmd.Wait())
	return said
}

func TestEncoderReachesNothingButItsPipes(t *testing.T) {
	t.Parallel()
	version := child.Landlock()
	if version == 0 {
		t.Skip("this kernel has no Landlock, and CI can't install it")
	}
	can := powers(t, prier)
	for power, since := range map[string]int{"read": 1, "remove": 1, "connect": 4, "signal": 7} {
		if version >= since {
			assert.NotContains(t, can, power)
		}
	}
}

func TestEncoderReachesNoFileOrSocketOnAKernelWithoutLandlock(t *testing.T) {
	t.Parallel()
	assert.Equal(t, " signal\n", powers(t, oldKernel+prier))
}

func TestEncoderMakesTheSameBytesOnAKernelWithoutLandlock(t *testing.T) {
	t.Parallel()
	path, usual, old := videotest.Ordinary(t, 1), newEncoder(t), newEncoder(t, preloaded(t, oldKernel))
	plan := probe(t, usual, path)
	require.Equal(t, plan, probe(t, old, path))
	for _, track := range plan.Tracks() {
		key := media.Key{Rendition: track.Rendition}
		require.Equal(t, media.Sum(segment(t, usual, plan, key)), media.Sum(segment(t, old, plan, key)), "%s", key)
	}
}

// The script stands for a program that does not confine itself, as those of releases 0.1 and 0.2 do not.
func TestAnEncoderOfAnEarlyReleaseReadsNoFileOfTheNodes(t *testing.T) {
	t.Parallel()
	kept := filepath.Join(t.TempDir(), "wick-encoder")
	require.NoError(t, os.WriteFile(kept+".json", []byte("a token"), 0o600))
	videotest.Script(t, kept, fmt.Sprintf(`cp "$0.json" "$0.read"; exec %q "$@"`, program(t)))
	_, err := newEncoder(t, kept).Builds(t.Context())
	require.NoError(t, err)
	known.Bug(t, func(t require.TestingT) { require.NoFileExists(t, kept+".read") })
}
