package peer_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
)

const patience = 10 * time.Second

type received struct {
	from member.ID
	msg  []byte
}

func inbox(n *peer.Network) <-chan received {
	box := make(chan received, 1<<16)
	n.Handle(peer.Raft, func(from member.ID, msg []byte) { box <- received{from, msg} })
	return box
}

func next(t *testing.T, box <-chan received) received {
	t.Helper()
	select {
	case r := <-box:
		return r
	case <-time.After(patience):
		require.FailNow(t, "no message arrived")
		return received{}
	}
}

func numbered(i int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(i)) }

func TestNodesThatAllDialAtOnceLoseNothing(t *testing.T) {
	const nodes, each = 6, 300
	c := peertest.New(t, nodes)
	var boxes []<-chan received
	for _, m := range c.Members() {
		boxes = append(boxes, inbox(c.Net(m.ID)))
	}
	var senders sync.WaitGroup
	for _, from := range c.Members() {
		senders.Go(func() {
			for i := range each {
				for _, to := range c.Members() {
					c.Net(from.ID).Send(to.ID, peer.Raft, numbered(i))
				}
			}
		})
	}
	senders.Wait()
	for _, box := range boxes {
		seen := map[member.ID]int{}
		for range nodes * each {
			r := next(t, box)
			require.Equal(t, numbered(seen[r.from]), r.msg)
			seen[r.from]++
		}
	}
}

func TestAStrangerWithTheSecretIsAnsweredOverItsOwnConnection(t *testing.T) {
	c := peertest.New(t, 1)
	joiner := c.Net(c.Add().ID)
	c.Net(1).Handle(peer.Raft, func(from member.ID, msg []byte) { c.Net(1).Send(from, peer.Raft, msg) })
	box := inbox(joiner)
	large := bytes.Repeat([]byte("wick"), 1<<20)
	joiner.Send(1, peer.Raft, large)
	require.True(t, bytes.Equal(large, next(t, box).msg))
	require.Equal(t, 1, c.Dials())
}

func TestOrderHoldsAcrossBrokenConnections(t *testing.T) {
	c := peertest.New(t, 2)
	box := inbox(c.Net(2))
	sent, last := 0, -1
	for range 20 {
		c.Partition(1)
		c.Heal()
		for healed := sent; last < healed; time.Sleep(time.Millisecond) {
			require.Less(t, sent-healed, 50_000, "the link never came back")
			for range 5 {
				c.Net(1).Send(2, peer.Raft, numbered(sent))
				sent++
			}
			for len(box) > 0 {
				got := int(binary.BigEndian.Uint32((<-box).msg))
				require.Greater(t, got, last)
				last = got
			}
		}
	}
}

func TestARestartedNodeIsReachedAgain(t *testing.T) {
	c := peertest.New(t, 2)
	box := inbox(c.Net(2))
	c.Net(1).Send(2, peer.Raft, nil)
	next(t, box)
	box = inbox(c.Restart(2))
	require.Eventually(t, func() bool {
		c.Net(1).Send(2, peer.Raft, nil)
		return len(box) > 0
	}, patience, 5*time.Millisecond)
}

func TestCall(t *testing.T) {
	c := peertest.New(t, 2)
	peer.HandleCall(c.Net(2), "/greet", func(_ context.Context, from member.ID, word string) (string, error) {
		if word == "" {
			return "", errors.New("say something")
		}
		return word + " " + from.String(), nil
	})
	for _, from := range []member.ID{1, 2, 1} {
		var reply string
		require.NoError(t, c.Net(from).Call(t.Context(), 2, "/greet", "hello", &reply))
		require.Equal(t, "hello "+from.String(), reply)
	}

	var remote *peer.RemoteError
	require.ErrorAs(t, c.Net(1).Call(t.Context(), 2, "/greet", "", nil), &remote)
	require.Equal(t, "say something", remote.Message)
	require.ErrorAs(t, c.Net(1).Call(t.Context(), 2, "/greet", 7, nil), &remote)
	require.ErrorAs(t, c.Net(1).Call(t.Context(), 2, "/absent", "", nil), &remote)
	require.ErrorIs(t, c.Net(1).Call(t.Context(), 9, "/greet", "", nil), peer.ErrUnknownMember)
	require.NoError(t, c.Net(1).Close())
	require.ErrorIs(t, c.Net(1).Call(t.Context(), 2, "/greet", "", nil), net.ErrClosed)
}

func TestACallerThatGivesUpEndsTheHandler(t *testing.T) {
	c := peertest.New(t, 2)
	ctx, giveUp := context.WithCancel(t.Context())
	ended := make(chan received)
	peer.HandleCall(c.Net(2), "/wait", func(ctx context.Context, _ member.ID, _ int) (int, error) {
		giveUp()
		<-ctx.Done()
		close(ended)
		return 0, ctx.Err()
	})
	require.ErrorIs(t, c.Net(1).Call(ctx, 2, "/wait", 0, nil), context.Canceled)
	next(t, ended)
}

func TestOnlyTheRightNodeOfTheRightClusterAnswers(t *testing.T) {
	secret := peer.NewSecret()
	listen := func(id member.ID, secret peer.Secret) *peer.Network {
		n, err := peer.Listen(peer.Config{Credential: secret.Issue(id), Listen: "127.0.0.1:0"})
		require.NoError(t, err)
		t.Cleanup(func() { n.Close() })
		peer.HandleCall(n, "/ping", func(context.Context, member.ID, int) (int, error) { return 0, nil })
		return n
	}
	caller := listen(1, secret)
	callAsN2 := func(n *peer.Network) error {
		caller.SetMembers([]member.Member{{ID: 2, PeerAddr: n.Addr()}})
		return caller.Call(t.Context(), 2, "/ping", 0, nil)
	}
	require.ErrorContains(t, callAsN2(listen(2, peer.NewSecret())), "unknown authority")
	require.ErrorContains(t, callAsN2(listen(3, secret)), "valid for n3, not n2")
	require.NoError(t, callAsN2(listen(2, secret)))
}

func TestADetourAroundASoundLinkEndsHoweverFarApartTheNodesAre(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 80 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			c := peertest.InMemory(t, 3)
			c.SlowDials(2 * roundTrip)
			c.Net(1).Detour(2, 3)
			time.Sleep(3 * time.Second)
			require.Equal(t, member.None, c.Net(1).GoBetween(2), roundTrip)
		})
	}
}
