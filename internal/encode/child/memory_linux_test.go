package child

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/encode"
)

// guardWithRoom guards the test's children, and leaves them so many MiB.
func guardWithRoom(t *testing.T, mib int64) {
	allowed := resident(os.Getpid()) + mib<<20
	ctx, cancel := context.WithCancel(t.Context())
	var guarding sync.WaitGroup
	guarding.Go(func() { GuardMemory(ctx, allowed*8/7, slog.New(slog.DiscardHandler)) })
	t.Cleanup(func() {
		cancel()
		guarding.Wait()
	})
}

// hoard is a program in Perl that takes so many more MiB for each number that it reads, and then answers.
const hoard = `$| = 1; while ($mib = <STDIN>) { push @held, "x" x 2**20 . $_ for 1..$mib; print "ok\n" }`

func startHoarder(t *testing.T) *Process {
	p, err := Start("perl", "-e", hoard)
	require.NoError(t, err)
	t.Cleanup(func() {
		p.Kill()
		<-p.Ended()
	})
	return p
}

func takeMemory(p *Process, mib int) error {
	fmt.Fprintln(p.In, mib)
	if _, err := bufio.NewReader(p.Out).ReadString('\n'); err != nil {
		return p.Fail(err)
	}
	return nil
}

func TestTheLargestEncodeIsKilledBeforeTheContainerIsFull(t *testing.T) {
	guardWithRoom(t, 200)
	g := newGroup(t, encode.Pace{Width: 2}, time.Minute)
	small, large := startHoarder(t), startHoarder(t)
	require.NoError(t, g.Host(small, func() error {
		require.NoError(t, takeMemory(small, 30))
		err := g.Host(large, func() error { return takeMemory(large, 4000) })
		require.ErrorIs(t, err, ErrKilled)
		require.ErrorContains(t, err, "the container's")
		return takeMemory(small, 1)
	}))
}

func TestAnIdleEncoderIsKilledBeforeALargerOneThatWorks(t *testing.T) {
	guardWithRoom(t, 300)
	g := newGroup(t, encode.Pace{Width: 2}, time.Minute)
	idle, busy := startHoarder(t), startHoarder(t)
	require.NoError(t, g.Host(idle, func() error { return takeMemory(idle, 120) }))
	require.NoError(t, g.Host(busy, func() error {
		require.NoError(t, takeMemory(busy, 230))
		select {
		case <-idle.Ended():
		case <-g.Context().Done():
		}
		return takeMemory(busy, 1)
	}))
}

func TestACommandIsKilledBeforeTheContainerIsFull(t *testing.T) {
	guardWithRoom(t, 100)
	err := newGroup(t, encode.Pace{Width: 2}, time.Minute).Run(Command{
		Path: "sh", Args: []string{"-c", `x=x; while [ ${#x} -lt 1000000000 ]; do x=$x$x; done`},
		Stdout: func(r io.Reader) error { return Lines(r, func(string) error { return nil }) },
	})
	require.ErrorIs(t, err, ErrKilled)
}

func TestOnlyAProcessThatHeldMuchMemoryIsBlamedForBeingKilled(t *testing.T) {
	for mib, isTooLarge := range map[int]bool{10: false, 1100: true} {
		p := startHoarder(t)
		require.NoError(t, takeMemory(p, mib))
		p.Kill()
		err := p.Fail(io.EOF)
		require.ErrorIs(t, err, ErrKilled)
		require.Equal(t, isTooLarge, errors.Is(err, ErrTooLarge), "at %d MiB: %v", mib, err)
	}
}
