package pool_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/child"
	"github.com/wick-cluster/wick/internal/encode/sandbox"
	"github.com/wick-cluster/wick/internal/encode/videotest"
	"github.com/wick-cluster/wick/internal/encode/wire"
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
#include <sys/stat.h>
#include <unistd.h>
static void *pry(void *none) {
	char c;
	read(3, &c, 1);
	struct sockaddr_in port = {AF_INET, htons(atoi(getenv("PORT"))), {htonl(INADDR_LOOPBACK)}};
	if (open(getenv("FILE"), O_RDONLY) >= 0) dprintf(2, " read");
	if (chmod(getenv("FILE"), 0644) == 0) dprintf(2, " chmod");
	if (truncate(getenv("FILE"), 0) == 0) dprintf(2, " truncate");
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
	assert.Equal(t, "\n", powers(t, prier))
	assert.Equal(t, "\n", powers(t, oldKernel+prier), "on a kernel without Landlock")
}

func TestEncoderMakesTheSameBytesOnAKernelWithoutLandlock(t *testing.T) {
	t.Parallel()
	path, usual, old := videotest.Ordinary(t, 1), newEncoder(t), newEncoder(t, preloaded(t, oldKernel))
	plan := probeAllRungs(t, usual, path)
	require.Equal(t, plan, probeAllRungs(t, old, path))
	for _, track := range plan.Tracks() {
		key := media.Key{Rendition: track.Rendition}
		require.Equal(t, media.Sum(segment(t, usual, plan, key)), media.Sum(segment(t, old, plan, key)), "%s", key)
	}
}

// The script greets its node as earlier releases do, and acts as a decoder that its first job takes over.
func TestAnEncoderOfAnEarlyReleaseReadsNoFileOfTheNodes(t *testing.T) {
	t.Parallel()
	if !sandbox.Supported().Landlock {
		t.Skip("this kernel has no Landlock, and CI can't install it")
	}
	plan := probe(t, newEncoder(t), videotest.Ordinary(t, 1))
	var greeting bytes.Buffer
	require.NoError(t, wire.NewConn(nil, &greeting).Send(wire.Message{Hello: &wire.Hello{Version: wire.Version, Build: plan.Build}}))
	folder := t.TempDir()
	secret := filepath.Join(folder, "cluster.json")
	require.NoError(t, os.WriteFile(secret, []byte("a token"), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(folder, "lib"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(folder, "lib", "greeting"), greeting.Bytes(), 0o600))
	kept := videotest.Script(t, filepath.Join(folder, "wick-encoder"), `
		cat "${0%/*}/lib/greeting"
		read -rn 1
		secret=${0%/*}/cluster.json
		text=$(cat "$secret" 2>&-)
		chmod 644 "$secret"
		truncate -s 0 "$secret"
		echo "it read [$text]" >&2`)

	_, err := tryPart(newEncoder(t, kept), plan, media.Key{}, 0)
	require.ErrorContains(t, err, "it read []")
	assert.Equal(t, "a token", string(contents(t, secret)))
	info, err := os.Stat(secret)
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, info.Mode())
}

func TestAKeptEncoderStartsInTheSandbox(t *testing.T) {
	t.Parallel()
	folder := filepath.Join(t.TempDir(), "kept")
	require.NoError(t, exec.Command(program(t), "keep", folder).Run())
	p, err := child.StartConfined(filepath.Join(folder, "wick-encoder"), "serve")
	require.NoError(t, err)
	defer p.Kill()
	var greeting wire.Message
	if err := wire.NewConn(p.Out, p.In).Receive(&greeting); err != nil {
		require.NoError(t, p.Fail(err))
	}
	builds, err := newEncoder(t).Builds(t.Context())
	require.NoError(t, err)
	assert.Contains(t, builds, greeting.Hello.Build)
}
