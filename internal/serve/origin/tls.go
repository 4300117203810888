package origin

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// reloadEvery is how soon a renewed certificate is used.
const reloadEvery = 5 * time.Second

// LoadCertificate gives a configuration that serves the certificate in two PEM files, and follows
// them as they are renewed. While they don't hold a good pair, it goes on with the last.
func LoadCertificate(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the certificate: %w", err)
	}
	var (
		current atomic.Pointer[tls.Certificate]
		loaded  atomic.Int64
		born    = time.Now()
	)
	current.Store(&pair)
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if last, now := loaded.Load(), time.Since(born); now-time.Duration(last) >= reloadEvery && loaded.CompareAndSwap(last, int64(now)) {
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current.Store(&renewed)
			} else {
				log.Warn("can't load the certificate again, so the last one stays in use", "error", err)
			}
		}
		return current.Load(), nil
	}}, nil
}

// tlsHandshake is the first byte of a TLS connection. No HTTP request begins with it.
const tlsHandshake = 0x16

// eitherConn speaks TLS if its client does. One port then serves browsers, and also the health
// checks and caches that know a node by its http URL.
type eitherConn struct {
	net.Conn
	config *tls.Config
	first  sync.Once
	stream io.ReadWriter
}

type peeked struct {
	net.Conn
	all io.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.all.Read(b) }

func (c *eitherConn) open() io.ReadWriter {
	c.first.Do(func() {
		var head [1]byte
		n, _ := c.Conn.Read(head[:]) // the next read meets an error again
		plain := peeked{c.Conn, io.MultiReader(bytes.NewReader(head[:n]), c.Conn)}
		c.stream = plain
		if head[0] == tlsHandshake {
			c.stream = tls.Server(plain, c.config)
		}
	})
	return c.stream
}

func (c *eitherConn) Read(b []byte) (int, error)  { return c.open().Read(b) }
func (c *eitherConn) Write(b []byte) (int, error) { return c.open().Write(b) }

func (c *eitherConn) secure() bool {
	_, secure := c.stream.(*tls.Conn)
	return secure
}

// ReadFrom leaves a plain connection its own way of sending.
func (c *eitherConn) ReadFrom(r io.Reader) (int64, error) {
	if stream := c.open(); c.secure() {
		return io.Copy(stream, r)
	}
	return io.Copy(c.Conn, r)
}

// plainConn is the connection of a request that came without TLS.
func plainConn(r *http.Request) (c *conn, ok bool) {
	held := r.Context().Value(connKey{})
	if either, ok := held.(*eitherConn); ok && !either.secure() {
		held = either.Conn
	}
	c, ok = held.(*conn)
	return c, ok
}

// keepTokensPrivate sends other machines to HTTPS for the page, and refuses their tokens without it.
func keepTokensPrivate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		secure := r.Context().Value(connKey{}).(*eitherConn).secure()
		client, _ := netip.ParseAddrPort(r.RemoteAddr) // one that is unreadable is not loopback
		switch {
		case secure || client.Addr().IsLoopback():
			next.ServeHTTP(w, r)
		case r.URL.Path == "/":
			http.Redirect(w, r, "https://"+r.Host+r.URL.RequestURI(), http.StatusTemporaryRedirect)
		case strings.HasPrefix(r.URL.Path, "/api/") && r.Header["Authorization"] != nil:
			http.Error(w, "this node takes the admin token over https only", http.StatusForbidden)
		default:
			next.ServeHTTP(w, r)
		}
	})
}
