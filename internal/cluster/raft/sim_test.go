package raft

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

const simDir = "/"

// simLimits are small, so that short tests compact their logs and need snapshots.
var simLimits = limits{segment: 1 << 10, log: 2 << 10, tail: 1 << 10, relayFrom: 6, fastLog: defaultLimits.fastLog}

// sim runs real nodes on simulated time, disks and links. The seed fixes the faults and delays,
// though not the order in which Go runs goroutines that wake together.
type sim struct {
	t            *testing.T
	rng          *rand.Rand
	net          *simNet
	history      *history
	limits       limits
	members      []member.Member
	seeds        []member.Member // the cluster file, if it does not list the members
	removed      []member.ID     // as the state machines know them
	snapshotSize int             // as the state machines estimate it
	disks        map[member.ID]disk

	mu      sync.Mutex
	running map[member.ID]*simNode
	leaders map[member.Epoch]member.ID
	ledAt   time.Time    // when OnLead last ran
	acked   atomic.Int64 // the highest index that a caller was told is committed
	serial  atomic.Int64
}

// disk is all that a node has while it is down.
type disk struct {
	fs      *vfs.MemFS
	machine *machine
}

type simNode struct {
	*Node
	disk
	diskGate, applyGate gate
	diskFull            atomic.Bool
	readsFail           atomic.Bool
	syncTime            atomic.Int64
	term                atomic.Pointer[context.Context] // from the last OnLead
}

// simulate founds a cluster of the given size without starting it. Set WICK_TEST_LOG to see its logs.
func simulate(t *testing.T, seed uint64, size int, test func(s *sim)) {
	var ids []member.ID
	for id := range member.ID(size) {
		ids = append(ids, id+1)
	}
	simulateOf(t, seed, ids, test)
}

// A simulated cluster has simHistory, except with every fourth seed, when release 0.1 founded it.
const (
	simHistory  member.History = 0x51
	unnamedSeed uint64         = 3
)

func simulateOf(t *testing.T, seed uint64, ids []member.ID, test func(s *sim)) {
	synctest.Test(t, func(t *testing.T) {
		s := &sim{
			t: t, rng: rand.New(rand.NewPCG(seed, 1)), history: &history{}, limits: simLimits,
			disks: map[member.ID]disk{}, running: map[member.ID]*simNode{}, leaders: map[member.Epoch]member.ID{},
			net: &simNet{
				rng: rand.New(rand.NewPCG(seed, 2)), delay: time.Millisecond,
				ends: map[member.ID]*simEnd{}, links: map[[2]member.ID]*simLink{}, sent: map[member.ID]traffic{},
			},
		}
		for _, id := range ids {
			s.members = append(s.members, simMember(id))
		}
		for _, m := range s.members {
			s.wipe(m.ID)
			require.NoError(t, found(s.disks[m.ID].fs, simDir, m.ID, s.members, 0, s.limits))
			if seed%4 != unnamedSeed {
				require.NoError(t, writeLineage(s.disks[m.ID].fs, simDir, lineage{ID: simHistory}))
			}
		}
		defer func() {
			s.crash(s.up()...)
			time.Sleep(time.Minute) // for messages in flight and pauses
		}()
		test(s)
	})
}

// simulateRunning starts the cluster too, and waits until it is ready.
func simulateRunning(t *testing.T, seed uint64, size int, test func(s *sim)) {
	simulate(t, seed, size, func(s *sim) {
		s.start(s.all()...)
		s.converge()
		test(s)
	})
}

// simMember puts 25 nodes on a host.
func simMember(id member.ID) member.Member {
	return member.Member{ID: id, Host: fmt.Sprint("h", (id-1)/25), PeerAddr: id.String()}
}

func (s *sim) all() (ids []member.ID) {
	for _, m := range s.members {
		ids = append(ids, m.ID)
	}
	return ids
}

func (s *sim) up() []member.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.running))
}

func (s *sim) node(id member.ID) *simNode {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.running[id]
}

// pick draws count of the given nodes.
func (s *sim) pick(count int, ids []member.ID) []member.ID {
	ids = slices.Clone(ids)
	s.rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids[:count]
}

func (s *sim) start(ids ...member.ID) {
	for _, id := range ids {
		if s.node(id) != nil {
			continue
		}
		n := &simNode{disk: s.disks[id]}
		n.disk.machine.gate = &n.applyGate
		n.syncTime.Store(int64(time.Millisecond))
		cfg := Config{Self: id, Dir: simDir, Seeds: s.members, Net: s.net.attach(id), Machine: n.disk.machine}
		cfg.SnapshotSize = func() int { return s.snapshotSize }
		removed := s.removed
		cfg.Removed = func(id member.ID) bool { return slices.Contains(removed, id) }
		if s.seeds != nil {
			cfg.Seeds = s.seeds
		}
		if os.Getenv("WICK_TEST_LOG") != "" {
			cfg.Log = slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", id)
		}
		var started atomic.Bool
		var err error
		n.Node, err = start(cfg, errorfs.Wrap(n.disk.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if !started.Load() {
				return nil
			}
			return n.inject(op)
		})), s.limits)
		require.NoError(s.t, err)
		started.Store(true)
		n.OnLeader(s.noteLeader)
		n.OnLead(func(ctx context.Context, _ member.Epoch) {
			n.term.Store(&ctx)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.ledAt = time.Now()
		})
		s.mu.Lock()
		s.running[id] = n
		s.mu.Unlock()
	}
}

