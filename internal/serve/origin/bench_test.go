package origin

import (
	"net/http"
	"testing"
	"time"

	"github.com/wick-cluster/wick/internal/serve/hls"
)

func BenchmarkZipPlaylist(b *testing.B) {
	w := newWorld(b)
	text := hls.TimelineOf(&w.titles["film"].Plan, 0).AppendPlaylist(nil, "", "")
	var zipped []byte
	for b.Loop() {
		zipped = w.playlists.zip(text)
	}
	b.ReportMetric(float64(len(text)), "plain-bytes")
	b.ReportMetric(float64(len(zipped)), "zipped-bytes")
}

// discard is a ResponseWriter that costs nothing.
type discard struct{ header http.Header }

func (d discard) Header() http.Header            { return d.header }
func (discard) Write(body []byte) (int, error)   { return len(body), nil }
func (discard) WriteHeader(int)                  {}
func (discard) SetWriteDeadline(time.Time) error { return nil }

// BenchmarkServe times the origin's own work, without a network, a ledger or a disk.
func BenchmarkServe(b *testing.B) {
	w := newWorld(b)
	signed := w.ring.Sign("film", time.Now().Add(time.Hour))
	for name, r := range map[string]*http.Request{
		"master":          request(http.MethodGet, master),
		"signed-master":   request(http.MethodGet, signed),
		"plain-playlist":  request(http.MethodGet, "/titles/film/720p/index.m3u8"),
		"zipped-playlist": request(http.MethodGet, "/titles/film/720p/index.m3u8", "Accept-Encoding", "gzip"),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w.ServeHTTP(discard{http.Header{}}, r)
			}
		})
	}
}
