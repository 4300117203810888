//go:build linux && manual

package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/rig"
)

// tally counts the starts of one kind.
type tally struct {
	limit time.Duration

	mu                   sync.Mutex
	starts, failed, late int
	slowest              time.Duration
}

// start fetches a URL once, on a new connection.
func (c *tally) start(url string) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: rig.Patience}
	began := time.Now()
	reply, err := client.Get(url)
	if err == nil {
		_, err = io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
	took := time.Since(began)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.starts, c.slowest = c.starts+1, max(c.slowest, took)
	if err != nil || reply.StatusCode != http.StatusOK {
		c.failed++
	} else if took > c.limit {
		c.late++
	}
}

func (c *tally) String() string {
	return fmt.Sprintf("%d, of them %d failed and %d late, the slowest %v", c.starts, c.failed, c.late, c.slowest.Round(time.Millisecond))
}

// readSlowly takes about 7 s over a reply of 2.5 MB, and reports whether that came whole.
func readSlowly(url string) bool {
	small := func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		})
	}
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{Control: small}).DialContext}}
	reply, err := client.Get(url)
	if err != nil {
		return false
	}
	defer reply.Body.Close()
	for err == nil {
		time.Sleep(100 * time.Millisecond)
		_, err = io.CopyN(io.Discard, reply.Body, 36<<10)
	}
	return errors.Is(err, io.EOF) && reply.StatusCode == http.StatusOK
}

// This is the experiment of journal/restarts.md. Beside the simulator's viewers, each node has clients that
// stay with it and never try twice: warm starts, cold starts, and two slow readers.
func TestRestartsAtThePeak(t *testing.T) {
	c := rig.Up(t, rig.Options{Nodes: 5})
	viewers := c.Watch("--viewers", "150", "--session", "20s")
	warm, cold := &tally{limit: rig.WarmLimit}, &tally{limit: rig.ColdLimit}
	var whole, cut atomic.Int32
	ctx, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	every := func(interval time.Duration, ask func(turn uint32)) {
		clients.Go(func() {
			for turn := uint32(0); sleep.For(ctx, interval); turn++ {
				clients.Go(func() { ask(turn) })
			}
		})
	}
	for i, key := range c.NewTitles(len(c.Nodes)) {
		url := func(key media.Key) string { return c.Nodes[i].URL + rig.Path(key) }
		c.Nodes[i].Segment(key).Whole(t)
		every(100*time.Millisecond, func(uint32) { warm.start(url(key)) })
		every(time.Second, func(turn uint32) { cold.start(url(key.At((9 + turn*37) % 150))) })
		every(3500*time.Millisecond, func(uint32) {
			if readSlowly(url(key)) {
				whole.Add(1)
			} else {
				cut.Add(1)
			}
		})
	}
	time.Sleep(15 * time.Second)
	viewers.NoRoom() // a fifth of the slots is away, so ladders may be short
	began := time.Now()
	c.Wick("restart")
	took := time.Since(began)
	stop()
	clients.Wait()
	t.Logf("RESULT the restart took %v; warm starts %v; cold starts %v; %d slow replies were whole and %d cut",
		took.Round(100*time.Millisecond), warm, cold, whole.Load(), cut.Load())
	t.Logf("the log of %s:\n%s", c.Nodes[1], c.Nodes[1].Log())
	for _, s := range viewers.Judge().Starts {
		if s.Outcome == record.TurnedAway {
			t.Errorf("a viewer was turned away at %s", s.Began)
		}
	}
}
