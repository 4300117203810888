//go:build libav

package audio

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// lasting is how long a layout must be heard in all, since damage can pass for any.
const lasting = 500 * time.Millisecond

// analysis is what an import learns by decoding a stream.
type analysis struct {
	streamDecoder
	service libav.Disposition
	primers []recipe.Primer
	err     error // why no decoder opens

	metered bool // its channels may be pieces of a mix
	meters  []meter
	audible bool
	sound   recipe.TimeRange // from its first audible sample to its last
	// unusual says that a packet failed, or gave anything but a frame like those that wick serves.
	unusual bool

	codec libav.Stream
	dual  bool // the last packet said that it holds two programmes
	twins twins

	layouts map[string]*channelSet
	layout  *channelSet   // of the last frame
	primed  *channelSet   // of the last primer
	turn    recipe.Primer // the last packet, if the layout changed there
}

// channelSet is a set of channels, and for how long a stream has it.
type channelSet struct {
	names  []string
	length time.Duration
}

// analyseAll takes what was heard during the scan, and hears the other streams in one pass. Those whose PIDs
// change have a pass each, since a File follows only one such.
func analyseAll(files *demux.Files, scan *demux.Scan, analyser *Analyser, tracks []*demux.Track) (map[*demux.Track]*analysis, error) {
	all := map[*demux.Track]*analysis{}
	passes := [][]*demux.Track{nil}
	for _, t := range tracks {
		all[t] = analyser.of(scan, t, tracks)
		if all[t] != nil {
			continue
		}
		all[t] = newAnalysis(t, tracks)
		if slices.ContainsFunc(scan.Container.PIDRanges, func(l recipe.PIDRange) bool { return l.Of == t.ID }) {
			passes = append(passes, []*demux.Track{t})
		} else {
			passes[0] = append(passes[0], t)
		}
	}
	for _, together := range passes {
		if err := analyseTogether(files, scan, together, all); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// analyseTogether decodes all of some streams.
func analyseTogether(files *demux.Files, scan *demux.Scan, tracks []*demux.Track, all map[*demux.Track]*analysis) error {
	if len(tracks) == 0 {
		return nil
	}
	var names []recipe.Stream
	var analyses []*analysis
	for _, t := range tracks {
		names, analyses = append(names, demux.Name(t.Stream)), append(analyses, all[t])
	}
	f, err := files.Open(&scan.Container, names...)
	if err != nil {
		return err
	}
	return listen(f, analyses)
}

func newAnalysis(t *demux.Track, all []*demux.Track) *analysis {
	return &analysis{streamDecoder: newEar(), metered: mayBePiece(t, all), layouts: map[string]*channelSet{}}
}

// mayBePiece reports whether a stream is worth metering: it is a master's, or one of enough alike to make up 5.1.
func mayBePiece(t *demux.Track, all []*demux.Track) bool {
	channels := 0
	for _, other := range all {
		if other.Codec == t.Codec && other.Channels <= 2 {
			channels += other.Channels
		}
	}
	mayBeSplitSurround := t.Channels <= 2 && channels >= len(fiveOne)
	return uncompressed(t.Codec) || mayBeSplitSurround
}

// contents says what each channel holds.
func (a *analysis) contents() []content {
	if !a.audible {
		return slices.Repeat([]content{silent}, len(a.richest()))
	}
	all := make([]content, len(a.richest()))
	for c, m := range a.meters[:min(len(all), len(a.meters))] {
		all[c] = m.content(a.heard.joined(0).length().Seconds())
	}
	return all
}

// levels says how much sound each channel has.
func (a *analysis) levels() []level {
	all := make([]level, len(a.richest()))
	for c, m := range a.meters[:min(len(all), len(a.meters))] {
		all[c] = m.level(a.heard.joined(0).length().Seconds())
	}
	return all
}

// listen decodes a file's open streams from start to end.
func listen(f *demux.File, analyses []*analysis) error {
	if err := f.Rewind(); err != nil {
		return err
	}
	c := packetReader{File: f, limit: forever}
	for _, a := range analyses {
		c.ears = append(c.ears, &a.streamDecoder)
		defer a.close(a.keep)
	}
	for {
		p, err := c.next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		a := analyses[f.Which(p.Stream)]
		if a.err == nil {
			err = a.take(f, p)
		}
		p.Free()
		if err != nil {
			return err
		}
	}
}

func (a *analysis) take(f *demux.File, p *libav.Packet) error {
	a.meet(p)
	if a.decoder == nil || a.leg != f.Leg() {
		a.codec = f.Stream(p.Stream)
	}
	a.dual = isDual(a.codec.Codec, a.codec.Extradata, p.Data())
	a.err = a.open(f, p, a.primers, a.keep)
	if errors.Is(a.err, libav.ErrMemory) {
		return a.err
	} else if a.err != nil {
		return nil
	}
	before := a.layout
	failed, err := a.decode(p, a.keep)
	if err != nil {
		return err
	}
	a.unusual = a.unusual || failed || a.dual
	if a.layout != before {
		// Of all codecs, only AAC may state its layout once and for all in a packet.
		if a.layout != a.primed && len(a.primers) < recipe.MaxPrimers && len(p.Data()) <= recipe.MaxPrimerBytes && strings.HasPrefix(f.Stream(p.Stream).Codec, "aac") {
			a.turn = recipe.Primer{At: a.at, Packet: bytes.Clone(p.Data())}
		}
		a.service = a.decoder.Service()
	} else if a.turn.Packet != nil {
		if !a.standsAlone(f, p) {
			a.primers, a.primed = append(a.primers, a.turn), a.layout
		}
		a.turn = recipe.Primer{}
	}
	return nil
}

// standsAlone reports whether a decoder that starts at a packet finds the layout that the analysis's has.
func (a *analysis) standsAlone(f *demux.File, p *libav.Packet) (same bool) {
	cold := newEar()
	cold.meet(p)
	if cold.open(f, p, a.primers, nil) == nil {
		_, _ = cold.decode(p, func(frame *libav.Frame) { same = a.layouts[frame.Layout()] == a.layout })
		cold.close(func(*libav.Frame) {})
	}
	return same
}

func (a *analysis) keep(f *libav.Frame) {
	name := f.Layout()
	if a.layouts[name] == nil {
		a.layouts[name] = &channelSet{names: f.ChannelNames()}
	}
	a.layout = a.layouts[name]
	if a.metered {
		a.meters = measure(a.meters, f)
	}
	if a.dual && f.Channels() == 2 {
		a.twins.hear(f)
	}
	a.unusual = a.unusual || f.Channels() != 2 || f.SampleRate() != recipe.AudioRate || f.Samples() > recipe.AudioFrame
	a.noteSound(f)
	a.layout.length += duration(int64(f.Samples()), int64(f.SampleRate()))
}

func (a *analysis) noteSound(f *libav.Frame) {
	first, end := audible(f)
	a.audible = a.audible || end > 0
	if end == 0 || a.until == libav.Never {
		return
	}
	timeOf := func(sample int) time.Duration {
		return a.until - duration(int64(f.Samples()-sample), int64(f.SampleRate()))
	}
	a.sound = spanning(a.sound, recipe.TimeRange{From: timeOf(first), To: timeOf(end)})
}

// spanning is the shortest range that holds two, either of which may be empty.
func spanning(a, b recipe.TimeRange) recipe.TimeRange {
	switch {
	case a.From == a.To:
		return b
	case b.From == b.To:
		return a
	}
	return recipe.TimeRange{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// richest names the channels of the layout that has most to offer, of those that last.
func (a *analysis) richest() []string {
	rank := func(name string) []int {
		l := a.layouts[name]
		return []int{int(min(l.length, lasting).Milliseconds()), one(surrounds(speakersOf(l.names))), len(l.names)}
	}
	return a.layouts[slices.MaxFunc(slices.Sorted(maps.Keys(a.layouts)), func(x, y string) int { return slices.Compare(rank(x), rank(y)) })].names
}

// extent is from the first packet to the end of the last, as far as is known.
func (a *analysis) extent() recipe.TimeRange {
	offered := a.offered.joined(forever / 2)
	if len(offered) == 0 {
		return a.heard.joined(forever / 2)[0]
	}
	if a.until > offered[0].To {
		offered[0].To = a.until
	}
	return offered[0]
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}
