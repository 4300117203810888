package origin

import (
	"bytes"
	"compress/gzip"
	"slices"
	"strconv"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// playlistsKept bounds the cache. A feature film's entry takes about 4 kB.
const playlistsKept = 1024

// playlists serves playlists of every kind. Compressing one costs many times more than writing it, so
// only the compressed form is kept.
type playlists struct {
	zipped  *lru.Cache[any, file]
	zippers sync.Pool
}

func newPlaylists() *playlists {
	zipped, _ := lru.New[any, file](playlistsKept) // fails only for a size below 1
	return &playlists{zipped: zipped}
}

// sendPlaylist answers with a playlist that all viewers share, in the encoding that suits the request. Equal keys
// stand for equal texts.
func (x *exchange) sendPlaylist(contentType []string, key any, write func() []byte) {
	if !x.chooseGzip() {
		x.send(newFile(contentType, immutable, write()))
		return
	}
	zipped, ok := x.playlists.zipped.Get(key)
	if !ok {
		zipped = newFile(contentType, immutable, x.playlists.zip(write()))
		x.playlists.zipped.Add(key, zipped)
	}
	x.send(zipped)
}

// sendViewersPlaylist answers with a playlist that is one viewer's own, so that no cache may share it.
func (x *exchange) sendViewersPlaylist(contentType []string, text []byte) {
	if x.chooseGzip() {
		text = x.playlists.zip(text)
	}
	x.send(newFile(contentType, revalidate, text))
}

// chooseGzip reports whether a playlist is to be compressed, and sets the headers that say so.
func (x *exchange) chooseGzip() bool {
	reply, request := x.w.Header(), x.r.Header
	reply.Set("Vary", strings.Join(slices.Concat(reply["Vary"], []string{"Accept-Encoding"}), ", ")) // nginx 1.22 heeds only the last line
	if request["Range"] != nil || request["If-Match"] != nil || !acceptsGzip(request.Get("Accept-Encoding")) {
		return false
	}
	reply.Set("Content-Encoding", "gzip")
	return true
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
