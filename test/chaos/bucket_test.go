//go:build linux

package chaos

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// ailment is how a bucket misbehaves.
type ailment int

const (
	sound ailment = iota
	refusing
	hanging
	holdingWrites // it answers half of the writes with 504, and stores those only at deliver
)

// bucket is as much of S3 as an archive uses, in memory, since no real one runs on simulated time. It keeps no
// versions, checks no signatures, and gives each listing on one page.
type bucket struct {
	mu      sync.Mutex
	ailment ailment
	objects map[string][]byte
	writes  int
	held    []func() int
}

func etagOf(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }

func (b *bucket) ail(a ailment) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ailment = a
}

func (b *bucket) has(a ailment) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ailment == a
}

// deliver stores the held writes whose conditions hold now. It goes through them twice, so that each comes after every other.
func (b *bucket) deliver() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range 2 {
		b.held = slices.DeleteFunc(b.held, func(write func() int) bool { return write() == http.StatusOK })
	}
	b.held = nil
}

// largestOf is the size of the largest object of a title.
func (b *bucket) largestOf(id string) (size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, body := range b.objects {
		if strings.Contains(key, "/"+id+"~") {
			size = max(size, len(body))
		}
	}
	return size
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	for b.has(hanging) && r.Context().Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil || r.Context().Err() != nil {
		panic(http.ErrAbortHandler)
	}
	_, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	status, reply := b.answer(r, key, body, w.Header())
	if code := map[int]string{http.StatusNotFound: "NoSuchKey", http.StatusPreconditionFailed: "PreconditionFailed"}[status]; code != "" {
		reply = []byte("<Error><Code>" + code + "</Code></Error>")
	}
	w.Header().Set("Content-Length", fmt.Sprint(len(reply)))
	w.WriteHeader(status)
	_, _ = w.Write(reply) // the node notices
}

func (b *bucket) answer(r *http.Request, key string, body []byte, header http.Header) (status int, reply []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	query := r.URL.Query()
	switch {
	case b.ailment == refusing:
		return http.StatusServiceUnavailable, nil
	case query.Has("location"):
		return http.StatusOK, []byte("<LocationConstraint/>")
	case query.Has("versions"), query.Has("versioning"):
		return http.StatusNotImplemented, nil
	case query.Has("delete"):
		var request struct{ Object []struct{ Key string } }
		_ = xml.Unmarshal(body, &request) // a listing shows what stays
		for _, o := range request.Object {
			delete(b.objects, o.Key)
		}
		return http.StatusOK, []byte("<DeleteResult/>")
	case key == "":
		return http.StatusOK, b.list(query.Get("prefix"), query.Get("delimiter") != "")
	case r.Method == http.MethodDelete:
		delete(b.objects, key)
		return http.StatusNoContent, nil
	case r.Method == http.MethodPut:
		header.Set("ETag", etagOf(body))
		return b.put(key, body, r.Header.Get("If-Match"), r.Header.Get("If-None-Match") != ""), nil
	}
	object, exists := b.objects[key]
	if !exists {
		return http.StatusNotFound, nil
	}
	header.Set("ETag", etagOf(object))
	header.Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	return http.StatusOK, object
}

func (b *bucket) put(key string, body []byte, ifMatch string, ifAbsent bool) (status int) {
	write := func() int {
		old, exists := b.objects[key]
		switch {
		case ifMatch != "" && !exists:
			return http.StatusNotFound
		case ifMatch != "" && ifMatch != etagOf(old), ifAbsent && exists:
			return http.StatusPreconditionFailed
		}
		b.objects[key] = body
		return http.StatusOK
	}
	b.writes++
	if b.ailment == holdingWrites && b.writes%2 == 0 && !strings.Contains(key, "/.") {
		b.held = append(b.held, write)
		return http.StatusGatewayTimeout
	}
	return write()
}

func (b *bucket) list(prefix string, byFolder bool) []byte {
	out, last := bytes.NewBufferString("<ListBucketResult>"), ""
	for _, key := range slices.Sorted(maps.Keys(b.objects)) {
		rest, isUnder := strings.CutPrefix(key, prefix)
		folder, _, isDeeper := strings.Cut(rest, "/")
		switch {
		case !isUnder:
		case !byFolder || !isDeeper:
			fmt.Fprintf(out, "<Contents><Key>%s</Key><Size>%d</Size></Contents>", key, len(b.objects[key]))
		case folder != last:
			fmt.Fprintf(out, "<CommonPrefixes><Prefix>%s%s/</Prefix></CommonPrefixes>", prefix, folder)
			last = folder
		}
	}
	return append(out.Bytes(), "</ListBucketResult>"...)
}
