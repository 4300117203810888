package origin

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"math/rand/v2"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// port is a socket that one server after another listens on.
type port struct {
	t        *testing.T
	socket   *os.File
	tls      *tls.Config
	url      string
	client   *http.Client
	listener net.Listener
	server   *Server
	room     RestRoom // if it is set
	onClose  func()   // is called as the port closes, if it is set
}

// onEachPort tries plain HTTP without a certificate and with one, and then HTTPS.
func onEachPort(t *testing.T, test func(*testing.T, *port)) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	// Left to itself, the kernel may take a whole reply for a client that reads nothing.
	smallBuffer := &net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 256<<10) })
	}}
	lender.Client().Transport.(*http.Transport).DialContext = smallBuffer.DialContext
	for name, way := range map[string]struct {
		scheme string
		tls    *tls.Config
	}{"plain": {"http", nil}, "plain beside TLS": {"http", lender.TLS}, "TLS": {"https", lender.TLS}} {
		t.Run(name, func(t *testing.T) {
			l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			socket, err := l.File()
			require.NoError(t, errors.Join(err, l.Close()))
			defer socket.Close()
			test(t, &port{t: t, socket: socket, tls: way.tls, url: way.scheme + "://" + l.Addr().String(), client: lender.Client()})
		})
	}
}

// restart puts a new server in the place of the last, if there was one. It gives the connections that passed between them.
func (p *port) restart(handler http.Handler) (left []Unfinished) {
	if p.server != nil {
		left = p.server.HandOver(cmp.Or(p.room, RestRoom{Dir: p.t.TempDir(), Disk: 1 << 30}), func() {
			if p.onClose != nil {
				p.onClose()
			}
			require.NoError(p.t, p.listener.Close())
		})
	}
	listener, err := net.FileListener(p.socket)
	require.NoError(p.t, err)
	server := NewServer(handler, ServerConfig{TLS: p.tls, Log: slog.New(slog.DiscardHandler)})
	p.listener, p.server = listener, server
	go func() { _ = server.Serve(listener) }()
	p.t.Cleanup(func() { _ = server.Close() })
	server.TakeOver(left)
	return left
}

// The client reads nothing during a restart, so its reply is handed over only if nothing waits for it.
func TestARestartKeepsNoStartWaitingThoughSlowRepliesNeverPause(t *testing.T) {
	noise := make([]byte, 24<<20) // more than the sockets hold
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	onEachPort(t, func(t *testing.T, p *port) {
		for _, content := range []body{{bytes: noise}, inParcel(heap{buffer.Of(noise)}, len(noise))} {
			var written atomic.Bool
			p.restart(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer written.Store(true)
				w.Header().Set("Content-Length", strconv.Itoa(len(noise)))
				writeBody(w, r, content)
			}))
			p.onClose = func() { require.True(t, written.Load(), "new viewers would wait for the slow reply to be written") }
			slow, err := p.client.Get(p.url)
			require.NoError(t, err)
			defer slow.Body.Close()
			got := bytes.NewBuffer(make([]byte, 0, len(noise)+bytes.MinRead))
			for _, pause := range []time.Duration{slowReply, 0} {
				_, err = io.CopyN(got, slow.Body, 100_001)
				require.NoError(t, err)
				time.Sleep(pause)
				left := p.restart(http.NotFoundHandler())
				require.True(t, slices.ContainsFunc(left, func(u Unfinished) bool { return u.Rest != nil }))

				start, err := p.client.Head(p.url)
				require.NoError(t, err)
				require.NoError(t, start.Body.Close())
				require.Equal(t, http.StatusNotFound, start.StatusCode)
			}
			_, err = got.ReadFrom(slow.Body)
			require.NoError(t, err)
			require.True(t, bytes.Equal(noise, got.Bytes()))
		}
	})
}

// encodingForEver is an origin whose requests for cold segments wait. It says when one has come.
func encodingForEver(t *testing.T) (_ http.Handler, came chan struct{}) {
	old, came := newWorld(t), make(chan struct{}, 2)
	old.encodeTime = time.Hour
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		came <- struct{}{}
		old.ServeHTTP(w, r)
	}), came
}

func TestARequestThatWaitsIsAnsweredByTheNextProcess(t *testing.T) {
	onEachPort(t, func(t *testing.T, p *port) {
		old, came := encodingForEver(t)
		p.restart(old)
		var viewer sync.WaitGroup
		defer viewer.Wait()
		viewer.Go(func() {
			reply, err := p.client.Get(p.url + third + "?CMCD=su")
			if !assert.NoError(t, err) {
				return
			}
			defer reply.Body.Close()
			got, err := io.ReadAll(reply.Body)
			assert.NoError(t, err)
			assert.Equal(t, media.Sum(bodyOf(segment(3))), media.Sum(got))
			assert.Equal(t, "CMCD=su", reply.Request.URL.RawQuery)
			assert.Equal(t, reply.TLS != nil, reply.Request.Response != nil, "redirected")
		})
		<-came
		p.restart(newWorld(t))
	})
}

func TestSilentIdleAndPipelinedConnectionsOutliveARestart(t *testing.T) {
	onEachPort(t, func(t *testing.T, p *port) {
		old, came := encodingForEver(t)
		p.restart(old)
		send := func(conn net.Conn, text string) net.Conn {
			_, err := io.WriteString(conn, text)
			require.NoError(t, err)
			return conn
		}
		dial := func() net.Conn {
			conn, err := net.Dial("tcp", p.listener.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			return conn
		}
		silent, idle := dial(), send(dial(), getText(master, ""))
		require.Equal(t, http.StatusOK, statusOn(t, idle))
		<-came
		pipelined := bufio.NewReader(send(dial(), getText(third, "")+getText("/titles/none/master.m3u8", "")))
		<-came

		require.Len(t, p.restart(newWorld(t)), 3)
		require.Equal(t, http.StatusOK, statusOn(t, send(silent, getText(master, ""))))
		require.Equal(t, http.StatusOK, statusOn(t, send(idle, getText(master, ""))))
		for _, want := range []int{http.StatusOK, http.StatusNotFound} {
			reply, err := http.ReadResponse(pipelined, nil)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
			require.Equal(t, want, reply.StatusCode)
		}
	})
}

func TestARestThatHasRottedIsNotSent(t *testing.T) {
	rest, err := createUnnamed(t.TempDir())
	require.NoError(t, err)
	defer rest.Close()
	_, err = rest.WriteString("rot")
	require.NoError(t, err)
	_, err = checkedRest(Unfinished{Rest: rest, RestSum: crc32.Checksum([]byte("not"), castagnoli)})
	require.ErrorIs(t, err, errSpoolRot)
}

func TestAReplyIsWholeThoughItsClientHasSentMore(t *testing.T) {
	content := make([]byte, 24<<20)
	onEachPort(t, func(t *testing.T, p *port) {
		p.restart(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(content)))
			writeBody(w, r, body{bytes: content})
		}))
		conn, err := p.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", p.listener.Addr().String())
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, getText("/", "Connection: close\r\n"))
		require.NoError(t, err)
		reply := begun(t, conn)
		_, err = io.WriteString(conn, getText("/", ""))
		require.NoError(t, err)

		p.restart(http.NotFoundHandler())
		size, err := io.Copy(io.Discard, reply)
		require.NoError(t, err)
		require.EqualValues(t, len(content), size)
	})
}
