//go:build libav

package audio

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

const (
	// settle is how long a demuxer reads before its times are used. The first after a seek may be a
	// neighbour's.
	settle = 200 * time.Millisecond
	// skew is how far sound may lie in a file from the pictures that it goes with. It bounds the
	// search for a stream that has a gap.
	skew = 15 * time.Second
	// maxDecoded bounds what is kept of a stream whose times stand still.
	maxDecoded = time.Minute
)

// reader decodes one feed between two times. Its decoder is new, and starts at a packet that those
// times alone pick, since some codecs draw noise from a generator that runs on from packet to packet.
type reader struct {
	streamDecoder
	feed  *recipe.Feed
	track *recipe.Audio
	pass  pass

	past     int // packets in a row that were beyond the end
	frames   []frame
	decoded  time.Duration
	channels int  // the most that were mixed together
	dvd      bool // it is a DVD's PCM
	dual     bool // the last packet holds two programmes, and the feed is of one
	split    int  // packets that end within a sample
}

// pass is one way through a stretch of a file.
type pass struct {
	from, to time.Duration
	// thorough decodes from wherever a seek lands, and not only from the first packet that is wanted.
	thorough bool
	// verdict, if set, may reject what was read from a point, with demux.ErrLate.
	verdict func(readers []*reader, point time.Duration) error
}

// decode gives a reader for each feed of a track, with its frames between two times.
func decode(files *demux.Files, c *recipe.Container, track *recipe.Audio, way pass) (readers []*reader, _ error) {
	var streams []recipe.Stream
	for _, feed := range track.Feeds {
		streams = append(streams, feed.Stream)
	}
	f, err := files.Open(c, streams...)
	if err != nil {
		return nil, err
	}
	err = f.Approach(way.from-settle-reach/2, func(point time.Duration, start bool) error {
		f.Expect(point, way.to+reach)
		readers = nil
		for i := range track.Feeds {
			readers = append(readers, &reader{streamDecoder: newEar(), feed: &track.Feeds[i], track: track, pass: way})
		}
		err := readAll(f, readers, way, start || point < way.from-skew)
		for _, r := range readers {
			r.close(r.keep)
		}
		if err == nil && !start && way.verdict != nil {
			return way.verdict(readers, point)
		}
		return err
	})
	return readers, err
}

// readAll fails with demux.ErrLate if the file may have packets to decode before where it is.
func readAll(f *demux.File, readers []*reader, way pass, early bool) error {
	late := func(r *reader, first time.Duration) bool {
		opens := r.feed.End != 0 && first <= r.feed.Start
		return !early && !opens && first > way.from-settle
	}
	c := packetReader{File: f, limit: way.to + skew}
	if way.thorough && readers[0].feed.End != 0 { // the import has heard the audio, so it lies somewhere
		c.limit = forever
	}
	for _, r := range readers {
		c.ears = append(c.ears, &r.streamDecoder)
	}
	for slices.ContainsFunc(readers, func(r *reader) bool { return r.past < neighbours }) {
		p, err := c.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		r := readers[f.Which(p.Stream)]
		if r.at == libav.Never && p.Time() != libav.Never && late(r, p.Time()) {
			err = demux.ErrLate
		} else {
			err = r.take(f, p)
		}
		p.Free()
		if err != nil {
			return err
		}
	}
	if !early && slices.ContainsFunc(readers, func(r *reader) bool { return r.at == libav.Never }) {
		return demux.ErrLate
	}
	return nil
}

