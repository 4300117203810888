package sandbox_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode/sandbox"
	"github.com/wick-cluster/wick/internal/need"
)

// prier prints what it can do to a file, two ports and a process, all of which are the test's own.
const prier = `
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
#include <utime.h>
static int reaches(char *port) {
	struct sockaddr_in to = {AF_INET, htons(atoi(port)), {htonl(INADDR_LOOPBACK)}};
	return connect(socket(AF_INET, SOCK_STREAM, IPPROTO_TCP), (void *)&to, sizeof to) == 0;
}
int main(int argc, char **argv) {
	if (open(argv[1], O_RDONLY) >= 0) puts("read");
	if (open(argv[1], O_WRONLY) >= 0) puts("write");
	if (truncate(argv[1], 0) == 0) puts("truncate");
	if (chmod(argv[1], 0644) == 0) puts("chmod");
	if (chown(argv[1], getuid(), getgid()) == 0) puts("chown");
	if (utime(argv[1], NULL) == 0) puts("touch");
	if (unlink(argv[1]) == 0) puts("remove");
	if (reaches(argv[2])) puts("source");
	if (reaches(argv[3])) puts("connect");
	if (socket(AF_INET, SOCK_DGRAM, 0) >= 0) puts("udp");
	if (socket(AF_UNIX, SOCK_STREAM, 0) >= 0) puts("unix");
	if (kill(getppid(), 0) == 0) puts("signal");
	return 0;
}`

// oldKernel runs a program, given by its path and then its arguments, as on a kernel without Landlock.
const oldKernel = `
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
int main(int argc, char **argv) {
	struct sock_filter rules[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_landlock_create_ruleset, 0, 1),
		BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
	};
	prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
	prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules});
	return execv(argv[1], argv + 2);
}`

func compile(t *testing.T, code string) string {
	need.Program(t, "gcc")
	path := filepath.Join(t.TempDir(), "program")
	gcc := exec.Command("gcc", "-o", path, "-xc", "-")
	gcc.Stdin = strings.NewReader(code)
	said, err := gcc.CombinedOutput()
	require.NoError(t, err, "%s", said)
	return path
}

func listen(t *testing.T) uint16 {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return uint16(listener.Addr().(*net.TCPAddr).Port)
}

// powers runs the prier, with a secret in its own folder, after prepare has changed its command.
func powers(t *testing.T, prepare func(cmd *exec.Cmd, sourcePort uint16)) []string {
	program, sourcePort := compile(t, prier), listen(t)
	secret := program + ".json"
	require.NoError(t, os.WriteFile(secret, []byte("a token"), 0o600))
	cmd := exec.Command(program, secret, fmt.Sprint(sourcePort), fmt.Sprint(listen(t)))
	prepare(cmd, sourcePort)
	said, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", said)
	return strings.Fields(string(said))
}

func TestThePrierHasEveryPowerOutsideTheSandbox(t *testing.T) {
	t.Parallel()
	all := strings.Fields("read write truncate chmod chown touch remove source connect udp unix signal")
	assert.Equal(t, all, powers(t, func(*exec.Cmd, uint16) {}))
}

func TestAConfinedProgramReachesOnlyItsSource(t *testing.T) {
	t.Parallel()
	assert.Equal(t, []string{"source"}, powers(t, sandbox.Command))
	assert.Empty(t, powers(t, func(cmd *exec.Cmd, _ uint16) { sandbox.Command(cmd, 0) }), "with no source lent")
}

func withoutLandlock(t *testing.T, cmd *exec.Cmd, port uint16) {
	self, err := os.Executable()
	require.NoError(t, err)
	sandbox.Command(cmd, port)
	cmd.Path = compile(t, oldKernel)
	cmd.Args = append([]string{cmd.Path, self}, cmd.Args...)
}

func TestAnOldEncoderReadsNoFileOnAKernelWithoutLandlock(t *testing.T) {
	t.Parallel()
	assert.Empty(t, powers(t, func(cmd *exec.Cmd, _ uint16) { withoutLandlock(t, cmd, 0) }), "nor can it change one")
}

func TestAConfinedProgramReachesOnlyItsSourceWithoutLandlock(t *testing.T) {
	t.Parallel()
	assert.Equal(t, []string{"source"}, powers(t, func(cmd *exec.Cmd, port uint16) { withoutLandlock(t, cmd, port) }))
}

func TestAnOldEncoderReadsNoFileOnAKernelWithoutABroker(t *testing.T) {
	t.Parallel()
	olderKernel := "#include <sys/personality.h>" + strings.Replace(oldKernel, "return execv", "personality(UNAME26); return execv", 1)
	program := compile(t, prier)
	cmd := exec.Command(program, program, fmt.Sprint(listen(t)), fmt.Sprint(listen(t)))
	withoutLandlock(t, cmd, 0)
	cmd.Path = compile(t, olderKernel)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	can, err := cmd.Output()
	require.Error(t, err, "it is not started")
	assert.Empty(t, can)
	assert.Contains(t, complaint.String(), "--replace --reencode")
}

func TestFFmpegReadsItsSourceWithoutLandlock(t *testing.T) {
	t.Parallel()
	need.Program(t, "ffmpeg")
	samples := strings.Repeat("0123456789", 100_000)
	source := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(samples))
	}))
	defer source.Close()
	cmd := exec.Command("sh", "-c", "exec ffmpeg -v error -f u8 -ar 8000 -i "+source.URL+" -f u8 -")
	withoutLandlock(t, cmd, uint16(source.Listener.Addr().(*net.TCPAddr).Port))
	said, err := cmd.Output()
	require.NoError(t, err)
	assert.True(t, samples == string(said), "it wrote %d bytes: %.200q", len(said), said)
}

func TestTheBrokerOpensNothingOutsideAReadableFolder(t *testing.T) {
	t.Parallel()
	secret := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secret, []byte("a token"), 0o600))
	for _, path := range []string{"/usr/lib/../.." + secret, "/proc/self/cmdline"} {
		cmd := exec.Command("cat", path)
		withoutLandlock(t, cmd, 0)
		said, err := cmd.CombinedOutput()
		require.Error(t, err, path)
		assert.Contains(t, string(said), "Permission denied")
	}
}

func TestAProgramThatCannotStartSaysWhy(t *testing.T) {
	t.Parallel()
	cmd := exec.Command(filepath.Join(t.TempDir(), "absent"))
	sandbox.Command(cmd, 0)
	said, err := cmd.CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(said), "absent in a sandbox")
	assert.Contains(t, string(said), "no such file")
}
