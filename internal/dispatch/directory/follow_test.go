package directory_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/dispatch/directory"
)

const members = 5

// cluster is some members whose beliefs a test sets, and one worker.
type cluster struct {
	*peertest.Cluster
	worker *directory.Follower
	ended  chan error

	mu         sync.Mutex
	beliefs    [members + 1]directory.Directory
	refusal    error
	enrolments int
	rotated    member.Set // they show an authority that the worker does not know
}

func start(t *testing.T) *cluster {
	c := &cluster{Cluster: peertest.InMemory(t, members), ended: make(chan error, 1)}
	c.elect(directory.Directory{Coordinator: 1, Epoch: 7}, 1, 2, 3, 4, 5)
	for _, m := range c.Members() {
		directory.Publish(c.Net(m.ID), func() directory.Directory { return c.beliefOf(m.ID) }, c.grant)
	}
	applicant := directory.Applicant{Authorities: []peer.Authority{c.Net(1).Authority()}, Key: peer.NewKey(), Dial: c.dialAnonymously}
	credential, first, err := applicant.Enrol(t.Context(), c.Members()[0])
	require.NoError(t, err)
	c.worker = directory.Follow(directory.FollowConfig{
		Net: c.AddWorkerWith(credential), Applicant: applicant, Signer: 1, Log: slog.New(slog.DiscardHandler),
		Locate: func(context.Context) (member.Member, error) { return member.Member{}, errors.New("the URL is dead") },
	}, first)
	go func() { c.ended <- c.worker.Run(t.Context(), func() {}) }()
	time.Sleep(time.Second)
	return c
}

func (c *cluster) dialAnonymously(_ context.Context, to member.Member, _ ...peer.Authority) (net.Conn, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rotated.Has(to.ID) {
		return nil, &tls.CertificateVerificationError{Err: errors.New("unknown authority")}
	}
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		if request, err := http.ReadRequest(bufio.NewReader(far)); err == nil {
			reply := httptest.NewRecorder()
			c.Net(to.ID).Mux().ServeHTTP(reply, request)
			_ = reply.Result().Write(far)
		}
	}()
	return near, nil
}

func (c *cluster) beliefOf(id member.ID) directory.Directory {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.beliefs[id]
}

func (c *cluster) elect(d directory.Directory, believers ...member.ID) {
	d.Members = c.Members()
	for _, m := range d.Members {
		d.Up.Add(m.ID)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range believers {
		c.beliefs[id] = d
	}
}

func (c *cluster) grant(context.Context, string) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.enrolments++
	return "evening", c.refusal
}

func (c *cluster) requireFollows(t *testing.T, want member.ID) {
	t.Helper()
	got, _ := c.worker.Leader()
	require.Equal(t, want, got)
	require.Empty(t, c.ended)
}

func TestAWorkerHearsOfAnElectionAtOnceWhicheverMemberIsLost(t *testing.T) {
	for lost := member.ID(1); lost <= members; lost++ {
		synctest.Test(t, func(t *testing.T) {
			c := start(t)
			next := lost%(members-1) + 2
			for _, m := range c.Members() {
				if m.ID != lost { // which keeps its polls open, as if it were paused
					c.elect(directory.Directory{Coordinator: next, Epoch: 8}, m.ID)
				}
			}
			time.Sleep(150 * time.Millisecond)
			c.requireFollows(t, next)
			time.Sleep(time.Minute)
			c.requireFollows(t, next)
		})
	}
}

func TestAWorkerOutwaitsAnOutageAndLeavesAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		c.elect(directory.Directory{Epoch: 7}, 1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		require.False(t, c.worker.InTouch())
		c.elect(directory.Directory{Coordinator: 4, Epoch: 9}, 3, 4, 5)
		time.Sleep(time.Minute)
		require.True(t, c.worker.InTouch())
		c.requireFollows(t, 4)
	})
}

func TestAWorkerStartsOverOnceEpochsNoLongerFollowItsOwn(t *testing.T) {
	for _, recovered := range []directory.Directory{{Coordinator: 2, Epoch: 3}, {Coordinator: 2, Epoch: 9, History: 2}} {
		synctest.Test(t, func(t *testing.T) {
			c := start(t)
			c.elect(recovered, 1, 2, 3, 4, 5)
			require.ErrorIs(t, <-c.ended, directory.ErrStartOver)
		})
	}
}

func TestAWorkerRenewsItsCertificateUntilItsTokenIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		time.Sleep(90 * time.Minute)
		c.requireFollows(t, 1)
		c.mu.Lock()
		c.refusal = directory.ErrRefused
		enrolments := c.enrolments
		c.mu.Unlock()
		require.Equal(t, 2, enrolments)
		require.ErrorIs(t, <-c.ended, directory.ErrRefused)
	})
}

func TestAWorkerHasANewCertificateBeforeItsSignerIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		var signer member.Set
		signer.Add(1)
		c.elect(directory.Directory{Coordinator: 2, Epoch: 8, Draining: signer}, 1, 2, 3, 4, 5)
		time.Sleep(time.Second)
		for _, m := range c.Members() {
			c.Net(m.ID).SetMembers(c.Members()[1:])
			c.Net(m.ID).SetTrust(peer.Trust{Removed: signer})
		}
		time.Sleep(time.Second) // its connections close, and it makes new ones
		require.True(t, c.worker.InTouch())
	})
}

func TestAWorkerThatMissedARotationEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := start(t)
		c.elect(directory.Directory{Epoch: 7}, 1, 2, 3, 4, 5)
		for id := member.ID(1); id <= members/2+1; id++ {
			require.Empty(t, c.ended, "a few addresses may have passed to another cluster")
			c.mu.Lock()
			c.rotated.Add(id)
			c.mu.Unlock()
			time.Sleep(5 * time.Minute)
		}
		require.Len(t, c.ended, 1)
		require.ErrorContains(t, <-c.ended, "older than this one's secret")
	})
}
