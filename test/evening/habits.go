package evening

import (
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/audience"
	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
)

// Habit is how a kind of client fetches. It keeps to the best rung that it is offered, up to the one that it wants.
type Habit struct {
	Wants media.Rendition
	// It fetches until it holds Most, and then rests until it holds Least. If they are equal, it tops its buffer up.
	Least, Most time.Duration
	Lanes       int     // requests that it may have open at once
	Speed       float64 // of play
	// Seeks and Pauses are how many it makes in a minute.
	Seeks, Pauses float64
	// Skips, if set, has each seek land so many segments past the next that it would have asked for.
	Skips uint32
	// Downloads says that it plays nothing, and that each of n lanes fetches every nth segment, as Shaka's Storage does.
	Downloads bool
	// Preloads says that it loads the multivariant playlist, and leaves.
	Preloads   bool
	Ticketless bool
	CMCD       bool // it states its buffer
	Near       bool // a segment reaches it at once
	Balanced   bool // each request goes to any node
}

// Group is some clients of one habit, who come at random times.
type Group struct {
	Habit
	Count      int
	From, Over time.Duration // when they come
	// Each opens one of Titles titles, from the rank FirstTitle on. They take them in turn.
	FirstTitle, Titles int
	Resume             float64       // the share who begin anywhere
	Session            time.Duration // the mean; 0 is for ever
}

// Outcome is what a Group got.
type Outcome struct {
	Minute
	LongestWait time.Duration // for a segment that was no start's
}

// linkTime is how long a segment takes to reach a client.
func (h *Habit) linkTime() time.Duration {
	if h.Near {
		return time.Millisecond
	}
	return 200 * time.Millisecond
}

// A client is one member of a Group.
type client struct {
	*world
	*Group
	got     *Outcome
	title   *media.Title
	node    *node
	request demand.Request // what all its requests share
	leaves  time.Duration

	play
}

// play is a client's state from one start or seek to the next.
type play struct {
	serial      int             // tells the present one from those before
	next, ready uint32          // the first segments that it has not asked for, and that it can't yet play
	early       map[uint32]bool // segments that have come before their turn
	open        []*fetch
	dry         time.Duration // when its buffer runs out; 0 until it has begun
	pausedUntil time.Duration
	resting     bool
}

func (w *world) scheduleGroups() {
	w.outcomes = make([]Outcome, len(w.Groups))
	for i := range w.Groups {
		g := &w.Groups[i]
		for n := range g.Count {
			c := &client{world: w, Group: g, got: &w.outcomes[i], title: w.rows[g.FirstTitle+n%g.Titles], node: w.anyNode()}
			w.At(g.From+time.Duration(w.random.Float64()*float64(g.Over)), c.arrive)
		}
	}
}

// exponential draws the time until something that happens so many times a minute.
func (w *world) exponential(perMinute float64) time.Duration {
	return time.Duration(w.random.ExpFloat64() / perMinute * float64(time.Minute))
}

func (c *client) arrive() {
	c.arrived++
	id, came := wire.ViewerID(c.arrived), c.Now
	arrival := demand.ArrivalAt(c.Library, c.title, audience.ReadHabits(c.Library))
	arrival.Viewer = id
	c.node.origin.Of(c.title.ID).Admit(c.Time(), c.title, arrival, func(verdict wire.Verdict) {
		c.got.Arrivals[verdict.Rungs]++
		if verdict.Rungs == 0 || c.Preloads {
			return
		}
		rung := media.Ladder[min(verdict.Rungs-1, c.Wants.Tier())]
		if verdict.Lite {
			rung = media.RLite
		}
		c.request = demand.Request{Title: c.title, Key: media.Key{Title: c.title.ID, Rendition: rung}}
		if !c.Ticketless {
			c.request.Viewer, c.request.Admitted = id, c.Time().Add(came-c.Now)
		}
		c.In(approach, c.begin)
	})
}

func (c *client) begin() {
	c.leaves = c.Ramp + c.Duration - time.Millisecond
	if c.Session > 0 {
		c.leaves = min(c.leaves, c.Now+c.exponential(float64(time.Minute)/float64(c.Session)))
	}
	c.At(max(c.Now, c.leaves), c.stop)
	if !c.Ticketless {
		c.node.origin.Of(c.title.ID).Opens(c.Time(), c.request, demand.Around(c.Library, c.request, false))
	}
	var first uint32
	if c.random.Float64() < c.Resume {
		first = c.anywhere()
	}
	c.startAt(first)
	c.repeat(c.Seeks, c.seek)
	c.repeat(c.Pauses, c.pause)
}

func (c *client) anywhere() uint32 { return c.random.Uint32N(c.title.Plan.Segments() * 9 / 10) }

