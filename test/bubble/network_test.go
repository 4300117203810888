//go:build linux

package bubble

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const nodeA, nodeB = "127.0.0.1:1", "127.0.0.1:2"

var aToB = route{nodeA, nodeB}

func dialB(t *testing.T, n *network) (net.Conn, error) {
	return n.dial(t.Context(), endpoint{node: nodeA}, &net.Dialer{Timeout: 2 * time.Second}, nodeB)
}

func onPair(t *testing.T, test func(t *testing.T, n *network, a, b *conn)) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork()
		l, err := n.listen(nil, nodeB)
		require.NoError(t, err)
		a, err := dialB(t, n)
		require.NoError(t, err)
		b, err := l.Accept()
		require.NoError(t, err)
		test(t, n, a.(*conn), b.(*conn))
	})
}

func send(t *testing.T, c net.Conn, text string) {
	_, err := io.WriteString(c, text)
	require.NoError(t, err)
}

func receive(c net.Conn) (string, error) {
	_ = c.SetReadDeadline(time.Now().Add(time.Minute))
	text := make([]byte, 100)
	count, err := c.Read(text)
	return string(text[:count]), err
}

func TestBytesArriveWholeAndInOrderWhateverTheLinkDoes(t *testing.T) {
	onPair(t, func(t *testing.T, n *network, a, b *conn) {
		random := rand.New(rand.NewPCG(1, 0))
		links := []Link{{}, {Held: true}, {Dropped: true}, {Delay: time.Second}, {Loss: 0.3}}
		received := make(chan []byte)
		go func() {
			all, _ := io.ReadAll(b)
			received <- all
		}()
		var sent []byte
		for i := range 2000 {
			n.setLink(aToB, links[random.IntN(len(links))])
			chunk := bytes.Repeat([]byte{byte(i)}, random.IntN(5000))
			send(t, a, string(chunk))
			sent = append(sent, chunk...)
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		}
		a.Close()
		n.setLink(aToB, Link{})
		require.True(t, bytes.Equal(sent, <-received))
	})
}

func TestAHeldLinkWorksTheOtherWayAndDeliversLate(t *testing.T) {
	onPair(t, func(t *testing.T, n *network, a, b *conn) {
		a.SetAckTimeout(time.Second)
		n.setLink(aToB, Link{Held: true})
		send(t, a, "late")
		send(t, b, "back")
		_, err := receive(b)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		text, _ := receive(a)
		require.Equal(t, "back", text)

		n.setLink(aToB, Link{})
		text, _ = receive(b)
		require.Equal(t, "late", text)
	})
}

func TestADroppedLinkTimesOutAndTheOtherEndLearnsByAReset(t *testing.T) {
	onPair(t, func(t *testing.T, n *network, a, b *conn) {
		a.SetAckTimeout(time.Second)
		n.setLink(aToB, Link{Dropped: true})
		send(t, a, "lost")
		_, err := receive(a)
		require.ErrorIs(t, err, syscall.ETIMEDOUT)
		_, err = dialB(t, n)
		require.True(t, os.IsTimeout(err), err)

		n.setLink(aToB, Link{})
		_, err = receive(b)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		send(t, b, "anybody there?")
		_, err = receive(b)
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestAPortTakesOneListenerAndRefusesOnceThatIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork()
		l, err := n.listen(nil, ":2")
		require.NoError(t, err)
		_, err = n.listen(nil, nodeB)
		require.ErrorIs(t, err, syscall.EADDRINUSE)
		l.Close()
		_, err = dialB(t, n)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
