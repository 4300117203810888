package origin

import (
	"crypto/tls"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

func inParcel(c content, size int) body {
	return body{payload: &payload{size: int64(size), parcel: &parcel{size: int64(size), content: c}}}
}

func TestBodiesArriveWholeAndInOrder(t *testing.T) {
	t.Run("of a small file", func(t *testing.T) { testBodies(t, func(b []byte) body { return body{bytes: b} }) })
	t.Run("from the heap", func(t *testing.T) { testBodies(t, func(b []byte) body { return inParcel(heap{buffer.Of(b)}, len(b)) }) })
	t.Run("from the spool", func(t *testing.T) {
		s := newSpool(Spool{t.TempDir(), plenty}, 100)
		testBodies(t, func(b []byte) body {
			spooled, err := s.write(heap{buffer.Of(b)}, int64(len(b)))
			assert.NoError(t, err)
			return inParcel(spooled, len(b))
		})
	})
	t.Run("from parcels that are lost on the way", func(t *testing.T) {
		s := newSpool(Spool{t.TempDir(), plenty}, 100)
		testBodies(t, func(b []byte) body {
			size, o := int64(len(b)), newOutbox(1<<30, s)
			open := func(c content) (*parcel, error) {
				return o.get(t.Context(), media.Sum(b), size, false, func(func()) (content, error) { return c, nil })
			}
			rotten, err := s.write(heap{buffer.Of(b)}, size)
			assert.NoError(t, err)
			assert.NoError(t, rotten.(*spooled).file.Truncate(size/2))
			next := []content{rotten, heap{buffer.Of(b)}}
			dropped, err := open(nil)
			assert.NoError(t, err)
			return body{payload: &payload{size: size, release: o.close, parcel: dropped, again: func(int64) (*parcel, error) {
				c := next[0]
				next = next[1:]
				return open(c)
			}}}
		})
	})
}

func testBodies(t *testing.T, hold func([]byte) body) {
	noise := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	onEachConnection(t, func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.Atoi(r.URL.RawQuery)
		w.Header().Set("Content-Length", r.URL.RawQuery)
		writeBody(w, r, hold(noise[:size]))
	}, func(_ bool, get func(query int) []byte) {
		for _, size := range []int{len(noise), 0, joinFrom, 1, joinFrom - 1, joinFrom + 1, 400_000, 4096, 1_400_000, 2_500_000} {
			require.Equal(t, media.Sum(noise[:size]), media.Sum(get(size)), "%d bytes", size)
		}
	})
}

// onEachConnection serves plain HTTP without a certificate and with one, and then HTTPS.
func onEachConnection(t *testing.T, handler http.HandlerFunc, use func(secure bool, get func(query int) []byte)) {
	lender := httptest.NewTLSServer(nil)
	defer lender.Close()
	for _, way := range []struct {
		scheme string
		tls    *tls.Config
	}{{"http", nil}, {"http", lender.TLS}, {"https", lender.TLS}} {
		server := NewServer(handler, ServerConfig{Connections: 1, TLS: way.tls, Log: slog.New(slog.DiscardHandler)})
		l, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		go func() { assert.NoError(t, server.Serve(l)) }()
		t.Cleanup(func() { server.Close() })
		use(way.scheme == "https", func(query int) []byte {
			reply, err := lender.Client().Get(way.scheme + "://" + l.Addr().String() + "/?" + strconv.Itoa(query))
			require.NoError(t, err)
			got, err := io.ReadAll(reply.Body)
			require.NoError(t, err)
			require.NoError(t, reply.Body.Close())
			return got
		})
	}
}

func TestPlainConnectionsSendWithoutACopy(t *testing.T) {
	const size = 1 << 20
	copied := make(chan bool, 1)
	onEachConnection(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(size))
		_, plain := plainConn(r)
		assert.NoError(t, http.NewResponseController(w).Flush())
		section := io.NewSectionReader(inParcel(heap{buffer.Of(make([]byte, size))}, size).payload, 0, size)
		_, err := io.Copy(w, section)
		assert.NoError(t, err)
		read, _ := section.Seek(0, io.SeekCurrent)
		copied <- read == size || !plain
	}, func(secure bool, get func(int) []byte) {
		require.Len(t, get(0), size)
		require.Equal(t, secure || !sendsDirectly, <-copied)
	})
}
