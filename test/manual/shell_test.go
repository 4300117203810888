//go:build linux

package manual

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/test/rig"
)

// mastersInPages is where the manual keeps its videos. The shell's folder takes its place.
const mastersInPages = "/mnt/masters"

// shell is a reader's terminal: one bash, whose variables last from one command to the next.
type shell struct {
	t       *testing.T
	dir     string // its working folder
	results string // holds each command's output and exit status
	stdin   io.Writer
	count   int // of the commands so far
}

// openShell starts bash in an empty folder, with this checkout's wick on its PATH.
func openShell(t *testing.T, env ...string) *shell {
	s := &shell{t: t, dir: t.TempDir(), results: t.TempDir()}
	bash := rig.Command("bash")
	bash.Dir = s.dir
	// The environment is not inherited, since a proxy or keys for S3 in it would change what commands do.
	path := filepath.Dir(rig.Encoder(t)) + ":" + os.Getenv("PATH")
	bash.Env = append([]string{"PATH=" + path, "HOME=" + s.results, "TMPDIR=" + os.TempDir()}, env...)
	bash.SysProcAttr.Setpgid = true
	stdin, err := bash.StdinPipe()
	require.NoError(t, err)
	s.stdin = stdin
	require.NoError(t, bash.Start())
	t.Cleanup(func() {
		_ = syscall.Kill(-bash.Process.Pid, syscall.SIGKILL) // it may have ended already
		_ = bash.Wait()
	})
	t.Cleanup(func() { s.try(`kill $(jobs -p); wait`) })
	return s
}

// try runs a command, and gives both of its outputs as one.
func (s *shell) try(command string) (output string, succeeded bool) {
	s.count++
	result := filepath.Join(s.results, fmt.Sprint(s.count))
	typed := strings.ReplaceAll(command, mastersInPages, s.dir)
	_, err := fmt.Fprintf(s.stdin, "{ %s\n} </dev/null >'%[2]s.out' 2>&1; echo $? >'%[2]s.status'\n", typed, result)
	require.NoError(s.t, err)
	var status []byte
	rig.Await(s.t, command+" ends", func() bool {
		status, _ = os.ReadFile(result + ".status") // it is missing until then
		return len(status) > 0
	})
	printed, err := os.ReadFile(result + ".out")
	require.NoError(s.t, err)
	return strings.ReplaceAll(string(printed), s.dir, mastersInPages), string(status) == "0\n"
}

// run runs a command that must succeed, and gives its output.
func (s *shell) run(command string) string {
	output, succeeded := s.try(command)
	require.True(s.t, succeeded, "$ %s\n%s", command, output)
	return strings.TrimSpace(output)
}

// startCluster runs a "wick up" command in the background, and waits until its cluster is ready.
func (s *shell) startCluster(command string) {
	s.run(strings.TrimSpace(command) + " >up.log 2>&1 &")
	s.t.Cleanup(func() {
		if s.t.Failed() {
			logs, _ := s.try("tail -n 40 up.log wick-data/logs/*")
			s.t.Log(logs)
		}
	})
	s.run(`while kill -0 $! && [ ! -e wick-data/cluster.json ]; do sleep 0.05; done; ls wick-data/cluster.json`)
}

// follow runs all of a page's console blocks, except for those under some headings.
func (s *shell) follow(page string, except ...string) {
	all := examples(readPage(s.t, page))
	chosen := slices.DeleteFunc(all, func(e example) bool { return slices.Contains(except, e.heading) })
	require.NotEmpty(s.t, chosen, page)
	for _, e := range chosen {
		s.t.Logf("%s: $ %s", page, e.command)
		s.prepare(e)
		output, succeeded := s.try(e.command)
		require.Empty(s.t, firstMissing(e.shown, output), "%s shows that line, but the output was:\n%s", page, output)
		require.Equal(s.t, !e.showsFailure(), succeeded, "whether it succeeded, with the output:\n%s", output)
	}
}

// prepare does what a reader would do without being told.
func (s *shell) prepare(e example) {
	words := strings.Fields(e.command)
	showsFile := len(words) == 2 && words[0] == "cat"
	if showsFile {
		s.run(fmt.Sprintf("cat >%s <<'END'\n%s\nEND", words[1], strings.Join(e.shown, "\n")))
	}
	// The status follows a change by a moment, so a reader would look again.
	if strings.HasPrefix(e.command, "wick status") {
		rig.Await(s.t, "the status is as the page shows it", func() bool {
			output, _ := s.try(e.command)
			return firstMissing(e.shown, output) == ""
		})
	}
}
