package peer

import (
	"cmp"
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

// smallRecord bounds the TLS records of an exchange. The reader's buffer grows to the largest
// record that it has seen and never shrinks, and a node has such a connection to every other.
const smallRecord = 3500

// socket is the connection under TLS. It can hold records back, to send them in one write.
type socket struct {
	net.Conn
	mu   sync.Mutex
	held *[]byte // nil unless holding
}

var heldRecords = sync.Pool{New: func() any { return new([]byte) }}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(p)
	}
	*s.held = append(*s.held, p...)
	return len(p), nil
}

func (s *socket) hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = heldRecords.Get().(*[]byte)
}

func (s *socket) release() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(*s.held)
	*s.held = (*s.held)[:0]
	heldRecords.Put(s.held)
	s.held = nil
	return err
}

// smallRecords writes to a connection over a socket, for one caller at a time.
type smallRecords struct{ conn *tls.Conn }

func (w smallRecords) Write(p []byte) (n int, err error) {
	s := w.conn.NetConn().(*socket)
	s.hold()
	for record := range slices.Chunk(p, smallRecord) {
		if _, err = w.conn.Write(record); err != nil {
			break
		}
	}
	if err = cmp.Or(err, s.release()); err != nil {
		return 0, err
	}
	return len(p), nil
}
