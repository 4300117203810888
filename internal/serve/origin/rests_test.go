package origin

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
)

// restartDuringReply restarts a server that owes a client most of 24 MiB, and gives the client's error.
func restartDuringReply(t *testing.T, p *port, room RestRoom) error {
	noise := make([]byte, 24<<20) // more than the sockets hold
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	p.restart(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(noise)))
		for at := 0; at < len(noise); at += 1 << 20 {
			_, _ = w.Write(noise[at : at+1<<20])
		}
	}))
	slow, err := p.client.Get(p.url)
	require.NoError(t, err)
	defer slow.Body.Close()
	p.room = room
	p.restart(http.NotFoundHandler())
	got, err := io.ReadAll(slow.Body)
	require.True(t, bytes.HasPrefix(noise, got))
	return err
}

func TestARestartKeepsInMemoryWhatTheDiskHasNoRoomFor(t *testing.T) {
	onEachPort(t, func(t *testing.T, p *port) {
		require.NoError(t, restartDuringReply(t, p, RestRoom{Dir: t.TempDir(), Disk: 3 << 20, Memory: 32 << 20}))
		require.NoError(t, restartDuringReply(t, p, RestRoom{Dir: "/no/such/folder", Disk: 1 << 30, Memory: 32 << 20}))
	})
}

func TestARestartCutsNoReplyThatFitsNeitherTheDiskNorTheMemory(t *testing.T) {
	onEachPort(t, func(t *testing.T, p *port) {
		err := restartDuringReply(t, p, RestRoom{Dir: t.TempDir()})
		known.Bug(t, "Received unexpected error", func(t require.TestingT) { require.NoError(t, err) })
	})
}
