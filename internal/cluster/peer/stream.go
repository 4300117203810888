package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	writeTimeout = 30 * time.Second
	// farewell is how long a retired stream is still read, for what the peer had sent.
	farewell = 5 * time.Second
)

var errRetired = errors.New("connection retired")

// stream is one connection of a link.
type stream struct {
	link       *link
	conn       *tls.Conn
	serial     uint64
	born       time.Time
	idleChecks atomic.Int32 // since the last message either way

	writing sync.Mutex
	retired bool
}

func (s *stream) read() {
	defer context.AfterFunc(s.link.net.ctx, s.abort)()
	defer s.link.net.forgetIfGone(s.link)
	defer s.link.forget(s)
	defer s.link.stopWriting(s)
	defer s.abort()
	var header [headerSize]byte
	for {
		m, err := readMessage(s.conn, &header)
		if errors.Is(err, io.EOF) {
			s.retire() // the peer still reads, so let a write in progress finish
		}
		s.distrustPoolAfter(err)
		if err != nil || !s.link.deliver(s, m) {
			return
		}
		s.idleChecks.Store(0)
	}
}

func (s *stream) write(batch []message) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.retired {
		return errRetired
	}
	s.idleChecks.Store(0)
	err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
	if err == nil {
		err = writeMessages(s.conn, batch)
	}
	if err != nil {
		s.distrustPoolAfter(err)
		s.link.stopWriting(s)
		s.abort()
	}
	return err
}

// distrustPoolAfter has requests begin a new pool, if err says that the stream's data went unacknowledged.
// What ended the stream has likely ended the idle connections beside it. Requests that are under way go on.
func (s *stream) distrustPoolAfter(err error) {
	if errors.Is(err, syscall.ETIMEDOUT) {
		s.link.path().pool.Add(1)
	}
}

// retire ends the stream without losing a message: each end stops writing, says so, and
// reads until the other has done the same.
func (s *stream) retire() {
	s.link.stopWriting(s)
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.retired {
		return
	}
	s.retired = true
	if errors.Join(s.conn.CloseWrite(), s.conn.SetReadDeadline(time.Now().Add(farewell))) != nil {
		s.abort()
	}
}

// abort closes the socket itself, since closing the TLS layer may wait on a dead peer.
func (s *stream) abort() { s.conn.NetConn().Close() }
