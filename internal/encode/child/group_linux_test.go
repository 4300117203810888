package child

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

const patience = 20 * time.Second

// spin runs a process that burns a core for ever, and gives its id.
func spin(g *Group) (pid int, ended <-chan error) {
	pids, result := make(chan int), make(chan error, 1)
	go func() {
		result <- g.Run(Command{Path: "sh", Args: []string{"-c", "echo $$; while :; do :; done"}, Stdout: func(r io.Reader) error {
			return Lines(r, func(line string) error {
				pid, err := strconv.Atoi(line)
				pids <- pid
				return err
			})
		}})
	}()
	return <-pids, result
}

func newGroup(t *testing.T, pace encode.Pace, limit time.Duration) *Group {
	g := NewGroup(context.WithoutCancel(t.Context()), pace, limit)
	t.Cleanup(g.Close)
	return g
}

// stat gives a process's state and niceness. A process that is gone counts as a zombie.
func stat(pid int) (state, nice string) {
	text, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return "Z", ""
	}
	fields := strings.Fields(string(text))
	return fields[2], fields[18]
}

func awaitState(t *testing.T, pid int, want string) {
	require.Eventually(t, func() bool {
		state, _ := stat(pid)
		return state == want
	}, patience, time.Millisecond)
}

func TestSuspendResumeAndClose(t *testing.T) {
	g := newGroup(t, encode.Pace{Width: 4}, time.Hour)
	pid, ended := spin(g)
	require.True(t, g.SetPace(encode.Pace{}))
	awaitState(t, pid, "T")
	require.True(t, g.SetPace(encode.Pace{Width: 4}))
	awaitState(t, pid, "R")
	g.SetPace(encode.Pace{})
	g.Close()
	require.ErrorIs(t, <-ended, context.Canceled)
	awaitState(t, pid, "Z")
}

func TestGroupKeepsToItsSlots(t *testing.T) {
	began := time.Now()
	g := newGroup(t, encode.Pace{Width: 1}, time.Hour)
	var pids [3]int
	for i := range pids {
		pids[i], _ = spin(g)
	}
	var used time.Duration
	require.Eventually(t, func() bool {
		used = 0
		for _, pid := range pids {
			each, _ := cpuTime(pid)
			used += each
		}
		return used > 2*time.Second
	}, patience, 10*time.Millisecond)
	require.Less(t, used.Seconds()/time.Since(began).Seconds(), 1.3, "cores used")
}

func TestBackground(t *testing.T) {
	g := newGroup(t, encode.Pace{Width: 1, Priority: media.Prewarm}, time.Hour)
	pid, _ := spin(g)
	_, nice := stat(pid)
	require.Equal(t, "19", nice)

	require.True(t, g.SetPace(encode.Pace{}), "a suspension changes no priority")
	if g.SetPace(encode.Pace{Width: 1}) { // with the privilege
		_, nice = stat(pid)
		require.Equal(t, strconv.Itoa(ownPriority()), nice)
		require.True(t, g.SetPace(encode.Pace{Width: 1, Priority: media.Prewarm}))
	}
	g.renice = func(int, int) error { return syscall.EACCES }
	require.False(t, g.SetPace(encode.Pace{Width: 1}), "without it")
}

func TestKernelTakesAChildFirstWhenMemoryRunsOut(t *testing.T) {
	pid, _ := spin(newGroup(t, encode.Pace{Width: 1}, time.Hour))
	score, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/oom_score_adj")
	require.NoError(t, err)
	require.Equal(t, "1000\n", string(score))
}

func TestLimits(t *testing.T) {
	_, ended := spin(newGroup(t, encode.Pace{Width: 1}, 500*time.Millisecond))
	require.ErrorIs(t, <-ended, ErrTimeLimit)

	err := newGroup(t, encode.Pace{Width: 1}, time.Hour).Run(Command{Path: "yes", Stdout: Collect(new([]byte), 1000)})
	require.ErrorIs(t, err, ErrOutputLimit)
}

func TestAGroupThatHadAThirdOfItsTimeIsOverworked(t *testing.T) {
	g := newGroup(t, encode.Pace{Width: 1}, time.Hour)
	_, ended := spin(g)
	g.mu.Lock()
	g.used, g.left = time.Hour/3, 0
	g.mu.Unlock()
	require.ErrorIs(t, <-ended, ErrOverworked)
}

func TestChildSeesNoSecretsAndSaysWhyItFailed(t *testing.T) {
	t.Setenv("WICK_TOKEN", "hush")
	err := newGroup(t, encode.Pace{Width: 1}, time.Hour).Run(Command{
		Path: "sh", Args: []string{"-c", `echo "[mov @ 0x55aa] bad box$WICK_TOKEN" >&2; exit 1`}, Stdout: Collect(new([]byte), 0),
	})
	require.Equal(t, &ExitError{"sh", "bad box"}, err)
}

func TestChildDiesWithItsParent(t *testing.T) {
	const asParent = "CHILD_TEST_PARENT"
	if os.Getenv(asParent) != "" {
		pid, ended := spin(newGroup(t, encode.Pace{Width: 1}, time.Minute))
		os.Stdout.WriteString(strconv.Itoa(pid) + "\n")
		<-ended
		return
	}
	parent := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	parent.Env = append(os.Environ(), asParent+"=1")
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	var pid int
	require.NoError(t, Lines(output, func(line string) (err error) {
		pid, err = strconv.Atoi(line)
		if err != nil {
			return err
		}
		return parent.Process.Kill()
	}))
	require.Error(t, parent.Wait())
	require.NotZero(t, pid)
	awaitState(t, pid, "Z")
}

func TestOneThreadLeavesMostOfFourSlotsUnused(t *testing.T) {
	g := newGroup(t, encode.Pace{Width: 4}, time.Hour)
	require.Zero(t, NewGroup(t.Context(), encode.Pace{}, time.Hour).Unused(), "with no slots")
	spin(g)
	require.Eventually(t, func() bool { return g.Unused() > 0.5 }, patience, time.Millisecond)
}
