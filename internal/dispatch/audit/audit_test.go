package audit_test

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/media"
)

var plan = media.StandInPlan(time.Hour, media.StandIn{Burn: 1, BytesScale: 1})

// machine is a node whose encoder takes a second for a part.
type machine struct {
	encode.Encoder
	*audit.Auditor
	flaw      string // that it adds to every part
	saturated bool   // so that nothing ends at the lowest priority
	repeats   atomic.Int32
}

type task struct {
	encode.Task
	start func(encode.Pace)
}

func (t task) SetPace(p encode.Pace) { t.start(p) }
func (t task) Cancel()               {}

func (m *machine) Prepare(p encode.Part, done func([]byte, error)) encode.Task {
	return task{start: func(pace encode.Pace) {
		if !m.saturated || !pace.Priority.Background() {
			time.AfterFunc(time.Second, func() { done([]byte(p.Key.String()+m.flaw), nil) })
		}
	}}
}

func (m *machine) Join(_ *media.Plan, _ media.Key, parts [][]byte) ([]byte, error) {
	m.repeats.Add(1)
	return bytes.Join(parts, nil), nil
}

func (m *machine) encode(title media.TitleID) {
	key := media.Key{Title: title, Rendition: media.R720}
	m.Made(key, media.Sum(bytes.Repeat([]byte(key.String()+m.flaw), plan.Parts(key))))
}

type cluster struct {
	machines []*machine

	mu       sync.Mutex
	suspects map[media.TitleID]member.ID
}

func start(t *testing.T, machines ...*machine) *cluster {
	c := &cluster{machines: machines, suspects: map[media.TitleID]member.ID{}}
	peers := peertest.InMemory(t, len(machines))
	for i, m := range machines {
		members := &rendezvous.Nodes{Net: peers.Net(member.ID(i + 1)), Up: func(member.ID) bool { return true }}
		m.Auditor = audit.New(audit.Config{Members: members, CheckFirst: true, Log: slog.New(slog.DiscardHandler)})
		m.Judge(audit.JudgeConfig{
			Life: t.Context(), Encoder: m, Suspect: c.suspect, Metrics: prometheus.NewRegistry(),
			Plan: func(media.Key) (*media.Plan, error) { return &plan, nil },
		})
		go m.Run(t.Context())
	}
	return c
}

func (c *cluster) suspect(_ context.Context, node member.ID, tracks []media.TitleID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range tracks {
		c.suspects[name] = node
	}
	return nil
}

// requireFound waits out a check, and compares who has erred and which titles are listed.
func (c *cluster) requireFound(t *testing.T, erred []member.ID, suspects map[media.TitleID]member.ID) {
	time.Sleep(time.Minute)
	var found []member.ID
	for i, m := range c.machines {
		if m.Erred() != "" {
			found = append(found, member.ID(i+1))
		}
	}
	require.Equal(t, erred, found)
	c.mu.Lock()
	defer c.mu.Unlock()
	require.Equal(t, suspects, c.suspects)
}

func (c *cluster) repeats() (sum int) {
	for _, m := range c.machines {
		sum += int(m.repeats.Load())
	}
	return sum
}

func TestAFaultyMakerIsOutvotedAndAllItsTitlesAreListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, &machine{flaw: "x"}, &machine{}, &machine{})
		c.machines[0].encode("a")
		c.machines[0].encode("b")
		c.machines[0].Touched("half of c")
		c.requireFound(t, []member.ID{1}, map[media.TitleID]member.ID{"a": 1, "b": 1, "half of c": 1})
	})
}

func TestAFaultyCheckerConvictsItselfAndNotTheMaker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, &machine{}, &machine{flaw: "x"}, &machine{})
		for c.machines[1].repeats.Load() == 0 { // the checker is drawn at random
			c.machines[0].encode("a")
			time.Sleep(time.Hour)
		}
		c.requireFound(t, []member.ID{2}, map[media.TitleID]member.ID{})
	})
}

func TestWithoutAMajorityOnlyTheTitleIsListed(t *testing.T) {
	for name, machines := range map[string][]*machine{
		"three differ": {{}, {flaw: "x"}, {flaw: "y"}},
		"no third":     {{}, {flaw: "x"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := start(t, machines...)
				c.machines[0].encode("a")
				c.requireFound(t, nil, map[media.TitleID]member.ID{"a": 1})
			})
		})
	}
}

func TestChecksEndOnMachinesThatAreNeverIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t, &machine{flaw: "x"}, &machine{saturated: true}, &machine{saturated: true})
		c.machines[0].encode("a")
		time.Sleep(15 * time.Second)
		require.Zero(t, c.repeats(), "it yields to playback at first")
		c.requireFound(t, []member.ID{1}, map[media.TitleID]member.ID{"a": 1})
	})
}

func TestTheSampleIsSmallAtAnyPace(t *testing.T) {
	for gap, checksAnHour := range map[time.Duration]int{100 * time.Millisecond: 59, 2 * time.Second: 18, time.Minute: 6} {
		synctest.Test(t, func(t *testing.T) {
			c := start(t, &machine{}, &machine{}, &machine{})
			for range time.Hour / gap {
				c.machines[0].encode("a")
				time.Sleep(gap)
			}
			c.requireFound(t, nil, map[media.TitleID]member.ID{})
			require.InDelta(t, checksAnHour, c.repeats(), 1, "a segment every %v", gap)
		})
	}
}
