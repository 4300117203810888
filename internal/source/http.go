package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptrace"
	"regexp"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/bucket"
)

const (
	// longestRequest, for each block that was asked for, ends a reply that trickles.
	longestRequest = time.Minute
	// maxHeader bounds a reply's header, of which the cache keeps a part with each block.
	maxHeader  = 64 << 10
	maxRefusal = 16 << 10
	// maxVersionID is S3's own limit.
	maxVersionID = 1024
)

func newClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 4*readsAtOnce, 2*readsAtOnce
	transport.MaxResponseHeaderBytes = maxHeader
	// HTTP/2 would put all reads on one connection, at one connection's speed.
	transport.Protocols, transport.TLSClientConfig = new(http.Protocols), nil
	transport.Protocols.SetHTTP1(true)
	return &http.Client{Transport: transport, CheckRedirect: sameOrigin}
}

func sameOrigin(next *http.Request, earlier []*http.Request) error {
	if first := earlier[0].URL; next.URL.Scheme != first.Scheme || next.URL.Host != first.Host || len(earlier) > 5 || !mayFollow(next.Context(), next.URL) {
		return http.ErrUseLastResponse
	}
	next.URL.User = cmp.Or(next.URL.User, earlier[0].URL.User) // Go keeps the password only for a relative redirect
	return nil
}

// remote is the store at a URL.
type remote struct {
	client *http.Client
	url    string
	within Prefixes
}

var errSilent = errors.New("the server does not answer")

// errMisfit marks an answer that neither refuses a range nor has it, as a cache gives while it fills.
var errMisfit = errors.New("the server")

// read goes on where a reply ends, since a server may send less than it was asked for.
func (r remote) read(ctx context.Context, offset, count int64, silence time.Duration) (piece, error) {
	p, err := r.request(ctx, offset, count, silence)
	for got := int64(len(p.data)); err == nil && got < min(count, p.size-offset); got = int64(len(p.data)) {
		var more piece
		more, err = r.request(ctx, offset+got, count-got, silence)
		if err != nil {
			break
		}
		v, steady := common(p.version, more.version)
		switch {
		case more.size != p.size:
			return piece{}, errUnsteady
		case !steady || more.id != p.id:
			v = version{size: p.size, stamp: "of several versions"}
		}
		p = piece{data: append(p.data, more.data...), version: v, page: p.page}
	}
	return p, err
}

// Forbidden reports whether a store has refused access, which says nothing of the file. A policy, a KMS key or a mode
// that was changed by mistake is soon changed back. An object that was moved to cold storage gets a 403 too, but lasts.
func Forbidden(err error) bool {
	answer, _ := errors.AsType[refusal](err)
	if answer.Code == "InvalidObjectState" {
		return false
	}
	if strings.HasPrefix(answer.Code, "KMS.") && answer.status == http.StatusBadRequest {
		return true
	}
	return answer.status == http.StatusUnauthorized || answer.status == http.StatusForbidden || errors.Is(err, fs.ErrPermission)
}

func (r remote) request(ctx context.Context, offset, count int64, silence time.Duration) (piece, error) {
	ctx, stop := context.WithTimeout(ctx, longestRequest*time.Duration(blocksIn(count)))
	defer stop()
	ctx, cancel := context.WithCancelCause(r.within.keep(ctx))
	defer cancel(nil)
	watchdog := time.AfterFunc(silence, func() { cancel(errSilent) })
	defer watchdog.Stop()

	var reused bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { reused = c.Reused }})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url, nil)
	if err != nil {
		return piece{}, lasting("the URL is malformed")
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+count-1))
	sent := time.Now()
	reply, err := r.client.Do(request)
	if err != nil {
		if reused && errors.Is(context.Cause(ctx), errSilent) {
			r.client.CloseIdleConnections() // a firewall that forgot this one forgot them too, and each would cost a try
		}
		err = errors.Unwrap(err) // the wrapper quotes the URL, secrets and all
		if errors.As(err, new(*tls.CertificateVerificationError)) {
			return piece{}, lasting("%w", err)
		}
		return piece{}, brief("%v", err)
	}
	defer reply.Body.Close()
	var lag time.Duration // until the body's first byte, since headers may come with nothing behind them
	flows := func() {
		lag = cmp.Or(lag, time.Since(sent))
		noteBytes(ctx, lag)
	}
	p, err := pieceIn(reply, watched{reply.Body, watchdog, silence, flows}, offset, count)
	if err == nil {
		noteWholeReply(ctx)
	}
	p.page = err == nil && isPage(reply, p, offset)
	return p, err
}

func pieceIn(reply *http.Response, body io.Reader, offset, count int64) (piece, error) {
	if reply.StatusCode == http.StatusOK {
		return whole(reply, body, offset, count)
	}
	size, sent, err := sizeOf(reply, offset, count)
	if err != nil {
		return piece{}, err
	}
	data := make([]byte, sent)
	if _, err := io.ReadFull(body, data); err != nil {
		return piece{}, brief("the server broke off its reply: %v", err)
	}
	return piece{data: data, version: versionIn(reply.Header, size)}, nil
}

