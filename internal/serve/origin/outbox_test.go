package origin

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func plenty() uint64 { return 1 << 40 }

// roomForOne has memory for one large segment.
func roomForOne(t *testing.T, free func() uint64) func(*Config) {
	key, _ := large(1)
	dir := t.TempDir()
	return func(c *Config) { c.Limits.ReplyBytes, c.Spool = 4*int64(len(bodyOf(key))), Spool{dir, free} }
}

// dawdle asks for a large segment, and takes none of it yet.
func dawdle(w *world, p *pipes, index uint32, headers string) net.Conn {
	key, path := large(index)
	w.save(key, 1)
	conn := p.dial(getText(path, headers))
	synctest.Wait()
	return conn
}

func bodyOn(t *testing.T, conn net.Conn) ([]byte, error) {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer reply.Body.Close()
	return io.ReadAll(reply.Body)
}

func requireSegmentOn(t *testing.T, conn net.Conn, index uint32, from int) {
	t.Helper()
	key, _ := large(index)
	got, err := bodyOn(t, conn)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bodyOf(key)[from:], got), "the bytes of %s", key)
}

func TestSlowReadersHoldNoMemoryThatOthersNeed(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p, began := serveOnPipes(t, w, 0), time.Now()
		slow, ranged := dawdle(w, p, 1, ""), dawdle(w, p, 2, "Range: bytes=12345-\r\n")
		requireSegmentOn(t, dawdle(w, p, 3, ""), 3, 0)
		require.Zero(t, time.Since(began))
		require.EqualValues(t, 2, w.outbox.spool.files.Load())

		time.Sleep(20 * time.Second)
		requireSegmentOn(t, slow, 1, 0)
		requireSegmentOn(t, ranged, 2, 12345)
		synctest.Wait()
		require.Zero(t, w.outbox.spool.files.Load()+w.outbox.spool.bytes.Load())
		require.Zero(t, w.outbox.held.bytes+w.outbox.leaving.bytes+w.outbox.filling.bytes)
		require.Empty(t, w.outbox.open)
	}, roomForOne(t, plenty))
}

func TestRotInTheSpoolReachesNoViewer(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p := serveOnPipes(t, w, 0)
		slow := dawdle(w, p, 1, "")
		w.outbox.mu.Lock()
		parcel := w.outbox.held.first()
		w.outbox.mu.Unlock()
		requireSegmentOn(t, dawdle(w, p, 2, ""), 2, 0)
		require.NoError(t, parcel.with(func(c content) error {
			_, err := c.(*spooled).file.WriteAt([]byte("rot"), 300_000)
			return err
		}))

		requireSegmentOn(t, slow, 1, 0)
	}, roomForOne(t, plenty))
}

func TestWithAFullDiskASlowReaderGivesUpItsMemoryOnlyWhenThatIsNeeded(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p := serveOnPipes(t, w, 0)
		patient := dawdle(w, p, 1, "")
		time.Sleep(10 * time.Second)
		requireSegmentOn(t, patient, 1, 0)

		slow, began := dawdle(w, p, 1, ""), time.Now()
		requireSegmentOn(t, dawdle(w, p, 1, ""), 1, 0)
		require.Zero(t, time.Since(began), "the same segment needs no more room")
		requireSegmentOn(t, dawdle(w, p, 2, ""), 2, 0)
		require.Equal(t, spoolRetry, time.Since(began))
		requireSegmentOn(t, slow, 1, 0)
	}, roomForOne(t, noDisk))
}

func TestRepliesThatWaitForAnEncodeHoldNoMemory(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.down, w.silence, w.encodeTime = 1, time.Hour, 20*time.Second
		p, began := serveOnPipes(t, w, 0), time.Now()
		waiting := dawdle(w, p, 1, "")
		near, path := large(2)
		w.save(near, 2)
		requireSegmentOn(t, p.dial(getText(path, "")), 2, 0)
		require.Equal(t, stuckAfter, time.Since(began))

		requireSegmentOn(t, waiting, 1, 0)
		synctest.Wait()
		require.Zero(t, w.outbox.held.bytes+w.outbox.stalled.bytes+w.outbox.filling.bytes)
		require.Empty(t, w.outbox.open)
	}, roomForOne(t, plenty))
}

