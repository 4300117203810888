//go:build libav

package libav

// #include "libav.h"
import "C"

import (
	"fmt"
	"strings"
)

// Graph is a chain of filters.
type Graph struct {
	c            *C.AVFilterGraph
	source, sink *C.AVFilterContext
}

// NewGraph makes filters, written as for ffmpeg's -vf or -af, for frames like the given one. The
// times of pictures count pictures, and those of audio count samples. So many threads may share a picture.
func NewGraph(like *Frame, filters string, threads int) (*Graph, error) {
	var chain string
	if g := like.Geometry(); g.Width > 0 {
		chain = fmt.Sprintf("sws_flags=bicubic+accurate_rnd+bitexact;buffer@in=video_size=%dx%d:pix_fmt=%d:time_base=1/1:frame_rate=1,%s,buffersink@out",
			g.Width, g.Height, g.Format, filters)
	} else {
		chain = fmt.Sprintf("abuffer@in=sample_rate=%d:time_base=1/%[1]d:sample_fmt=%s:channel_layout='%s',%s,abuffersink@out",
			like.SampleRate(), like.SampleFormat(), strings.Replace(like.Layout(), " channels", "C", 1), filters)
	}
	g := &Graph{c: C.avfilter_graph_alloc()}
	g.c.nb_threads = C.int(threads)
	var inputs, outputs *C.AVFilterInOut
	err := check(C.avfilter_graph_parse2(g.c, text(chain), &inputs, &outputs))
	C.avfilter_inout_free(&inputs)
	C.avfilter_inout_free(&outputs)
	if err == nil {
		err = check(C.avfilter_graph_config(g.c, nil))
	}
	if err != nil {
		g.Close()
		return nil, fmt.Errorf("set up the filters %s: %w", filters, err)
	}
	g.source, g.sink = g.find("buffer@in"), g.find("buffersink@out")
	return g, nil
}

func (g *Graph) find(name string) *C.AVFilterContext {
	if filter := C.avfilter_graph_get_filter(g.c, text(name)); filter != nil {
		return filter
	}
	return C.avfilter_graph_get_filter(g.c, text("a"+name))
}

// Filter takes a frame, which stays the caller's, or nil at the end, and gives the frames that are ready.
func (g *Graph) Filter(f *Frame) (frames []*Frame, err error) {
	if f == nil {
		f = &Frame{}
	}
	code := C.av_buffersrc_add_frame_flags(g.source, f.c, C.AV_BUFFERSRC_FLAG_KEEP_REF)
	for code >= 0 {
		out := newFrame()
		code = C.av_buffersink_get_frame(g.sink, out.c)
		if code < 0 {
			out.Free()
		} else {
			frames = append(frames, out)
		}
	}
	if code == C.WICK_AGAIN || code == C.WICK_EOF {
		return frames, nil
	}
	for _, out := range frames {
		out.Free()
	}
	return nil, check(code)
}

// Close frees the filters.
func (g *Graph) Close() {
	c := g.c
	C.avfilter_graph_free(&c)
}
