package peer

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// firewalled is two nodes, of which the first has a full pool of idle connections to the second.
type firewalled struct {
	near, far *Network

	mu      sync.Mutex
	dialled []*net.TCPConn
}

func newFirewalled(t *testing.T) *firewalled {
	f, secret := &firewalled{}, NewSecret()
	listen := func(id member.ID) *Network {
		n, err := Listen(Config{Credential: secret.Issue(id), Listen: "127.0.0.1:0", Dial: f.dial})
		require.NoError(t, err)
		t.Cleanup(func() { n.Close() })
		return n
	}
	f.near, f.far = listen(1), listen(2)
	members := []member.Member{{ID: 1, PeerAddr: f.near.Addr()}, {ID: 2, PeerAddr: f.far.Addr()}}
	f.near.SetMembers(members)
	f.far.SetMembers(members)

	var arriving, asking sync.WaitGroup
	f.far.Mux().HandleFunc("/echo", func(http.ResponseWriter, *http.Request) {})
	HandleCall(f.far, "/nothing", func(context.Context, member.ID, any) (bool, error) { return true, nil })
	f.far.Mux().HandleFunc("/crowd", func(http.ResponseWriter, *http.Request) {
		arriving.Done()
		arriving.Wait()
	})
	arriving.Add(maxIdleConnsPerPeer)
	for range maxIdleConnsPerPeer {
		asking.Go(func() {
			if reply, err := f.near.Do(t.Context(), 2, http.MethodGet, "/crowd", nil); assert.NoError(t, err) {
				assert.NoError(t, reply.Body.Close())
			}
		})
	}
	asking.Wait()
	return f
}

func (f *firewalled) dial(ctx context.Context, to member.Member) (net.Conn, error) {
	conn, err := dialTCP(ctx, to)
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.dialled = append(f.dialled, conn.(*net.TCPConn))
	}
	return conn, err
}

// forget has the kernel drop every packet that comes to a connection that was dialled so far.
func (f *firewalled) forget(t *testing.T) {
	f.mu.Lock()
	defer f.mu.Unlock()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	for _, conn := range f.dialled {
		control(conn, func(fd int) {
			require.NoError(t, unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
		})
	}
}

// Each forgotten connection would otherwise take httpAckTimeout.
func TestARequestLeavesThePoolThatAFirewallForgot(t *testing.T) {
	t.Parallel()
	f := newFirewalled(t)
	f.forget(t)
	ctx, cancel := context.WithTimeout(t.Context(), httpAckTimeout/2)
	defer cancel()
	_, err := echo(ctx, f.near, 2, nil)
	require.NoError(t, err)
	require.NoError(t, f.near.Call(ctx, 2, "/nothing", nil, nil))
}

func TestNoRequestTriesThePoolOnceMessagesHaveGoneUnacknowledged(t *testing.T) {
	t.Parallel()
	f := newFirewalled(t)
	awaitMessage(t, f.near, f.far)
	f.forget(t)
	require.Eventually(t, func() bool {
		f.near.Send(2, Raft, nil)
		return f.near.link(2).path().pool.Load() > 0
	}, httpAckTimeout/2, 10*time.Millisecond)
	require.NoError(t, f.near.Call(t.Context(), 2, "/nothing", nil, nil), "which is not made again if it fails")
}

// A reader that is busy with its disk leaves a large body unsent, but its kernel answers.
func TestARequestToASlowReaderKeepsItsConnection(t *testing.T) {
	t.Parallel()
	f := newFirewalled(t)
	f.far.Mux().HandleFunc("/slow", func(_ http.ResponseWriter, r *http.Request) {
		time.Sleep(2 * dialTimeout)
		_, _ = io.Copy(io.Discard, r.Body)
	})
	for _, size := range []int{0, 32 << 20} {
		reply, err := f.near.Do(t.Context(), 2, http.MethodPost, "/slow", make([]byte, size))
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
	}
}
