package quiet

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These tests call read and write, which Read and Write leave out under the race detector.

func pair(t *testing.T) (near, far *net.TCPConn) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer l.Close()
	near, err = net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	far, err = l.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() {
		near.Close()
		far.Close()
	})
	return near, far
}

func TestBytesCrossAFullSocketWhole(t *testing.T) {
	near, far := pair(t)
	require.NoError(t, near.SetWriteBuffer(most/2))
	sent := make([]byte, 4<<20)
	_, _ = rand.Read(sent)
	go func() {
		defer near.Close()
		for p := range slices.Chunk(sent, most-1) {
			n, err := write(near, p)
			assert.NoError(t, err)
			assert.Equal(t, len(p), n)
		}
	}()
	var got []byte
	for p := make([]byte, 1000); ; {
		n, err := read(far, p)
		got = append(got, p[:n]...)
		if err != nil {
			require.Equal(t, io.EOF, err)
			break
		}
	}
	require.True(t, bytes.Equal(sent, got))
}

func TestErrorsAreThoseOfAnOrdinaryCall(t *testing.T) {
	near, far := pair(t)
	p := make([]byte, most)
	fails := func(op string, want error, call func(*net.TCPConn, []byte) (int, error)) {
		t.Helper()
		var err error
		for err == nil {
			_, err = call(near, p)
		}
		var failure *net.OpError
		require.ErrorAs(t, err, &failure)
		assert.Equal(t, op, failure.Op)
		assert.ErrorIs(t, err, want)
	}
	require.NoError(t, near.SetDeadline(time.Now().Add(10*time.Millisecond)))
	fails("write", os.ErrDeadlineExceeded, write)
	fails("read", os.ErrDeadlineExceeded, read)

	require.NoError(t, near.SetDeadline(time.Time{}))
	require.NoError(t, far.SetLinger(0))
	far.Close()
	fails("read", syscall.ECONNRESET, read)
	fails("write", syscall.EPIPE, write)

	near.Close()
	fails("read", net.ErrClosed, read)
	fails("write", net.ErrClosed, write)
}
