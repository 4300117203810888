package peer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// sites is a cluster in which the links between some hosts are dead.
type sites struct {
	nets  []*Network // nets[0] is n1
	dead  sync.Map   // both orders of two hosts' names, to the error of a dial; nil is silence
	dials atomic.Int64
}

// newSites starts a node for each letter, on the host of that name.
func newSites(t *testing.T, hosts string, dead ...string) *sites {
	s, secret := &sites{}, NewSecret()
	var members []member.Member
	for i, host := range hosts {
		n, err := Listen(Config{Credential: secret.Issue(member.ID(i + 1)), Listen: "127.0.0.1:0", Dial: s.dialFrom(string(host))})
		require.NoError(t, err)
		t.Cleanup(func() { n.Close() })
		n.Mux().HandleFunc("/echo", func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			_, _ = w.Write(append([]byte(Caller(r).String()), body...))
		})
		s.nets, members = append(s.nets, n), append(members, member.Member{ID: n.self, Host: string(host), PeerAddr: n.Addr()})
	}
	for _, n := range s.nets {
		n.SetMembers(members)
	}
	for _, pair := range dead {
		s.cut(pair, nil)
	}
	return s
}

func (s *sites) cut(pair string, err error) {
	s.dead.Store(pair, err)
	s.dead.Store(pair[1:]+pair[:1], err)
}

func (s *sites) dialFrom(host string) func(context.Context, member.Member) (net.Conn, error) {
	return func(ctx context.Context, to member.Member) (net.Conn, error) {
		cut, ok := s.dead.Load(host + to.Host)
		if !ok {
			s.dials.Add(1)
			conn, err := dialTCP(ctx, to)
			if err != nil {
				return nil, err
			}
			return &wire{Conn: conn, sites: s, pair: host + to.Host}, nil
		}
		if err, ok := cut.(error); ok {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		<-ctx.Done()
		return nil, ctx.Err()
	}
}

// wire is a connection that holds its bytes back, both ways, while its link is dead.
type wire struct {
	net.Conn
	sites  *sites
	pair   string
	closed atomic.Bool
}

func (w *wire) awaitLink() {
	for _, dead := w.sites.dead.Load(w.pair); dead && !w.closed.Load(); _, dead = w.sites.dead.Load(w.pair) {
		time.Sleep(time.Millisecond)
	}
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.awaitLink()
	if w.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	w.awaitLink()
	return w.Conn.Write(p)
}

func (w *wire) Close() error {
	defer w.closed.Store(true)
	return w.Conn.Close()
}

func (s *sites) tunnels() (count int32) {
	for _, n := range s.nets {
		count += n.tunnels.Load()
	}
	return count
}

func echo(ctx context.Context, from *Network, to member.ID, body []byte) ([]byte, error) {
	resp, err := from.Do(ctx, to, http.MethodPut, "/echo", body)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// awaitEcho asks again after a failure, as every caller does.
func awaitEcho(t *testing.T, from *Network, to member.ID, body []byte) {
	t.Helper()
	require.Eventually(t, func() bool {
		got, err := echo(t.Context(), from, to, body)
		return err == nil && assert.True(t, bytes.Equal(append([]byte(from.self.String()), body...), got))
	}, 20*time.Second, 10*time.Millisecond)
}

// awaitMessage sends to a node until its reply comes.
func awaitMessage(t *testing.T, near, far *Network) {
	t.Helper()
	var answered atomic.Bool
	far.Handle(Raft, func(from member.ID, msg []byte) { far.Send(from, Raft, msg) })
	near.Handle(Raft, func(from member.ID, _ []byte) { answered.Store(from == far.self) })
	require.Eventually(t, func() bool {
		near.Send(far.self, Raft, nil)
		return answered.Load()
	}, 20*time.Second, 10*time.Millisecond)
}

func TestAllTrafficGoesAroundADeadLinkUntilItHeals(t *testing.T) {
	for name, cut := range map[string]error{"silent": nil, "no route": syscall.EHOSTUNREACH, "a firewall": syscall.ECONNREFUSED} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSites(t, "abcde") // e alone sees both a, b and c, d
			near, far := s.nets[0], s.nets[2]
			awaitMessage(t, near, far)
			for _, pair := range []string{"ac", "ad", "bc", "bd"} {
				s.cut(pair, cut)
			}
			awaitMessage(t, near, far)
			awaitEcho(t, near, far.self, bytes.Repeat([]byte("large"), 1<<20))
			require.GreaterOrEqual(t, s.nets[4].tunnels.Load(), int32(2))

			s.dead.Clear()
			require.Eventually(t, func() bool { return s.tunnels() == 0 }, 20*time.Second, 10*time.Millisecond)
			awaitEcho(t, near, far.self, nil)
		})
	}
}

