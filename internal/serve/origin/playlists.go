package origin

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// playlistsKept bounds the cache. A feature film's entry takes about 4 kB.
const playlistsKept = 1024

// playlists serves playlists of every kind. Compressing one costs many times more than writing it, so
// only the compressed form is kept.
type playlists struct {
	zipped         *lru.Cache[any, []byte]
	zippers, texts sync.Pool
}

func newPlaylists() *playlists {
	zipped, _ := lru.New[any, []byte](playlistsKept) // fails only for a size below 1
	return &playlists{zipped: zipped}
}

// writer appends a playlist's text. It may be called again while a slow client reads, so it must not keep that.
type writer func(to []byte) []byte

// compressor gives a text in gzip.
type compressor func(text []byte) []byte

func writerOf(text func() []byte) writer {
	return func(to []byte) []byte { return append(to, text()...) }
}

// sendPlaylist answers with a playlist that all viewers share, in the encoding that suits the request. Equal keys
// stand for equal texts.
func (x *exchange) sendPlaylist(contentType []string, key any, write writer) {
	zip := x.chooseGzip(x.playlists.zip)
	remake := func() (*buffer.Buffer, error) { return x.playlists.render(write, zip), nil }
	if zip == nil {
		x.sendRemade(contentType, immutable, x.playlists.render(write, nil), remake)
		return
	}
	zipped, ok := x.playlists.zipped.Get(key)
	if !ok {
		zipped = x.playlists.render(write, zip).Bytes()
		x.playlists.zipped.Add(key, zipped)
	}
	x.sendRemade(contentType, immutable, buffer.Of(zipped), remake)
}

// sendViewersPlaylist answers with a playlist that is one viewer's own, so that no cache may share it.
func (x *exchange) sendViewersPlaylist(contentType []string, write writer, zip compressor) {
	zip = x.chooseGzip(zip)
	remake := func() (*buffer.Buffer, error) { return x.playlists.render(write, zip), nil }
	x.sendRemade(contentType, revalidate, x.playlists.render(write, zip), remake)
}

// chooseGzip gives nil unless a playlist is to be compressed, and sets the headers that say so.
func (x *exchange) chooseGzip(zip compressor) compressor {
	reply, request := x.w.Header(), x.r.Header
	varyByEncoding(reply)
	if _, isPart := wantedRanges(x.r); isPart || request["If-Match"] != nil || !acceptsGzip(request.Get("Accept-Encoding")) {
		return nil
	}
	reply.Set("Content-Encoding", "gzip")
	return zip
}

func varyByEncoding(reply http.Header) {
	reply.Set("Vary", strings.Join(slices.Concat(reply["Vary"], []string{"Accept-Encoding"}), ", ")) // nginx 1.22 heeds only the last line
}

// render reuses its memory. Garbage may grow as large as all that is live, which with many connections is far more
// than the limit on replies.
func (p *playlists) render(write writer, zip compressor) *buffer.Buffer {
	text, ok := p.texts.Get().(*[]byte)
	if !ok {
		text = new([]byte)
	}
	defer p.texts.Put(text)
	*text = write((*text)[:0])
	if zip != nil {
		return buffer.Of(zip(*text))
	}
	plain := buffer.New(len(*text))
	copy(plain.Bytes(), *text)
	return plain
}

func (p *playlists) zip(text []byte) []byte {
	zipper, ok := p.zippers.Get().(*gzip.Writer)
	if !ok {
		zipper, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // fails only for an unknown level
	}
	defer p.zippers.Put(zipper)
	var out bytes.Buffer
	zipper.Reset(&out)
	_, _ = zipper.Write(text) // a bytes.Buffer never fails
	_ = zipper.Close()
	return bytes.Clone(out.Bytes())
}

// acceptsGzip reads an Accept-Encoding header.
func acceptsGzip(header string) bool {
	for coding := range strings.SplitSeq(strings.ToLower(header), ",") {
		name, parameter, _ := strings.Cut(coding, ";")
		if strings.TrimSpace(name) != "gzip" {
			continue
		}
		weight, weighted := strings.CutPrefix(strings.TrimSpace(parameter), "q=")
		q, _ := strconv.ParseFloat(weight, 64)
		return !weighted || q > 0
	}
	return false
}