func (r *reader) take(f *demux.File, p *libav.Packet) error {
	if r.failing > 0 && r.at == libav.Never && r.feed.End == 0 { // the seek has landed in damage
		r.failed.add(r.pass.from, p.Time(), 0)
	}
	r.meet(p)
	early := r.at == libav.Never || r.at+p.Duration < r.pass.from
	skipped := r.decoder == nil && !r.pass.thorough && early
	if r.past >= neighbours || skipped {
		return nil
	}
	// One stray time must not end the reading.
	r.past++
	if r.at <= r.pass.to && r.decoded < maxDecoded {
		r.past = 0
	}
	if r.decoder == nil {
		r.dvd = f.Stream(p.Stream).Codec == "pcm_dvd"
	}
	if err := r.open(f, p, r.feed.Primers, r.keep); err != nil {
		return err
	}
	if r.dvd && splitsSample(p.Data()) {
		r.split++
	}
	if r.feed.Programme > 0 {
		s := f.Stream(p.Stream)
		r.dual = isDual(s.Codec, s.Extradata, p.Data())
	}
	before := len(r.frames)
	failed, err := r.decode(p, r.keep)
	if failed && before > 0 && len(r.frames) == before {
		r.bridge(p.PTS)
	}
	return err
}

// bridge has a damaged packet take its time. Brief damage sounds like the frame before it, played
// backwards so that the two meet. The rest is silent.
func (r *reader) bridge(at time.Duration) {
	last := r.frames[len(r.frames)-1]
	filling := silence(len(last.pcm), int(last.samples()))
	if r.feed.Checked && r.at < r.until+brief {
		for c := range filling {
			copy(filling[c], last.pcm[c])
			slices.Reverse(filling[c])
		}
	}
	r.append(frame{at, last.rate, filling})
}

// lost gives the times in a stretch at which the feed gave no audio, though the import knows of no gap there.
func (r *reader) lost(bounds recipe.TimeRange) (lost timeSet) {
	if !r.feed.Checked {
		return nil
	}
	var expected, known timeSet
	if r.feed.End != 0 {
		expected.add(r.feed.Start, r.feed.End-recipe.Slack, 0)
	}
	for _, gap := range r.feed.Gaps {
		known.add(gap.From-brief, gap.To+brief, 0)
	}
	return r.missed(expected...).without(known, 0).within(bounds)
}

// splitsSample reports whether a packet of a DVD's PCM ends within a sample. The standard forbids that, and
// a decoder that starts at the next packet gives noise.
func splitsSample(packet []byte) bool {
	const header = 3
	if len(packet) < header {
		return false
	}
	bits, channels := 16+4*int(packet[1]>>6), 1+int(packet[1]&7)
	if bits > 16 { // samples then come in pairs
		bits *= 2
	}
	return 8*(len(packet)-header)%(bits*channels) != 0
}

// outruns reports whether the frames last far longer than their times say.
func (r *reader) outruns() bool {
	timed := slices.DeleteFunc(slices.Clone(r.frames), func(f frame) bool { return f.at == libav.Never })
	if len(timed) < neighbours {
		return false
	}
	byTime := func(a, b frame) int { return cmp.Compare(a.at, b.at) }
	return r.decoded > time.Second+(slices.MaxFunc(timed, byTime).at-slices.MinFunc(timed, byTime).at)*3/2
}

// keep mixes a frame into the track's channels.
func (r *reader) keep(f *libav.Frame) {
	early := r.pass.thorough && r.until < r.pass.from
	if r.decoded > maxDecoded || early {
		return
	}
	names := f.ChannelNames()
	speakers, sources := speakersOf(names), len(names)
	if placed := r.feed.Speakers; placed != nil {
		speakers, sources = placed[:min(len(placed), len(names))], 0
		for _, feed := range r.track.Feeds {
			for _, speaker := range feed.Speakers {
				sources += one(speaker != 0)
			}
		}
	}
	if r.dual && len(names) == 2 {
		speakers, sources = make([]recipe.Speaker, 2), 1
		speakers[r.feed.Programme-1] = recipe.Centre
	}
	r.channels = max(r.channels, sources)
	mixed, channel := silence(r.track.Channels(), f.Samples()), make([]float32, f.Samples())
	for n, speaker := range speakers {
		if speaker == 0 {
			continue
		}
		f.Floats(n, channel)
		g := gains(speaker, sources, r.track.Surround)
		for c := range mixed {
			add(mixed[c], channel, g[c])
		}
	}
	r.append(frame{f.PTS(), int64(f.SampleRate()), mixed})
}

func (r *reader) append(f frame) {
	r.frames, r.decoded = append(r.frames, f), r.decoded+duration(f.samples(), f.rate)
}
