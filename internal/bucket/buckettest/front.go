package buckettest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// Fault is how a Front misbehaves.
type Fault int32

// The faults. Garbling, Dropping, TimingOut and Holding spare what lies in a folder whose name starts with a dot.
const (
	Healthy     Fault = iota
	Refusing          // it answers 503
	Hanging           // it answers nothing until the fault ends
	Garbling          // it flips a bit of what is read
	Dropping          // it acknowledges writes, and stores nothing
	Denying           // it denies everything
	Keeping           // it denies deletes
	Secretive         // it denies questions about versions
	Suspended         // likewise, and as on AWS once versioning is suspended, a write names no version and a read names "null"
	Versionless       // it gives each write a version, and has no call to list any
	Google            // it has Google's dialect for versions, and denies the question whether it keeps any
	Locking           // it takes no write without a checksum
	Narrow            // writes share a link, which takes narrowWrite for each
	TimingOut         // it answers one write with 504, as a gateway does that still passes it on, and is then sound
	Holding           // it answers each upload with 504, and passes it on only at Deliver
	HoldingAll        // likewise, and each placeholder too
	Unrouted          // it answers requests about a whole bucket with a plain 404, as a gateway does
)

const narrowWrite = 300 * time.Millisecond

// Front stands before a Server, as a bucket that is far away and can fail.
type Front struct {
	*Server // its Client does not pass through the front
	URL     string
	fault   atomic.Int32
	writing atomic.Int64 // over the narrow link
	puts    atomic.Int64 // under way
	proxy   http.Handler

	refusesConditions atomic.Bool
	mu                sync.Mutex
	held              []*http.Request
	counts            map[string]int
	reads             []time.Duration
}

// Front starts one for the length of a test. It delays every request by latency.
func (s *Server) Front(t testing.TB, latency time.Duration) *Front {
	target, err := url.Parse(s.URL)
	require.NoError(t, err)
	f := &Front{Server: s, counts: map[string]int{}}
	suffers := func(r *http.Request, fault Fault, method string) bool {
		return f.has(fault) && r.Method == method && !strings.Contains(r.URL.Path, "/.")
	}
	proxy := httputil.NewSingleHostReverseProxy(target) // which keeps the Host that was signed
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: 64}
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	proxy.ModifyResponse = func(reply *http.Response) error {
		f.nameVersion(reply)
		if !suffers(reply.Request, Garbling, http.MethodGet) || reply.ContentLength <= 0 {
			return nil
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		if err == nil {
			body[len(body)/2] ^= 1
		}
		reply.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	f.proxy = proxy
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.count(r) == http.MethodGet {
			defer f.timeRead(time.Now())
		}
		if r.Method == http.MethodPut {
			f.puts.Add(1)
			defer f.puts.Add(-1)
		}
		for time.Sleep(latency); f.has(Hanging) && r.Context().Err() == nil; {
			time.Sleep(10 * time.Millisecond)
		}
		if suffers(r, Narrow, http.MethodPut) && isUpload(r) && !f.crossNarrowLink(r) {
			return
		}
		aboutVersions := r.URL.Query().Has("versions") || r.URL.Query().Has("versioning")
		switch {
		case f.has(Google) && f.serveAsGoogle(w, r):
		case f.refusesConditions.Load() && r.Method == http.MethodPut && r.Header.Get("If-Match")+r.Header.Get("If-None-Match") != "":
			refuse(w, http.StatusNotImplemented, minio.NotImplemented, "Not implemented")
		case suffers(r, Holding, http.MethodPut) && isUpload(r), suffers(r, HoldingAll, http.MethodPut):
			f.hold(r)
			w.WriteHeader(http.StatusGatewayTimeout)
		case f.has(Versionless) && aboutVersions:
			refuse(w, http.StatusNotImplemented, minio.NotImplemented, "Not implemented")
		case f.has(Locking) && r.Method == http.MethodPut && r.Header.Get("Content-MD5") == "":
			refuse(w, http.StatusBadRequest, "InvalidRequest", "Content-MD5 is required")
		case suffers(r, TimingOut, http.MethodPut) && f.fault.CompareAndSwap(int32(TimingOut), int32(Healthy)):
			_, _ = io.Copy(io.Discard, r.Body) // the sender notices if this fails
			w.WriteHeader(http.StatusGatewayTimeout)
		case f.has(Unrouted) && !strings.Contains(strings.Trim(r.URL.Path, "/"), "/"):
			http.NotFound(w, r)
		case f.has(Refusing):
			w.WriteHeader(http.StatusServiceUnavailable)
		case f.has(Denying),
			f.has(Keeping) && r.Method == http.MethodDelete,
			f.has(Keeping) && r.URL.Query().Has("delete"),
			f.has(Secretive) && aboutVersions,
			f.has(Suspended) && aboutVersions:
			refuse(w, http.StatusForbidden, minio.AccessDenied, "Access Denied")
		case !strings.HasPrefix(r.URL.Path, "/"+Bucket): // SeaweedFS would make it
			refuse(w, http.StatusNotFound, minio.NoSuchBucket, "The specified bucket does not exist")
		case suffers(r, Dropping, http.MethodPut):
			_, _ = io.Copy(io.Discard, r.Body) // the sender notices if this fails
			w.Header().Set("ETag", `"dropped"`)
		default:
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() {
		f.Fail(Healthy)
		server.Close()
	})
	f.URL = server.URL
	return f
}

// Counts has these kinds of request beside the methods. A PUT is then one of a placeholder.
const (
	Upload  = "upload"
	Listing = "listing"
)

// PlaceholderSize is that of the bytes which an archive writes first, to hold an object's place.
const PlaceholderSize = 5

func isUpload(r *http.Request) bool {
	return r.Method == http.MethodPut && r.ContentLength > PlaceholderSize
}

func (f *Front) count(r *http.Request) (kind string) {
	kind = r.Method
	switch {
	case strings.Contains(r.URL.Path, "/."):
		return ""
	case isUpload(r):
		kind = Upload
	case r.Method == http.MethodGet && r.URL.RawQuery != "":
		kind = Listing
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.counts[kind]++
	return kind
}

func (f *Front) timeRead(began time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reads = append(f.reads, time.Since(began))
}

// Reads gives how long each read of an object has taken, in the order of their ends.
func (f *Front) Reads() []time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.reads)
}

