package source_test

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

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

// sharing gives a library on each of a cluster's nodes, which sees those up that up says.
func sharing(t *testing.T, c *peertest.Cluster, up func(self, other member.ID) bool) (libraries []*source.Library) {
	for _, m := range c.Members() {
		nodes := &rendezvous.Nodes{Net: c.Net(m.ID), Up: func(other member.ID) bool { return up(m.ID, other) }}
		libraries = append(libraries, libraryWith(t, source.Config{Nodes: nodes, Sums: t.TempDir()}))
	}
	return libraries
}

func allUp(_, _ member.ID) bool { return true }

func onlyOthersUp(self, other member.ID) bool { return self != other }

func readEverywhere(t *testing.T, libraries []*source.Library, record media.Source) {
	var readers sync.WaitGroup
	for _, l := range libraries {
		s := open(t, l, record)
		readers.Go(func() {
			data, err := readAll(s)
			assert.NoError(t, err)
			assert.Equal(t, media.Sum(content), media.Sum(data))
		})
	}
	readers.Wait()
}

func TestNodesReadASourceOnceBetweenThem(t *testing.T) {
	server := newServer(t)
	record := examine(t, server.url)
	server.sent.Store(0)
	libraries := sharing(t, peertest.New(t, 5), allUp)
	for _, l := range libraries {
		l.AwaitOwners() // on a busy machine they would give up on some
	}
	readEverywhere(t, libraries, record)
	assert.Less(t, server.sent.Load(), int64(len(content))*2)
}

func TestSharingNeverStopsARead(t *testing.T) {
	server := newServer(t)
	record := examine(t, server.url)
	t.Run("each takes the other for the owner", func(t *testing.T) {
		readEverywhere(t, sharing(t, peertest.New(t, 2), onlyOthersUp), record)
	})
	t.Run("the owner is cut off", func(t *testing.T) {
		c := peertest.New(t, 2)
		c.Partition(1)
		readEverywhere(t, sharing(t, c, onlyOthersUp), record)
	})
	for name, answer := range map[string]interceptor{
		"the owner has the first release": answer(http.StatusNotFound),
		"the owner is stuck":              silence,
		"the owner gets stuck": func(w http.ResponseWriter, r *http.Request) bool {
			_, _ = w.Write(content[:1000])
			w.(http.Flusher).Flush()
			return silence(w, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := peertest.New(t, 2)
			c.Net(2).Mux().HandleFunc("/v5/source/", func(w http.ResponseWriter, r *http.Request) { answer(w, r) })
			nodes := &rendezvous.Nodes{Net: c.Net(1), Up: func(id member.ID) bool { return id == 2 }}
			requireContent(t, open(t, libraryWith(t, source.Config{Nodes: nodes}), record))
		})
	}
}

func TestOwnerPassesOnNoOtherContent(t *testing.T) {
	server := newServer(t)
	digested, plain := examine(t, server.url), undigested(t, server.url)
	libraries := sharing(t, peertest.New(t, 2), onlyOthersUp)
	server.put(edited(unsampled))
	for _, l := range libraries {
		_, err := readAll(open(t, l, digested))
		requireChanged(t, err)
		_, err = readAll(open(t, l, plain))
		require.ErrorIs(t, err, source.ErrUndigested)
	}
	server.put(content)
	readEverywhere(t, libraries, digested)
}

func TestAnOwnerThatCannotReachTheStoreHoldsNobodyUp(t *testing.T) {
	record := examine(t, newServer(t).url)
	libraries := sharing(t, peertest.New(t, 2), onlyOthersUp)
	libraries[1].Transport().DialContext = func(context.Context, string, string) (net.Conn, error) {
		<-t.Context().Done()
		return nil, net.ErrClosed
	}
	s := open(t, libraries[0], record)
	began := time.Now()
	for _, offset := range []int64{0, 9 * mib, 5 * mib} { // as a decoder reads a file's head and tail, and then seeks
		_, err := s.ReadAt(make([]byte, 1), offset)
		require.NoError(t, err)
	}
	require.Less(t, time.Since(began), 3*time.Second)
}

// choked is a connection that falls silent after its first bytes.
type choked struct {
	net.Conn
	left int
}

func (c *choked) Read(p []byte) (int, error) {
	if c.left == 0 {
		_, _ = io.Copy(io.Discard, c.Conn) // until it is closed
		return 0, net.ErrClosed
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

func TestAnOwnerWhoseRepliesFromTheStoreStallHoldsNobodyUp(t *testing.T) {
	record := examine(t, newServer(t).url)
	libraries := sharing(t, peertest.New(t, 2), onlyOthersUp)
	libraries[1].Transport().DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		return &choked{conn, 1000}, err
	}
	s := open(t, libraries[0], record)
	began := time.Now()
	for _, offset := range []int64{0, 9 * mib, 5 * mib} {
		_, err := s.ReadAt(make([]byte, 1), offset)
		require.NoError(t, err)
	}
	require.Less(t, time.Since(began), 3*time.Second)
}
