//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
	"github.com/wick-cluster/wick/test/harness"
)

// transcoder is the usual design of a home media server, to compare wick with. Each viewer has one ffmpeg, which is
// started again for a seek or another rendition, and paused while it is ahead of the viewer's requests.
type transcoder struct {
	*httptest.Server
	library *library
	dir     string
	stop    context.CancelFunc

	mu       sync.Mutex
	sessions int
	jobs     map[string]*job // by session
}

// A job is one ffmpeg, which writes numbered segments into a folder.
type job struct {
	*harness.Cmd
	rendition media.Rendition
	asked     int // the newest segment that its viewer wanted
}

const (
	segmentsAhead = 2
	pollEvery     = 20 * time.Millisecond
)

func newTranscoder(l *library, dir string) *transcoder {
	ctx, stop := context.WithCancel(context.Background())
	t := &transcoder{library: l, dir: dir, stop: stop, jobs: map[string]*job{}}
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("/titles/{id}/master.m3u8", t.serveMaster)
	mux.HandleFunc("/titles/{id}/{session}/{rendition}/index.m3u8", servePlaylist)
	mux.HandleFunc("/titles/{id}/{session}/{rendition}/init", func(http.ResponseWriter, *http.Request) {}) // MPEG-TS needs none
	mux.HandleFunc("/titles/{id}/{session}/{rendition}/{index}", t.serveSegment)
	t.Server = httptest.NewServer(mux)
	go func() {
		for sleep.For(ctx, 5*pollEvery) {
			t.eachJob((*job).throttle)
		}
	}()
	return t
}

func (t *transcoder) close() {
	t.stop()
	t.Close()
	t.eachJob((*job).end)
}

func (t *transcoder) eachJob(do func(*job)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, j := range t.jobs {
		do(j)
	}
}

func (t *transcoder) serveMaster(w http.ResponseWriter, _ *http.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sessions++
	fmt.Fprintln(w, "#EXTM3U")
	for _, r := range []media.Rendition{media.R720, media.R360, media.R480, media.R1080} { // in wick's order
		fmt.Fprintf(w, "#EXT-X-STREAM-INF:BANDWIDTH=%d\n%d/%s/index.m3u8\n", r.Bitrate()*11/10, t.sessions, r)
	}
}

func servePlaylist(w http.ResponseWriter, _ *http.Request) {
	fmt.Fprintln(w, "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MAP:URI=\"init\"")
	for index := range int(length.Truncate(clipLength) / media.SegmentLength) {
		fmt.Fprintf(w, "#EXTINF:4,\n%d\n", index)
	}
	fmt.Fprintln(w, "#EXT-X-ENDLIST")
}

func (t *transcoder) serveSegment(w http.ResponseWriter, r *http.Request) {
	title, titleErr := titleNumber(r.PathValue("id"))
	rendition, renditionErr := media.ParseRendition(r.PathValue("rendition"))
	index, indexErr := strconv.Atoi(r.PathValue("index"))
	if errors.Join(titleErr, renditionErr, indexErr) != nil {
		http.NotFound(w, r)
		return
	}
	path, err := t.order(r.PathValue("session"), title, rendition, index)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	body, err := os.ReadFile(path)
	for err != nil && sleep.For(r.Context(), pollEvery) {
		body, err = os.ReadFile(path)
	}
	w.Header().Set("ETag", `"`+media.Sum(body).String()+`"`)
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // the viewer may have left
}

// order makes sure that a session's ffmpeg is on its way to a segment, and returns where that will be.
func (t *transcoder) order(session string, title int, r media.Rendition, index int) (path string, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	j := t.jobs[session]
	if j != nil && !j.reaches(r, index) {
		j.end()
		j = nil
	}
	if j == nil {
		j, err = t.start(title, r, index)
		if err != nil {
			return "", err
		}
		t.jobs[session] = j
	}
	j.asked = index
	j.throttle()
	return j.path(index), nil
}

func (t *transcoder) start(title int, r media.Rendition, index int) (_ *job, err error) {
	input := []string{"-nostdin", "-v", "error", "-ss", fmt.Sprint(4 * index), "-i", t.library.source(title)}
	output := fmt.Sprintf("%s %s -force_key_frames expr:gte(t,n_forced*4) -c:a aac -b:a 128k -f hls -hls_time 4 -hls_flags temp_file "+
		"-start_number %d -hls_segment_filename %%d.ts index.m3u8", scaleOptions(r), x264Options(r), index)
	j := &job{Cmd: harness.Command("ffmpeg", append(input, strings.Fields(output)...)...), rendition: r}
	j.Dir, err = os.MkdirTemp(filepath.Split(t.dir))
	if err != nil {
		return nil, err
	}
	if err := j.Start(); err != nil {
		return nil, err
	}
	go func() { _ = j.Wait() }() // most are killed
	return j, nil
}

func (j *job) reaches(r media.Rendition, index int) bool {
	return r == j.rendition && index >= j.asked && index <= j.asked+1
}

func (j *job) path(index int) string { return filepath.Join(j.Dir, fmt.Sprint(index, ".ts")) }

func (j *job) throttle() {
	signal := syscall.SIGCONT
	if _, err := os.Stat(j.path(j.asked + segmentsAhead)); err == nil {
		signal = syscall.SIGSTOP
	}
	_ = j.Process.Signal(signal) // it may have reached the end
}

func (j *job) end() { _ = j.Process.Kill() } // it may have reached the end