func (n *simNode) inject(op errorfs.Op) error {
	switch op.Kind {
	case errorfs.OpFileSyncData:
		time.Sleep(time.Duration(n.syncTime.Load()))
		n.diskGate.pass()
	case errorfs.OpFileWriteAt, errorfs.OpFileSync, errorfs.OpCreate:
	case errorfs.OpFileReadAt:
		if n.readsFail.Load() {
			return syscall.EIO
		}
		return nil
	default:
		return nil
	}
	if n.diskFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func (s *sim) noteLeader(id member.ID, epoch member.Epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if other, ok := s.leaders[epoch]; ok && id != member.None {
		assert.Equal(s.t, other, id, "two leaders in epoch %d", epoch)
	} else if id != member.None && s.leaders != nil { // nil once a test has split the cluster
		s.leaders[epoch] = id
	}
}

func (s *sim) epochs() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.leaders)
}

// crash cuts the nodes' power, all at once.
func (s *sim) crash(ids ...member.ID) {
	dead := map[member.ID]*simNode{}
	for _, id := range ids {
		if n := s.node(id); n != nil {
			dead[id] = n
			s.net.change(func() { delete(s.net.ends, id) })
			n.diskFull.Store(true)
			n.stop(ErrClosed)
			n.diskGate.open()
			n.applyGate.open()
			s.mu.Lock()
			delete(s.running, id)
			s.mu.Unlock()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(dead)) {
		require.NoError(s.t, dead[id].Close())
		select {
		case err := <-dead[id].Failed():
			assert.ErrorIs(s.t, err, ErrRemoved, "%s failed", id)
		default:
		}
		s.disks[id] = s.backup(id)
	}
}

// backup is what a node's disk would hold if its power failed now.
func (s *sim) backup(id member.ID) disk {
	d := s.disks[id]
	cfg := vfs.CrashCloneCfg{UnsyncedDataPercent: s.rng.IntN(3) * 50, RNG: rand.New(rand.NewPCG(s.rng.Uint64(), 0))}
	return disk{d.fs.CrashClone(cfg), d.machine.survivor(s.rng.IntN(2) == 0)}
}

func (s *sim) wipe(ids ...member.ID) {
	for _, id := range ids {
		s.disks[id] = disk{vfs.NewCrashableMem(), &machine{history: s.history}}
	}
}

// pause stops a node's own goroutine, which is most of what a paused process stops.
func (s *sim) pause(id member.ID, d time.Duration) {
	n := s.node(id)
	n.call(0, func(*replica) { sleep.For(n.ctx, d) })
}

func (s *sim) cut(cut func(from, to member.ID) bool) { s.net.change(func() { s.net.cut = cut }) }

func (s *sim) partition(side ...member.ID) {
	s.cut(func(from, to member.ID) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (s *sim) eventually(limit time.Duration, what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(limit); !done(); time.Sleep(10 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "after %v: still waiting for %s", limit, what)
	}
}

// latestLeader is the node that says it leads in the highest epoch, if any.
func (s *sim) latestLeader() (best *simNode) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var highest member.Epoch
	for id, n := range s.running {
		if leader, epoch := n.Leader(); leader == id && epoch > highest {
			best, highest = n, epoch
		}
	}
	return best
}

// try proposes one command, and reports which node committed it.
func (s *sim) try(timeout time.Duration) member.ID {
	n := s.latestLeader()
	if n == nil {
		return member.None
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := fmt.Sprint("command ", s.serial.Add(1))
	result, err := n.Propose(ctx, []byte(command))
	if err != nil {
		return member.None
	}
	index := result.(int)
	s.history.mu.Lock()
	defer s.history.mu.Unlock()
	assert.Equal(s.t, command, s.history.entries[index-1].Data, "a proposer got another's result")
	s.acked.Store(max(s.acked.Load(), int64(index)))
	return n.self
}

// commit commits some commands, and returns the leader.
func (s *sim) commit(count int) (leader member.ID) {
	s.t.Helper()
	for range count {
		s.eventually(20*time.Second, "a commit", func() bool { leader = s.try(time.Second); return leader != member.None })
	}
	return leader
}

// read checks that a node which passes a barrier has all that any node had applied before.
func (s *sim) read(n *simNode, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	before := s.history.len()
	err := n.Barrier(ctx)
	if err == nil {
		assert.GreaterOrEqual(s.t, int(n.disk.machine.Applied()), before, "a stale read on %s", n.self)
	}
	return err
}

func (n *simNode) isReady() bool {
	select {
	case <-n.Ready():
		return true
	default:
		return false
	}
}

// converge commits a command, and waits until every running node is ready and has it.
func (s *sim) converge() (leader member.ID) {
	s.t.Helper()
	leader = s.commit(1)
	var readers sync.WaitGroup
	for _, id := range s.up() {
		n := s.node(id)
		s.eventually(20*time.Second, id.String()+" to be ready", n.isReady)
		readers.Go(func() { assert.NoError(s.t, s.read(n, 20*time.Second), "barrier on %s", id) })
	}
	readers.Wait()
	return leader
}

// load keeps proposing and reading until the returned function is called.
func (s *sim) load(gap time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for client := range 2 {
		clients.Go(func() {
			for sleep.For(ctx, 2*gap+time.Duration(client)) {
				s.try(300 * time.Millisecond)
			}
		})
	}
	clients.Go(func() {
		for i := 0; sleep.For(ctx, 10*gap); i++ {
			if up := s.up(); len(up) > 0 {
				if n := s.node(up[i%len(up)]); n != nil {
					_ = s.read(n, 200*time.Millisecond) // it may fail, but not be stale
				}
			}
		}
	})
	return func() { cancel(); clients.Wait() }
}

// failover is the time from a fault until OnLead next runs.
func (s *sim) failover(fault func()) time.Duration {
	s.t.Helper()
	began := time.Now()
	fault()
	var took time.Duration
	s.eventually(30*time.Second, "a new leader", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		took = s.ledAt.Sub(began)
		return took > 0
	})
	return took
}
