package source

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"io"
	"net"
	"net/http"
	"time"
)

// sendBuffer is small because ffmpeg drops the connection, and all that is in flight, to seek.
const sendBuffer = 128 << 10

// Lend serves the source at a secret loopback URL until stop is called.
func (s *Source) Lend() (url string, stop func(), err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", nil, err
	}
	path := "/" + rand.Text()
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(path)) != 1 {
				http.NotFound(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/octet-stream")
			http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(s, 0, s.Size()))
		}),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			_ = conn.(*net.TCPConn).SetWriteBuffer(sendBuffer) // only saves work
			return ctx
		},
	}
	go func() { _ = server.Serve(listener) }() // ffmpeg reports a server that has gone
	return "http://" + listener.Addr().String() + path, func() { server.Close() }, nil
}
