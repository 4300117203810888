//go:build libav

// Package engine is the inside of wick-encoder: a process that makes one part after another for its
// node, and keeps its memory, its demuxers and its decoder between them.
//
// At import, package probe examines a source and writes its recipe. To make a part of video, package demux
// reads the packets, package decode turns them into pictures, and package video scales and encodes those.
// Packages audio, subtitles and remux make the other kinds of track. All calls to FFmpeg's libraries and
// x264 go through package libav.
//
// In these packages a picture is one image of the source, and a title's frame is one image of the output.
// They need not match one to one, as when the source is interlaced or has another rate.
package engine

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/audio"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/decoders"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/probe"
	"github.com/wick-cluster/wick/internal/engine/remux"
	"github.com/wick-cluster/wick/internal/engine/subtitles"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// names has a row for each build that titles may need, oldest first: its version of recipe, and tests of what
// it uses of the libraries beyond the row before. No row may change once a title has been imported by it.
var names = []struct {
	version int
	tests   []func(io.Writer) error
}{
	{2, []func(io.Writer) error{video.SelfTest, audio.SelfTest}},
	{3, []func(io.Writer) error{video.TuningTest, subtitles.SelfTest}},
	{4, nil},
	{4, []func(io.Writer) error{decoders.SelfTest}},
	{5, []func(io.Writer) error{decoders.NamedTest, video.ScalerTest}},
	{6, []func(io.Writer) error{video.QuickTest}},
	{7, nil},
	{8, nil},
	{9, nil},
	{10, nil},
}

// Builds names this program with the libraries that it has loaded, once for each row of names:
// by its version, FFmpeg's release, and what it makes of fixed pictures and audio.
func Builds() (builds []string, _ error) {
	if err := decoders.Check(); err != nil {
		return nil, err
	}
	hash := sha256.New()
	for _, name := range names {
		for _, test := range name.tests {
			if err := test(hash); err != nil {
				return nil, fmt.Errorf("the test encode failed: %w", err)
			}
		}
		builds = append(builds, fmt.Sprintf("%s%d/%s/%.6x", recipe.BuildPrefix, name.version, libav.Release(), hash.Sum(nil)))
	}
	return builds, nil
}

// leastProcessors is more than a job on a few cores has goroutines inside the codecs at once. Each holds one of Go's
// processors until the monitor thread takes it back, and that thread sleeps for 10 ms at a time (libav/monitor.c).
const leastProcessors = 16

// Serve does a node's jobs until it hangs up. The process must have entered the sandbox.
func Serve(conn *wire.Conn) error {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), leastProcessors))
	builds, err := Builds()
	if err != nil {
		return err
	}
	if err := conn.Send(wire.Message{Hello: &wire.Hello{Version: wire.Version, Build: builds[0], Newer: builds[1:], Confined: true, KnowsForms: true}}); err != nil {
		return err
	}
	e := engine{conn: conn}
	for {
		var job wire.Job
		if err := conn.Receive(&job); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		result, err := e.do(&job)
		if libav.Starved() {
			err = shortage()
		}
		if err != nil {
			result = wire.Result{Error: err.Error(), Fault: errors.Is(err, encode.ErrSource) || errors.Is(err, libav.ErrMemory)}
			_, result.Unmet = errors.AsType[encode.Unmet](err)
		}
		if err := conn.Send(wire.Message{Done: &result}); err != nil {
			return err
		}
		runtime.GC() // while no one waits, so that the next job finds the heap small
		e.tidyHeap(&job)
	}
}

// MaxMemory is what a process may take. It is ample for 8K on all of a decoder's threads.
const MaxMemory = 12 << 30

// shortage is the error of a job in which an allocation failed, whatever it made. The node then ends the
// process. The source is to blame only if that has come anywhere near its own limit.
func shortage() error {
	var used syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &used) == nil && used.Maxrss<<10 > MaxMemory/2 {
		return libav.ErrMemory
	}
	return errors.New("the machine is short of memory")
}

// engine is what is kept between jobs. The pictures and the other tracks may be of different sources.
type engine struct {
	conn    *wire.Conn
	reading sync.Mutex

	decoder   *decode.Decoder
	decoderOf string
	files     demux.Files
	filesOf   string

	swollen bool // its heap has grown for many threads
}

