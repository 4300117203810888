package origin

import (
	"bytes"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // pools keep their buffers through one
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestUnreadPlaylistsKeepToTheMemoryForReplies(t *testing.T) {
	const clients, perConnection = 40, 64 << 10
	for name, c := range map[string]struct{ file, header, value string }{
		"a viewer's":   {"viewer/720p/index.m3u8", "Accept", "*/*"},
		"a shared one": {"720p/index.m3u8", "Accept", "*/*"},
		"a part":       {"viewer/720p/index.m3u8", "Range", "bytes=1000-"},
		"compressed":   {"viewer/720p/index.m3u8", "Accept-Encoding", "gzip"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.ticketKey, w.titles["film"].Plan = []byte("key"), media.StandInPlan(24*time.Hour, media.StandIn{})
				path := "/titles/film/" + c.file + "?v=" + w.get(filmsMaster).Header().Get(ticket.Header)
				want := w.get(path, c.header, c.value).Body.Bytes()
				require.Greater(t, len(want), 2*remadeFrom)

				p, before := serveOnPipes(t, w, 0), liveHeap()
				var unread []net.Conn
				for range clients {
					unread = append(unread, p.dial(getText(path, c.header+": "+c.value+"\r\n")))
					synctest.Wait()
				}
				require.Less(t, liveHeap()-before, clients*perConnection+2*len(want))

				for _, conn := range unread {
					got, err := bodyOn(t, conn)
					require.NoError(t, err)
					require.True(t, bytes.Equal(want, got))
				}
				synctest.Wait()
				require.Zero(t, w.remade.held.Len())
			}, func(c *Config) { c.Limits.ReplyBytes = 1 << 20 })
		})
	}
}