func TestARequestOnADeadLinkIsMadeAgainAroundIt(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abc")
	awaitEcho(t, s.nets[0], 2, nil)
	awaitEcho(t, s.nets[1], 1, nil)
	s.cut("ab", nil)
	// The second node gets a stream through the first's detour, and must still find its own.
	for i, to := range []member.ID{2, 1} {
		got, err := echo(t.Context(), s.nets[i], to, []byte("!"))
		require.NoError(t, err)
		require.Equal(t, s.nets[i].self.String()+"!", string(got))
	}
}

func TestASlowHandlerGetsNoDetour(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abc")
	var calls atomic.Int32
	s.nets[1].Mux().HandleFunc("/slow", func(http.ResponseWriter, *http.Request) {
		calls.Add(1)
		time.Sleep(10 * requestPatience)
	})
	resp, err := s.nets[0].Do(t.Context(), 2, http.MethodGet, "/slow", nil)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.EqualValues(t, 1, calls.Load())
	require.Zero(t, s.nets[0].link(2).path().pool.Load())
}

func TestAnotherGoBetweenTakesOverFromADeadOne(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abcd", "ab", "bd")
	awaitEcho(t, s.nets[0], 2, nil)
	s.dead.Delete("db")
	s.dead.Delete("bd")
	require.NoError(t, s.nets[2].Close())
	awaitEcho(t, s.nets[0], 2, nil)
	require.Positive(t, s.nets[3].tunnels.Load())
}

func TestADetourNeedsNoThirdHost(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abc", "ab")
	members := slices.Clone(s.nets[0].Members())
	members[2].Host = "a"
	s.nets[0].SetMembers(members)
	awaitEcho(t, s.nets[0], 2, nil)
}

func TestTheEndsOfALinkKeepDifferentGoBetweens(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abcd", "ab")
	near, far := s.nets[0].link(2), s.nets[1].link(1)
	require.Eventually(t, func() bool { // a starved go-between may rightly be given up
		near.reroute(near.path(), 3, time.Time{})
		far.reroute(far.path(), 4, time.Time{})
		if !near.probing.CompareAndSwap(false, true) {
			return false
		}
		defer near.probing.Store(false)
		paths := [...]*path{near.path(), far.path()}
		for range 5 {
			near.findPath()
		}
		return paths == [...]*path{near.path(), far.path()}
	}, 20*time.Second, 10*time.Millisecond)
}

func TestAStoppedNodeBehindADetourRefuses(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abc", "ab")
	awaitEcho(t, s.nets[0], 2, nil)
	require.NoError(t, s.nets[1].Close())
	require.Eventually(t, func() bool {
		_, err := echo(t.Context(), s.nets[0], 2, nil)
		return errors.Is(err, syscall.ECONNREFUSED)
	}, 20*time.Second, 10*time.Millisecond)
}

func TestADetourIsOneHop(t *testing.T) {
	t.Parallel()
	s := newSites(t, "abcd", "ac", "ad", "bd") // a chain
	_, err := echo(t.Context(), s.nets[0], 4, nil)
	require.Error(t, err)
}

func TestALostHostDrawsFewDials(t *testing.T) {
	t.Parallel()
	const lost = 20
	s := newSites(t, "abcde"+strings.Repeat("x", lost), "ax", "bx", "cx", "dx", "ex")
	var callers sync.WaitGroup
	for i := range member.ID(lost) {
		callers.Go(func() {
			for range 2 {
				_, err := echo(t.Context(), s.nets[0], 6+i, nil)
				assert.Error(t, err)
			}
		})
	}
	callers.Wait()
	require.LessOrEqual(t, s.dials.Load(), int64(4), "one to each other host")
}