// tidyHeap gives back the memory of wide jobs once the process has settled down to narrow ones, and speeds up the rest.
func (e *engine) tidyHeap(job *wire.Job) {
	if e.decoder == nil {
		return
	}
	const narrow = 2
	wide := job.Width > narrow || e.decoder.Threads() > narrow
	if e.swollen && !wide {
		libav.TrimHeap()
	}
	if !wide {
		go libav.UseHugePages()
	}
	e.swollen = wide
}

func (e *engine) do(job *wire.Job) (result wire.Result, err error) {
	if job.Reserve > 0 {
		libav.Reserve(job.Reserve)
		return result, nil
	}
	if job.TestsForm != media.Quick {
		return result, TestForm(job.TestsForm)
	}
	source := &remote{turn: &e.reading, conn: e.conn, size: job.Size}
	if job.Plan == nil {
		if job.Reads < recipe.Version {
			return result, errors.New("wick-encoder is newer than this node's wick, which could not read its plans: upgrade wick")
		}
		if job.Addition != nil {
			result.Plan, result.Notes, err = probe.Tracks(source, job.Addition)
			return result, err
		}
		result.Plan, result.Notes, err = probe.Plan(source, job.Sidecars, job.Options)
		if err != nil { // the node overrules this if a read has failed, and Serve if memory ran out
			return result, encode.Fault("%w", err)
		}
		return result, nil
	}
	r, err := recipe.Of(job.Plan)
	if err != nil {
		return result, err
	}
	if job.Stills != nil {
		return e.makeStills(job, source, r)
	}
	key := media.Key{Rendition: job.Goals[0].Rendition, Index: job.Index}
	isVideo := key.Rendition.Kind() == media.Video
	if isVideo && !r.Rungs[key.Rendition.Quick()].Method.Copied {
		if e.decoderOf != job.Source {
			if e.decoder != nil {
				go e.decoder.Close() // the job need not wait for that
			}
			e.decoder, e.decoderOf = decode.New(source, r), job.Source
		}
		j := video.Job{Plan: job.Plan, Recipe: r, Width: job.Width, Partial: !job.EndsSegment()}
		for _, goal := range job.Goals {
			j.Parts = append(j.Parts, video.Part{Span: job.Span(goal), Rendition: goal.Rendition})
		}
		gops, err := e.encodeGoals(job, j)
		for i, samples := range gops {
			result.Outputs = append(result.Outputs, wire.Output{Rendition: j.Parts[i].Rendition, First: j.Parts[i].Span.First, Samples: samples})
		}
		result.KeepsDecoder = e.decoder.Threads() > 0
		span := job.Plan.Segment(job.Index)
		if from := job.Plan.Time(span.First); e.decoder.Blank(r.Origin+from, r.Origin+job.Plan.Time(span.First+span.Count)) {
			result.Notes = []string{fmt.Sprintf("its picture freezes in the segment at %s, where the file holds only zeros", from.Round(time.Second))}
		}
		return result, err
	}

	if e.filesOf != job.Source {
		e.files.Close()
		e.files.Source, e.filesOf = source, job.Source
	}
	if isVideo {
		result.Outputs, err = copyVideo(&e.files, r, job)
		return result, err
	}
	out := wire.Output{Rendition: key.Rendition, First: job.Span(job.Goals[0]).First}
	if key.Rendition.Kind() == media.Audio {
		out.Samples, result.Notes, err = audio.Encode(&e.files, job.Plan, r, key)
	} else {
		out.Text, result.Cues, err = subtitles.Encode(&e.files, r, job)
	}
	result.Outputs, result.Whole = []wire.Output{out}, job.Whole
	return result, err
}

// copyVideo makes the parts of a copied rung. They share out a segment's pictures in the order of decoding.
func copyVideo(files *demux.Files, r *recipe.Recipe, job *wire.Job) (outputs []wire.Output, _ error) {
	samples, err := remux.Video(files, job.Plan, r, job.Index)
	if err != nil {
		return nil, err
	}
	for _, goal := range job.Goals {
		span := job.Span(goal)
		first := min(len(samples), int(span.First-job.Plan.Segment(job.Index).First))
		end := min(len(samples), first+int(span.Count))
		outputs = append(outputs, wire.Output{Rendition: goal.Rendition, First: span.First, Samples: samples[first:end]})
	}
	return outputs, nil
}
