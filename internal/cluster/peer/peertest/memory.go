package peertest

import (
	"context"
	"io"
	"net"
	"sync"
	"syscall"
)

// memoryListener accepts connections that use no socket, and so can run on simulated time.
type memoryListener struct {
	address  net.Addr
	arriving chan net.Conn
	closed   chan struct{}
	closing  sync.Once
}

// newMemoryListener's port only tells it from others. Nothing listens there.
func newMemoryListener(port int) *memoryListener {
	return &memoryListener{
		address:  &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port},
		arriving: make(chan net.Conn),
		closed:   make(chan struct{}),
	}
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Close() error {
	l.closing.Do(func() { close(l.closed) })
	return nil
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arriving:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) dial(ctx context.Context) (net.Conn, error) {
	near, far := bufferedPipe()
	select {
	case l.arriving <- far:
		return near, nil
	case <-l.closed:
		near.Close()
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		near.Close()
		return nil, ctx.Err()
	}
}

// bufferedPipe lets both ends write before either reads, as TLS does. A plain net.Pipe would deadlock.
func bufferedPipe() (near, far net.Conn) {
	near, nearInside := net.Pipe()
	far, farInside := net.Pipe()
	forward := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // it ends when either end closes
		to.Close()
	}
	go forward(farInside, nearInside)
	go forward(nearInside, farInside)
	return near, far
}
