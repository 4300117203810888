package origin

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pipes is a listener of in-memory connections, which work on a fake clock.
type pipes struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
	server *Server
}

func (p *pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p *pipes) Close() error   { p.once.Do(func() { close(p.closed) }); return nil }

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

// dial opens a connection and starts to send text on it.
func (p *pipes) dial(text string) net.Conn {
	client, server := net.Pipe()
	p.conns <- server
	go func() { _, _ = io.WriteString(client, text) }()
	return client
}

func serveOnPipes(t *testing.T, w http.Handler, connections int) *pipes {
	p := &pipes{conns: make(chan net.Conn), closed: make(chan struct{})}
	server := NewServer(w, ServerConfig{Connections: connections, Log: slog.New(slog.DiscardHandler)})
	p.server = server
	go func() { assert.NoError(t, server.Serve(p)) }()
	t.Cleanup(func() {
		require.NoError(t, server.Close())
		time.Sleep(time.Minute) // for connections to wind down
	})
	return p
}

func getText(path, headers string) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: wick\r\n%s\r\n", path, headers)
}

func statusOn(t *testing.T, conn net.Conn) int {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	require.NoError(t, err)
	return reply.StatusCode
}

func TestHugeHeadersAreRefused(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		conn := serveOnPipes(t, w, 0).dial(getText(master, "Cookie: "+strings.Repeat("x", 2*maxHeaderBytes)+"\r\n"))
		require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, statusOn(t, conn))
	})
}

func TestSlowClientsGiveUpTheirPlace(t *testing.T) {
	for name, c := range map[string]struct {
		sends  string
		within time.Duration
	}{
		"sends nothing":         {"", firstWord},
		"sends half a header":   {"GET / HTTP/1.1\r\n", firstWord},
		"never sends its body":  {getText(master, "Content-Length: 5\r\n"), firstWord},
		"never reads the reply": {getText(master, ""), sendGrace},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				p := serveOnPipes(t, w, 1)
				slow := p.dial(c.sends)
				defer slow.Close()
				began := time.Now()
				require.Equal(t, http.StatusOK, statusOn(t, p.dial(getText(master, ""))))
				require.LessOrEqual(t, time.Since(began), c.within+time.Second)
			})
		})
	}
}

func TestFullServerClosesIdleConnectionsAndNoBusyOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.encodeTime = 20 * time.Second
		p := serveOnPipes(t, w, 2)
		busy, idle := p.dial(getText(third, "")), p.dial(getText(master, ""))
		require.Equal(t, http.StatusOK, statusOn(t, idle))
		synctest.Wait()

		began := time.Now()
		require.Equal(t, http.StatusOK, statusOn(t, p.dial(getText(master, ""))))
		require.Zero(t, time.Since(began))
		_, err := idle.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.Equal(t, http.StatusOK, statusOn(t, busy))
	})
}

func TestAnUploadThatIsBeingReadKeepsItsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := serveOnPipes(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }), 1)
		upload := p.dial(getText(master, "Content-Length: 1\r\n"))
		defer p.dial(getText(master, "")).Close()
		time.Sleep(bodyTimeout / 2)
		_, err := io.WriteString(upload, "x")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, statusOn(t, upload))
	})
}