// isPage reports whether a piece begins as HTML, or a temporary redirect has led to HTML or to something too short.
func isPage(reply *http.Response, p piece, offset int64) bool {
	if offset == 0 && beginsAsHTML(p.data) {
		return true
	} else if reply.StatusCode != http.StatusRequestedRangeNotSatisfiable && !labelledPage(reply, p) {
		return false
	}
	for via := reply.Request.Response; via != nil; via = via.Request.Response {
		if temporary(via.StatusCode) {
			return true
		}
	}
	return false
}

var (
	// openingComments may run past the end of a piece.
	openingComments = regexp.MustCompile(`(?s)\A(\s*<!--.*?(-->|\z))+`)
	samiRoot        = regexp.MustCompile(`(?i)<sami[\s>]`)
)

// beginsAsHTML tells a page from subtitles in markup, which may open with a comment too, or be wrapped in HTML's tags.
func beginsAsHTML(data []byte) bool {
	data = data[len(openingComments.Find(data)):]
	return strings.HasPrefix(http.DetectContentType(data), "text/html") && !samiRoot.Match(data)
}

// labelledPage goes by the type only for a small file, since some servers call anything HTML.
func labelledPage(reply *http.Response, p piece) bool {
	return p.size <= blockSize && strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html")
}

func temporary(status int) bool {
	return status == http.StatusFound || status == http.StatusSeeOther || status == http.StatusTemporaryRedirect
}

// whole takes a reply with all of a file, which a server may send if the range covers it.
func whole(reply *http.Response, body io.Reader, offset, count int64) (piece, error) {
	errNoRanges := lasting("%w does not serve byte ranges", errMisfit)
	ignoresOffset := offset > 0 && reply.ContentLength != 0
	if reply.ContentLength > count || ignoresOffset {
		return piece{}, errNoRanges
	}
	data, err := io.ReadAll(io.LimitReader(body, count+1))
	switch size := int64(len(data)); {
	case err != nil:
		return piece{}, brief("the server broke off its reply: %v", err)
	case size > count:
		return piece{}, errNoRanges
	default:
		return piece{data: data, version: versionIn(reply.Header, size)}, nil
	}
}

// watched is a body that winds a watchdog back with each read.
type watched struct {
	body     io.Reader
	watchdog *time.Timer
	silence  time.Duration
	flows    func() // called whenever bytes have come
}

func (w watched) Read(p []byte) (int, error) {
	w.watchdog.Reset(w.silence)
	n, err := w.body.Read(p)
	if n > 0 {
		w.flows()
	}
	return n, err
}

// sizeOf gives the whole file's size and the reply's, if that begins the range that was asked for.
func sizeOf(reply *http.Response, offset, count int64) (size, sent int64, _ error) {
	code, span := reply.StatusCode, reply.Header.Get("Content-Range")
	switch code {
	case http.StatusPartialContent:
		var first, last int64
		_, err := fmt.Sscanf(span, "bytes %d-%d/%d", &first, &last, &size)
		if err != nil || first != offset || size <= offset || last < first || last >= min(offset+count, size) {
			return 0, 0, lasting("%w sent another range than the one asked for", errMisfit)
		}
		return size, last + 1 - first, nil
	case http.StatusRequestedRangeNotSatisfiable:
		_, _ = fmt.Sscanf(span, "bytes */%d", &size) // not every server says how much shorter it is
		return max(0, min(size, offset)), 0, nil
	}
	r := refusal{status: code, Region: reply.Header.Get("X-Amz-Bucket-Region")}
	_ = xml.NewDecoder(io.LimitReader(reply.Body, maxRefusal)).Decode(&r) // only a bucket explains itself so
	return 0, 0, r.blame()
}

// refusal is a server's answer that has none of the file, with the reason if it gave one as S3 does.
type refusal struct {
	status                int
	Code, Message, Region string
}

func (r refusal) Error() string {
	text := fmt.Sprintf("the server answered %d %s", r.status, http.StatusText(r.status))
	if r.Code != "" {
		text += fmt.Sprintf(": %.60s: %.300s", r.Code, r.Message)
	} else if r.status/100 == 3 {
		text = "the server redirects elsewhere: import the final URL"
	}
	if r.Region != "" {
		text += fmt.Sprintf(" (the bucket is in %.40s)", r.Region)
	}
	return text
}

// Is counts a temporary redirect as a misfit.
func (r refusal) Is(target error) bool {
	return target == errMisfit && temporary(r.status)
}

func (r refusal) blame() error {
	if r.status/100 == 5 || r.status == http.StatusTooManyRequests || r.status == http.StatusRequestTimeout || r.Code == "RequestTimeout" || r.Code == "TemporaryRedirect" {
		return brief("%w", r)
	}
	return lasting("%w", r)
}

func versionIn(header http.Header, size int64) version {
	tag, modified := header.Get("ETag"), header.Get("Last-Modified")
	v := version{size: size, stamp: "undated", validator: tag + modified}
	if !strings.HasPrefix(tag, "W/") {
		v.tag = tag
	} else if modified == "" {
		v.validator = "" // a weak tag may outlive an edit
	}
	if id := bucket.VersionIn(header).Name(); len(id) <= maxVersionID {
		v.id = id
	}
	if tag != "" {
		v.stamp = fmt.Sprintf("ETag %.100s", tag)
	} else if at, err := http.ParseTime(modified); err == nil {
		v.stamp = "modified " + at.Format(time.RFC3339)
	}
	// Many servers make an ETag of the time in whole seconds, too.
	if modified != "" && modified == header.Get("Date") {
		v.young = time.Second
	}
	return v
}
