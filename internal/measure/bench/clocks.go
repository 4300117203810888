package bench

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// clocks reads the clocks of the first, the middle and the last node, as every shard of a run does.
// The shards begin together by them, and the record keeps the readings.
type clocks struct {
	startAt time.Time     // by this machine's clock, and the zero of the readings
	shift   time.Duration // from then until the shard begins
	stop    func()

	mu       sync.Mutex
	readings [3]record.Clock
}

func readClocks(ctx context.Context, client *http.Client, nodes []api.Node, startAt time.Time) *clocks {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	now := time.Now()
	c := &clocks{startAt: now.Add(startAt.Sub(now)), stop: func() { cancel(); readers.Wait() }} // with the monotonic clock
	for i := range c.readings {
		readers.Go(func() {
			for open := true; open; open = sleep.For(ctx, c.untilTick(i)) {
				c.read(ctx, client, nodes[i*(len(nodes)-1)/(len(c.readings)-1)].URL, i, startAt)
			}
		})
	}
	return c
}

func (c *clocks) now() record.Time { return record.TimeOf(time.Since(c.startAt)) }

func (c *clocks) read(ctx context.Context, client *http.Client, url string, i int, zero time.Time) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, url+"/readyz", nil)
	if err != nil {
		return
	}
	sent := c.now()
	resp, err := client.Do(req)
	if err != nil {
		return
	}
	received := c.now()
	_ = resp.Body.Close()
	if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.readings[i] = append(c.readings[i], record.Reading{Sent: sent, Received: received, Date: record.TimeOf(date.Sub(zero))})
	}
}

// offset bounds how far a node's clock is ahead of this machine's. With no knowledge, it is about 0.
func (c *clocks) offset(i int) record.Interval {
	c.mu.Lock()
	defer c.mu.Unlock()
	if bounds, ok := c.readings[i].Offset(c.now()); ok {
		return bounds
	}
	return record.Interval{}
}

// untilTick is the time until a node's clock most likely begins a new second. A Date has only whole seconds,
// but a reading at that moment halves the bounds, down to about two round trips.
func (c *clocks) untilTick(i int) time.Duration {
	const rest = time.Second / 2
	bounds := c.offset(i)
	then := c.startAt.Add(rest + (c.now() + (bounds.From+bounds.To)/2).Duration()) // as the readings count, even if the clock was set
	return rest + then.Truncate(time.Second).Add(time.Second).Sub(then)
}

// ahead is how far this machine's clock has been shown to be ahead of the median node's.
func (c *clocks) ahead() time.Duration {
	var each []record.Time
	for i := range c.readings {
		bounds := c.offset(i)
		each = append(each, -min(max(0, bounds.From), bounds.To))
	}
	slices.Sort(each)
	return each[len(each)/2].Duration()
}

// agree takes up to ten readings more, as far as there is time, and settles when this shard begins.
func (c *clocks) agree(ctx context.Context) time.Time {
	for range 10 {
		if time.Until(c.startAt.Add(c.ahead())) < 2*time.Second || !sleep.For(ctx, time.Second) {
			break
		}
	}
	c.shift = c.ahead()
	return c.startAt.Add(c.shift)
}

// close ends the reading, and puts it in the account of the shard.
func (c *clocks) close(shard *record.Shard) {
	c.stop()
	shard.Ahead, shard.Clocks = record.TimeOf(c.shift), c.readings[:]
	for _, clock := range shard.Clocks {
		for i := range clock {
			clock[i].Sent, clock[i].Received = clock[i].Sent-shard.Ahead, clock[i].Received-shard.Ahead
		}
	}
}