// repeat does something at random times, for as long as the client stays.
func (c *client) repeat(perMinute float64, run func()) {
	if perMinute == 0 {
		return
	}
	c.In(c.exponential(perMinute), func() {
		if c.Now < c.leaves {
			run()
			c.repeat(perMinute, run)
		}
	})
}

// stop ends the present play, and takes back what was counted and will not be watched.
func (c *client) stop() {
	if c.dry > 0 && c.ready < c.title.Plan.Segments() {
		c.got.Stalled += max(0, c.Now-c.dry).Seconds()
	}
	c.count(-c.buffer())
	for _, f := range c.open {
		c.abandon(f)
	}
	c.play = play{serial: c.serial + 1, early: map[uint32]bool{}}
}

func (c *client) startAt(index uint32) {
	c.stop()
	c.next, c.ready = index, index
	c.fill()
}

func (c *client) seek() {
	if c.Skips > 0 {
		c.startAt(c.next + c.Skips)
	} else {
		c.startAt(c.anywhere())
	}
}

func (c *client) pause() {
	if c.dry > c.Now && c.pausedUntil < c.Now {
		length := c.exponential(3)
		c.pausedUntil, c.dry = c.Now+length, c.dry+length
	}
}

// buffer is the length of the video that it holds.
func (c *client) buffer() time.Duration {
	return time.Duration(c.Speed * float64(max(0, c.dry-max(c.Now, c.pausedUntil))))
}

// later runs something in a while, unless the client has sought or left.
func (c *client) later(d time.Duration, run func()) {
	serial := c.serial
	c.In(d, func() {
		if serial == c.serial {
			run()
		}
	})
}

// fill asks for segments while it has a free lane and wants more.
func (c *client) fill() {
	for !c.resting && len(c.open) < c.Lanes && c.next < c.title.Plan.Segments() && c.Now < c.leaves {
		ordered := c.buffer() + time.Duration(c.next-c.ready)*media.SegmentLength
		if ordered >= c.Most && !c.Downloads {
			c.rest(ordered)
			return
		}
		c.ask(c.next)
		c.next++
	}
}

func (c *client) rest(ordered time.Duration) {
	c.resting = true
	length := max(0, c.pausedUntil-c.Now) + time.Duration(float64(ordered-c.Least)/c.Speed)
	c.later(length+10*time.Millisecond, func() {
		c.resting = false
		c.fill()
	})
}

func (c *client) ask(index uint32) {
	f := &fetch{Request: c.request, node: c.node}
	f.Key.Index = index
	if c.Balanced {
		f.node = c.anyNode()
	}
	if c.CMCD && !c.Downloads {
		ahead := c.buffer() + time.Duration(index-c.ready)*media.SegmentLength
		f.Hint = demand.Hint{Startup: c.dry == 0, Buffer: c.buffer(), Deadline: time.Duration(float64(ahead) / c.Speed), HasDeadline: true}
	}
	sent, serial := c.Now, c.serial
	f.done = func(err error) {
		if serial == c.serial {
			c.later(c.linkTime(), func() { c.answered(f, c.Now-sent, err) })
		}
	}
	c.open = append(c.open, f)
	c.send(f)
}

func (c *client) answered(f *fetch, waited time.Duration, err error) {
	c.open = without(c.open, f)
	index := f.Key.Index
	starts := c.dry == 0 && index == c.ready
	c.got.Requests++
	switch {
	case !starts:
		c.got.LongestWait = max(c.got.LongestWait, waited)
		if err != nil {
			c.got.Shed++
		}
	case err != nil:
		c.got.Dropped++
	case waited > coldLimit+c.linkTime():
		c.got.Late++
	}
	if err != nil {
		c.ask(index)
		return
	}
	c.got.Fetched += media.SegmentLength.Seconds()
	if c.Downloads {
		c.ready = c.title.Plan.Segments()
		if next := index + uint32(c.Lanes); next < c.title.Plan.Segments() {
			c.ask(next)
		}
		return
	}
	for c.early[index] = true; c.early[c.ready]; c.ready++ {
		delete(c.early, c.ready)
		if c.dry > 0 {
			c.got.Stalled += max(0, c.Now-c.dry).Seconds()
		}
		c.dry = max(c.dry, c.Now) + time.Duration(float64(media.SegmentLength)/c.Speed)
		c.count(media.SegmentLength)
	}
	c.fill()
}

// count adds to the video that was played.
func (c *client) count(played time.Duration) {
	c.got.Played += played.Seconds()
	c.got.Got += played.Seconds() * float64(c.request.Key.Rendition.Bitrate())
	c.got.Wanted += played.Seconds() * float64(c.Wants.Bitrate())
}