// Counts gives the number of requests so far by kind, without those for a folder whose name starts with a dot.
func (f *Front) Counts() map[string]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.counts)
}

// RefuseConditions makes the bucket one that has no conditional writes, whatever its fault.
func (f *Front) RefuseConditions() { f.refusesConditions.Store(true) }

func (f *Front) hold(r *http.Request) {
	body, _ := io.ReadAll(r.Body) // the bucket refuses a short one
	late := r.Clone(context.Background())
	late.Body = io.NopCloser(bytes.NewReader(body))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.held = append(f.held, late)
}

// Deliver passes on the writes that were held, and gives the statuses of the bucket's answers.
func (f *Front) Deliver() (statuses []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.held {
		answer := httptest.NewRecorder()
		f.proxy.ServeHTTP(answer, r)
		statuses = append(statuses, answer.Code)
	}
	f.held = nil
	return statuses
}

// nameVersion gives a reply the header that the store would.
func (f *Front) nameVersion(reply *http.Response) {
	const header = "X-Amz-Version-Id"
	switch {
	case f.has(Versionless):
		reply.Header.Set(header, "7")
	case f.has(Suspended) && reply.Request.Method != http.MethodPut:
		reply.Header.Set(header, "null")
	case f.has(Suspended), f.has(Google):
		reply.Header.Del(header)
	}
}

// crossNarrowLink reports whether a write got through before its sender gave up.
func (f *Front) crossNarrowLink(r *http.Request) bool {
	const step = 10 * time.Millisecond
	body, _ := io.ReadAll(r.Body) // only then does the server notice a hang-up; the bucket refuses a short one
	r.Body = io.NopCloser(bytes.NewReader(body))
	f.writing.Add(1)
	defer f.writing.Add(-1)
	for left := narrowWrite; left > 0 && r.Context().Err() == nil; left -= step / time.Duration(f.writing.Load()) {
		time.Sleep(step)
	}
	return r.Context().Err() == nil
}

func refuse(w http.ResponseWriter, status int, code, message string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%s</Message></Error>", code, message)
}

func (f *Front) has(fault Fault) bool { return Fault(f.fault.Load()) == fault }

// Settled reports whether no write is under way.
func (f *Front) Settled() bool { return f.puts.Load() == 0 }

// Fail sets the fault, in place of the last.
func (f *Front) Fail(fault Fault) { f.fault.Store(int32(fault)) }

// Env is the variables that lead a node to this front and to no other server.
func (f *Front) Env() []string { return (&Server{URL: f.URL}).Env() }

// Connect gives a client that passes through the front.
func (f *Front) Connect() (*minio.Client, error) {
	return minio.New(strings.TrimPrefix(f.URL, "http://"), &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: region})
}

// List gives the sizes of the objects under a prefix, by key.
func (s *Server) List(prefix string) map[string]int64 {
	s.t.Helper()
	sizes := map[string]int64{}
	for object := range s.Client.ListObjectsIter(s.t.Context(), Bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}) {
		require.NoError(s.t, object.Err)
		sizes[object.Key] = object.Size
	}
	return sizes
}
