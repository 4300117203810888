package origin

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Header values that every reply shares. Nothing may modify them in place.
var (
	playlistType = []string{"application/vnd.apple.mpegurl"}
	manifestType = []string{"application/dash+xml"}
	textType     = []string{"text/vtt; charset=utf-8"}
	mp4Types     = [...][]string{media.Video: {"video/mp4"}, media.Audio: {"audio/mp4"}, media.Subtitles: {"application/mp4"}}
	noSniffing   = []string{"nosniff"}

	forAYear = []string{"public, max-age=31536000, immutable"}
	// Some CDNs heed only private and max-age.
	askFirst   = []string{"no-cache, private, max-age=0"}
	neverStore = []string{"no-store, private, max-age=0"}

	byteRanges = []string{"bytes"}
)

// year is the longest that a cache may keep anything.
const year = 365 * 24 * time.Hour

const methods = "GET, HEAD, OPTIONS"

// answerPreflight lets a page send any header, such as those of tracing, except the ones that wick believes of a
// proxy. A browser may share a trusted proxy's address.
func answerPreflight(w http.ResponseWriter, r *http.Request) {
	allowed := []string{"Authorization, CMCD-Object, CMCD-Request, CMCD-Session, CMCD-Status, Content-Type, If-None-Match, If-Range, Range"}
	for name := range strings.SplitSeq(strings.Join(r.Header["Access-Control-Request-Headers"], ","), ",") {
		name = http.CanonicalHeaderKey(strings.TrimSpace(name))
		if name != "" && name != "*" && !isProxyHeader(name) && !strings.HasPrefix(name, "X-Wick-") {
			allowed = append(allowed, name)
		}
	}
	h := w.Header()
	h.Set("Allow", methods)
	h.Set("Access-Control-Allow-Methods", methods)
	h.Set("Access-Control-Allow-Headers", strings.Join(allowed, ", "))
	h.Set("Access-Control-Max-Age", "86400")
	h["Cache-Control"] = neverStore // it answers one page's headers
	w.WriteHeader(http.StatusNoContent)
}

// caching says what a cache may do with a file.
type caching uint8

const (
	immutable  caching = iota
	revalidate         // so that admission sees every viewer
	uncacheable
)

// header lets no cache serve a signed URL for longer than the origin would.
func (c caching) header(until time.Time) []string {
	switch {
	case c == revalidate:
		return askFirst
	case c == uncacheable:
		return neverStore
	case until.IsZero():
		return forAYear
	default:
		return []string{"public, max-age=" + strconv.Itoa(max(0, int(time.Until(until)/time.Second))) + ", must-revalidate, immutable"}
	}
}

// file is a whole body that is known to have the digest.
type file struct {
	contentType []string
	caching     caching
	digest      media.Digest
	body        body
}

// body is a payload, or subtitles in boxes, or else the bytes of a small file.
type body struct {
	bytes   []byte
	payload *payload
	boxed   *io.SectionReader
}

func (b body) size() int {
	switch {
	case b.payload != nil:
		return int(b.payload.size)
	case b.boxed != nil:
		return int(b.boxed.Size())
	}
	return len(b.bytes)
}

func (b body) reader() io.ReadSeeker {
	switch {
	case b.payload != nil:
		return io.NewSectionReader(b.payload, 0, b.payload.size)
	case b.boxed != nil:
		return io.NewSectionReader(b.boxed, 0, b.boxed.Size())
	}
	return bytes.NewReader(b.bytes)
}

func newFile(contentType []string, caching caching, content []byte) file {
	return file{contentType, caching, media.Sum(content), body{bytes: content}}
}

// send answers with a file, or with the part of it that the request asks for.
func (x *exchange) send(f file) {
	w, r := x.w, x.r
	h := w.Header()
	h["Content-Type"] = f.contentType
	h["X-Content-Type-Options"] = noSniffing // some files hold users' text
	until, mayKeep := x.cacheLife()
	if time.Until(until) > year {
		until = time.Now().Add(year)
	}
	h["Cache-Control"] = f.caching.header(until)
	secondPath := x.byNumber || x.file.Ticketed
	mayKeep = mayKeep && !secondPath
	if f.caching == immutable && !mayKeep {
		h["Cache-Control"] = neverStore
	} else if f.caching == immutable && !until.IsZero() {
		h.Set("Expires", until.UTC().Format(http.TimeFormat)) // stays true behind a cache that sends no Age
	}
	x.tagForPurge()
	h["Etag"] = []string{`"` + x.etagPrefix + f.digest.String() + `"`}
	h["Accept-Ranges"] = byteRanges
	h["Content-Length"] = []string{strconv.Itoa(f.body.size())}
	x.unanswered.remove(x)
	x.logReply(http.StatusOK)
	limitSendTime(w, f.body.size())

	switch _, isPart := wantedRanges(r); {
	case isPart || r.Header["If-None-Match"] != nil || r.Header["If-Match"] != nil:
		http.ServeContent(uncachedErrors{w, &x.logged.Status}, forServeContent(r, f.body.size()), "", time.Time{}, f.body.reader())
	case r.Method == http.MethodGet:
		writeBody(w, r, f.body)
	}
}

// tagForPurge sets the headers by which CDNs purge a title.
func (x *exchange) tagForPurge() {
	tag, h := []string{"title:" + string(x.title.ID.Base())}, x.w.Header()
	h["Cache-Tag"], h["Surrogate-Key"] = tag, tag
}

// uncachedErrors keeps caches from storing the refusals of http.ServeContent.
type uncachedErrors struct {
	http.ResponseWriter
	status *int // is told which it chose
}

func (w uncachedErrors) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.Header()["Cache-Control"] = neverStore
		w.Header().Del("Content-Length")
	}
	*w.status = status
	w.ResponseWriter.WriteHeader(status)
}
