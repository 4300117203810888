package source

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// longestRequest ends a reply that trickles.
const longestRequest = time.Minute

func newClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 4*readsAtOnce, 2*readsAtOnce
	// HTTP/2 would put all reads on one connection, at one connection's speed.
	transport.Protocols, transport.TLSClientConfig = new(http.Protocols), nil
	transport.Protocols.SetHTTP1(true)
	return &http.Client{Transport: transport, Timeout: longestRequest, CheckRedirect: sameOrigin}
}

func sameOrigin(next *http.Request, earlier []*http.Request) error {
	if first := earlier[0].URL; next.URL.Scheme != first.Scheme || next.URL.Host != first.Host || len(earlier) > 5 || !mayFollow(next.Context(), next.URL) {
		return http.ErrUseLastResponse
	}
	return nil
}

// remote is the store at a URL.
type remote struct {
	client *http.Client
	url    string
}

var errSilent = errors.New("the server does not answer")

func (r remote) read(ctx context.Context, offset, count int64, silence time.Duration) (piece, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(silence, func() { cancel(errSilent) })
	defer watchdog.Stop()

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url, nil)
	if err != nil {
		return piece{}, lasting("the URL is malformed")
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+count-1))
	reply, err := r.client.Do(request)
	if err != nil {
		err = errors.Unwrap(err) // the wrapper quotes the URL, secrets and all
		if errors.As(err, new(*tls.CertificateVerificationError)) {
			return piece{}, lasting("%w", err)
		}
		return piece{}, brief("%v", err)
	}
	defer reply.Body.Close()
	size, err := sizeOf(reply, offset, count)
	if err != nil {
		return piece{}, err
	}
	data := make([]byte, max(0, min(count, size-offset)))
	if _, err := io.ReadFull(watched{reply.Body, watchdog, silence}, data); err != nil {
		return piece{}, brief("the server broke off its reply: %v", err)
	}
	return piece{data: data, version: versionIn(reply.Header, size)}, nil
}

// watched is a body that winds a watchdog back with each read.
type watched struct {
	body     io.Reader
	watchdog *time.Timer
	silence  time.Duration
}

func (w watched) Read(p []byte) (int, error) {
	w.watchdog.Reset(w.silence)
	return w.body.Read(p)
}

// sizeOf gives the whole file's size, if the reply is the one that was asked for.
func sizeOf(reply *http.Response, offset, count int64) (size int64, _ error) {
	code, span := reply.StatusCode, reply.Header.Get("Content-Range")
	switch {
	case code == http.StatusPartialContent:
		var first, last int64
		_, err := fmt.Sscanf(span, "bytes %d-%d/%d", &first, &last, &size)
		if err != nil || first != offset || size <= offset || last != min(offset+count, size)-1 {
			return 0, lasting("the server sent another range than the one asked for")
		}
		return size, nil
	case code == http.StatusRequestedRangeNotSatisfiable:
		_, _ = fmt.Sscanf(span, "bytes */%d", &size) // not every server says how much shorter it is
		return min(size, offset), nil
	case code == http.StatusOK && reply.ContentLength == 0:
		return 0, nil
	case code == http.StatusOK:
		return 0, lasting("the server does not serve byte ranges")
	case code/100 == 3:
		return 0, lasting("the server redirects elsewhere: import the final URL")
	}
	blame := lasting
	if briefStatus(code) {
		blame = brief
	}
	return 0, blame("the server answered %d %s", code, http.StatusText(code))
}

func briefStatus(code int) bool {
	return code/100 == 5 || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout
}

func versionIn(header http.Header, size int64) version {
	tag, modified := header.Get("ETag"), header.Get("Last-Modified")
	v := version{size: size, stamp: "undated", mark: tag + modified}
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