func TestASlowReaderGetsItsWholeReplyThoughMemoryAndDiskAreFull(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p := serveOnPipes(t, w, 0)
		slow, ranged := dawdle(w, p, 1, ""), dawdle(w, p, 1, "Range: bytes=12345-\r\n")
		requireSegmentOn(t, dawdle(w, p, 2, ""), 2, 0)
		requireSegmentOn(t, ranged, 1, 12345)

		time.Sleep(20 * time.Second)
		w.fetchTime, w.encodeTime = 20*time.Second, time.Hour // past the time that the reply had at first
		requireSegmentOn(t, slow, 1, 0)
		synctest.Wait()
		require.Zero(t, w.outbox.held.bytes+w.outbox.leaving.bytes+w.outbox.filling.bytes+w.outbox.stalled.bytes)
		require.Empty(t, w.outbox.open)
	}, roomForOne(t, noDisk))
}

func TestAWarmStartWaitsForNoSlowReaderThoughMemoryAndDiskAreFull(t *testing.T) {
	var took time.Duration
	inWorld(t, func(t *testing.T, w *world) {
		p := serveOnPipes(t, w, 0)
		slow, began := begun(t, dawdle(w, p, 1, "")), time.Now()
		requireSegmentOn(t, dawdle(w, p, 2, "CMCD-Request: su\r\n"), 2, 0)
		took = time.Since(began)
		requireRest(t, slow, new(bytes.Buffer), 1)
	}, roomForOne(t, noDisk))
	require.LessOrEqual(t, took, time.Second)
}

// noDisk is a disk that takes nothing.
func noDisk() uint64 { return 0 }

func TestAFirstFetchDoesNotWaitBehindRepliesThatFetchAgain(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p := serveOnPipes(t, w, 0)
		var slow []io.Reader
		for i := range uint32(3) {
			slow = append(slow, begun(t, dawdle(w, p, 1+i, "")))
		}
		requireSegmentOn(t, dawdle(w, p, 4, ""), 4, 0) // so all three are dropped
		var sips sync.WaitGroup
		taken := make([]bytes.Buffer, len(slow))
		for i, reply := range slow {
			sips.Go(func() { _, _ = io.CopyN(&taken[i], reply, 200_000) })
			synctest.Wait()
		}

		began := time.Now()
		requireSegmentOn(t, dawdle(w, p, 5, ""), 5, 0)
		require.LessOrEqual(t, time.Since(began), spoolRetry)

		sips.Wait()
		for i, reply := range slow {
			requireRest(t, reply, &taken[i], uint32(1+i))
		}
	}, roomForOne(t, noDisk))
}

func TestAReplyThatFetchesAgainEndsThoughFirstFetchesTakeAllTheRoom(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		p := serveOnPipes(t, w, 0)
		slow := begun(t, dawdle(w, p, 1, ""))
		begun(t, dawdle(w, p, 2, ""))
		for i := range uint32(3) {
			dawdle(w, p, 3+i, "")
		}
		began := time.Now()
		requireRest(t, slow, new(bytes.Buffer), 1)
		require.Zero(t, time.Since(began))
	}, roomForOne(t, noDisk))
}

// begun waits for a reply's headers, and returns its body.
func begun(t *testing.T, conn net.Conn) io.Reader {
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // the pipe ends with the test
	require.NoError(t, err)
	return reply.Body
}

// requireRest reads a reply to its end, and wants the whole segment with what was taken before.
func requireRest(t *testing.T, reply io.Reader, taken *bytes.Buffer, index uint32) {
	t.Helper()
	key, _ := large(index)
	_, err := taken.ReadFrom(reply)
	require.NoError(t, err)
	require.True(t, bytes.Equal(bodyOf(key), taken.Bytes()), "the bytes of %s", key)
}
