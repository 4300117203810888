package origin

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFreshRequestIsNotDatedEarlier(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	viewer, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer viewer.Close()
	node, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer node.Close()

	const requests = 200
	early := 0
	for range requests {
		sent := time.Now()
		_, err := viewer.Write([]byte{0})
		require.NoError(t, err)
		_, err = node.Read(make([]byte, 1))
		require.NoError(t, err)
		time.Sleep(1500 * time.Microsecond)
		if sinceLastData(node) > time.Since(sent) {
			early++
		}
	}
	require.Less(t, early, requests/20) // a kernel that was held up counts several ticks at once
}
