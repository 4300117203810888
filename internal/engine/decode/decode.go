//go:build libav

// Package decode decodes a source's pictures, from any point on.
//
// Decoding from the last keyframe up to a segment's start is costly. So a Decoder that is asked for the
// window after its last one carries on where it was. A healthy stream gives the same pictures either way. A
// damaged one may not, because concealment depends on earlier pictures and on the timing of threads.
// Damaged reports that case, and the caller must then decode again in the Careful mode, which is
// repeatable.
package decode

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Picture is a decoded picture. Its frame is valid until the decoder has moved past it.
type Picture struct {
	*libav.Frame
	At time.Duration
}

// Mode says how to decode.
type Mode struct {
	Threads int
	Hurried int // the threads of a decoder that begins by passing over pictures, if that is more
	// Thorough decodes all pictures on the way from a keyframe, not only those that others refer to.
	Thorough bool
}

// Careful is the mode whose pictures never vary. Threads race in how they paper over damage.
var Careful = Mode{Threads: 1, Thorough: true}

// Decoder holds a demuxer, libavcodec's decoder, and the pictures around the one that was last asked for.
type Decoder struct {
	source    demux.Source
	container *recipe.Container
	p         *recipe.Video

	keepsMatrices bool // see recipe.Rules

	file    *demux.File
	decoder *libav.Decoder
	codec   string
	threads int
	queue   []*libav.Packet // read but not yet sent
	sent    time.Duration   // the latest time of a packet that was
	lastKey time.Duration   // that of the last keyframe among them
	cued    time.Duration   // where the last window began
	hurry   time.Duration   // pictures before this time are of no interest
	entry   time.Duration   // pictures before this time lack what they refer to
	seam    time.Duration   // the same, in a leg that the decoder has come into from another
	unshown []time.Duration // pictures that an edit list hides, which the decoder of AV1 gives out all the same

	until    time.Duration // that of EndAfter, or libav.Never
	beyond   int           // the packets after that which were sent
	cutShort bool          // the decoder was then told that the stream has ended

	shortcuts recipe.Method   // only what bears on decoding
	keptTimes []time.Duration // the list of shortcuts.Kept
	thorough  bool
	disposed  []time.Duration // pictures that a sparse decoder is to drop as they come out

	field           *Picture      // the first of two, which waits for the second
	latest          time.Duration // of the last picture or field that was taken
	packing         libav.Packing
	pictures        []*Picture
	hidden          bool // an edit list has the keyframe decoded, but it never comes out
	opening         bool // the first shot is the stream's first
	ended           bool
	skippedPictures bool
	disordered      bool
	gradual         bool // the first pictures were not yet whole
	damageSigns     damageSigns

	holes []recipe.TimeRange // the last that it came upon
}

// New returns a decoder. It reads nothing yet.
func New(source demux.Source, r *recipe.Recipe) *Decoder {
	return &Decoder{
		source: source, container: &r.Container, p: &r.Video, until: libav.Never,
		keepsMatrices: r.Rules().KeepsMatrices, damageSigns: damageSigns{wary: r.Rules().Decoding == recipe.Wary},
	}
}

// Close frees the codec and the demuxer. The Decoder can be cued again afterwards.
func (r *Decoder) Close() {
	r.Stop()
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

// Stop drops the codec's state, so that the next cue starts from a keyframe.
func (r *Decoder) Stop() {
	if r.decoder != nil {
		r.decoder.Close()
	}
	r.dropPackets(len(r.queue))
	r.dropPictures(len(r.pictures))
	r.decoder, r.ended, r.skippedPictures, r.disordered, r.sent = nil, false, false, false, libav.Never
	r.unshown, r.seam, r.gradual = nil, libav.Never, false
	r.packing, r.latest = libav.Packing{}, libav.Never
	r.disposed, r.beyond, r.cutShort = nil, 0, false
	r.lastKey = libav.Never
	r.dropField()
	r.damageSigns.clear()
}

// Forget drops all that damage may have left behind, so that the next cue owes nothing to an earlier one.
func (r *Decoder) Forget() {
	r.Stop()
	if r.damageSigns.wary { // a demuxer that has lost its place may count its times wrongly from then on
		r.Close()
	}
}

func (r *Decoder) dropPackets(n int) {
	for _, p := range r.queue[:n] {
		p.Free()
	}
	r.queue = r.queue[n:]
}

func (r *Decoder) dropPictures(n int) {
	for _, s := range r.pictures[:n] {
		s.Free()
	}
	r.pictures, r.opening = r.pictures[n:], r.opening && n == 0
}

// NoteLog takes a message of libav's that is not the decoder's. It may be called from any thread.
func (r *Decoder) NoteLog(line string, _ bool) { r.damageSigns.noteLog(line, false) }

// Damaged reports whether the decoder has met anything since its keyframe by which its pictures may vary.
func (r *Decoder) Damaged() bool { return r.damageSigns.raised.Load() }

// Broken reports whether damage is sure to show in a picture that it has given since its keyframe.
func (r *Decoder) Broken() bool { return r.damageSigns.broken.Load() }

// Complained reports whether libav has told of any error since the keyframe, even before the first picture. In a
// stream that was entered at an IDR picture, the way in can't have caused one.
func (r *Decoder) Complained() bool { return r.damageSigns.hurt.Load() || r.damageSigns.missed.Load() }

// Blank reports whether it has found zeros in place of pictures between two times.
func (r *Decoder) Blank(from, to time.Duration) bool {
	return slices.ContainsFunc(r.holes, func(h recipe.TimeRange) bool { return h.From < to && h.To > from })
}

// Disordered reports whether a picture has come out with an earlier time than the one before it.
func (r *Decoder) Disordered() bool { return r.disordered }

// SkippedPictures reports whether it has passed over pictures. In some streams, that looks like damage.
func (r *Decoder) SkippedPictures() bool { return r.skippedPictures }

// Packing is what the codec has said of stereoscopic views since the last keyframe.
func (r *Decoder) Packing() libav.Packing { return r.packing }

// Unsupported is what the decoder said that it can't decode, before its first picture. It is usually empty.
func (r *Decoder) Unsupported() string {
	if complaint := r.damageSigns.unsupported.Load(); complaint != nil {
		return *complaint
	}
	return ""
}

// Reordering is by how many pictures the decoder has found that it must lag.
func (r *Decoder) Reordering() int { return r.decoder.Reordering() }

// At gives the last picture that is due by a time, or else the first of all. It also gives the one
// before, if the decoder has it, and the one after, if there is one. Times must not go back.
func (r *Decoder) At(t time.Duration) (previous, current, next *Picture, err error) {
	i := 0
	for {
		for i+1 < len(r.pictures) && r.pictures[i+1].At <= t {
			i++
		}
		if past := i - r.kept(); past > 0 {
			r.dropPictures(past)
			i -= past
		}
		if i+1 < len(r.pictures) {
			next = r.pictures[i+1]
			break
		}
		if r.ended {
			break
		}
		if err := r.decode(); err != nil {
			return nil, nil, nil, err
		}
	}
	if len(r.pictures) == 0 {
		return nil, nil, nil, ErrEmpty
	}
	if i > 0 {
		previous = r.pictures[i-1]
	}
	return previous, r.pictures[i], next, nil
}

// ErrEmpty says that nothing decoded.
var ErrEmpty = encode.Fault("no picture decodes: it is damaged, encrypted or larger than 8K")

// kept is how many pictures before the current one the next part may need again.
func (r *Decoder) kept() int {
	if r.p.Scan == recipe.Telecine {
		return 12
	}
	return 1
}

// decode decodes until there is one more picture, or the stream has ended.
func (r *Decoder) decode() error {
	for {
		f, err := r.decoder.Receive()
		switch {
		case err == nil:
			if taken, err := r.take(f); taken || r.ended || err != nil {
				return err
			}
			continue
		case errors.Is(err, io.EOF) && r.cutShort:
			r.ended = true
			return nil
		case errors.Is(err, io.EOF):
			err = r.nextLeg()
			if err == nil {
				continue
			}
			r.ended = true
			if errors.Is(err, io.EOF) {
				return nil
			}
			return err
		case errors.Is(err, libav.ErrAgain):
			err = r.send()
			if errors.Is(err, io.EOF) {
				r.ended = true
				return nil
			}
		}
		if errors.Is(err, libav.ErrMemory) {
			return err
		} else if err != nil {
			r.damageSigns.raised.Store(true)
		}
	}
}

// nextLeg starts a new decoder at the first keyframe of the stream's next leg, or gives io.EOF.
func (r *Decoder) nextLeg() error {
	for err := r.file.NextLeg(); ; {
		if err != nil {
			return err
		}
		var p *libav.Packet
		p, err = r.next()
		switch {
		case errors.Is(err, io.EOF):
			err = r.file.NextLeg()
		case err != nil:
		case p.Key:
			r.queue, r.seam = append(r.queue, p), r.timeOf(p)
			return r.startDecoder(p.Stream)
		default:
			p.Free()
		}
	}
}

// next reads a packet of the leg that is open.
func (r *Decoder) next() (*libav.Packet, error) {
	p, err := r.file.NextInLeg()
	r.damageSigns.suspect(r.file.Flaws() > 0)
	if holes := r.file.Holes(); holes != nil {
		r.holes = holes
	}
	return p, err
}

// EndAfter has the decoder take the stream to end a few pictures after a time, until restore is called.
func (r *Decoder) EndAfter(t time.Duration) (restore func()) {
	r.until = t
	return func() {
		if r.cutShort {
			r.dropPictures(len(r.pictures)) // so no cue goes on with this decoder
		}
		r.until, r.beyond = libav.Never, 0
	}
}

// hasSentAll reports whether the decoder has had every picture up to the time given to EndAfter, and the one after.
func (r *Decoder) hasSentAll() bool {
	const spared = 2 // a packet may be one field
	return r.beyond > spared+r.decoder.Reordering()
}

func (r *Decoder) send() error {
	if r.hasSentAll() {
		r.cutShort = true
		return r.decoder.Send(nil)
	}
	if len(r.queue) == 0 {
		p, err := r.next()
		if errors.Is(err, io.EOF) {
			return r.decoder.Send(nil)
		} else if err != nil {
			return err
		}
		r.queue = append(r.queue, p)
	}
	if err := r.splitFields(); err != nil {
		return err
	}
	defer r.dropPackets(1)
	p := r.queue[0]
	hurry := p.PTS != libav.Never && p.PTS < r.hurry
	r.decoder.Hurry(hurry)
	r.skippedPictures, r.sent = r.skippedPictures || hurry, max(r.sent, r.timeOf(p))
	if p.Key {
		r.lastKey = r.timeOf(p)
	}
	if p.Hidden && r.codec == "av1" {
		r.unshown = append(r.unshown, p.PTS)
	}
	r.damageSigns.send(p, r.codec, r.p)
	// A picture that the decoder would pass over must not take a thread's turn.
	if r.withholds(p) {
		return nil
	}
	if hurry && r.isDisposable(p) {
		return nil
	}
	if r.until != libav.Never && p.DTS > r.until && !r.thorough {
		r.beyond++
	}
	return r.decoder.Send(p)
}

// timeOf is the earliest that a packet's picture can be shown.
func (r *Decoder) timeOf(p *libav.Packet) time.Duration {
	if r.p.Clock == recipe.Unstamped {
		return p.DTS
	}
	return p.Time()
}

// inventingCodecs are the decoders that make up pictures before their first keyframe.
var inventingCodecs = []string{"hevc", "mpeg1video", "mpeg2video", "mpeg4", "h263", "flv1", "vc1", "wmv1", "wmv2", "wmv3", "msmpeg4v2", "msmpeg4v3"}

// take gives a frame its time and keeps it, unless it is no true picture.
func (r *Decoder) take(f *libav.Frame) (taken bool, _ error) {
	at := f.PTS()
	if i := slices.Index(r.unshown, at); i >= 0 {
		r.unshown = r.unshown[i+1:]
		f.Free()
		return false, nil
	}
	if i := slices.Index(r.disposed, at); i >= 0 {
		r.disposed = slices.Delete(r.disposed, i, i+1)
		f.Free()
		return false, nil
	}
	if at == libav.Never || r.p.Clock == recipe.Unstamped {
		at = f.DTS()
	}
	if at != libav.Never && at < r.seam {
		f.Free()
		return false, nil
	}
	switch {
	case r.latest == libav.Never:
		guessed := !r.hidden && !f.Intra() && slices.Contains(inventingCodecs, r.codec)
		if guessed && r.entry != libav.Never && at >= r.entry { // the container called a picture a keyframe that is none
			r.ended = true
		}
		if f.Unrecovered() && at > r.entry {
			r.gradual = true
			r.damageSigns.suspect(true)
		}
		if at == libav.Never || at < r.entry || guessed || f.Unrecovered() {
			f.Free()
			return false, nil
		}
	case at == libav.Never:
		at = r.latest + r.p.Step
	case at < r.latest:
		r.disordered = true
		r.damageSigns.raised.Store(true)
	}
	r.damageSigns.keep(f)
	r.latest = at
	if packing := f.Packing(); packing.Kind != libav.OneView || f.Key() {
		r.packing = packing
	}
	picture, err := r.weave(&Picture{f, at})
	if picture != nil {
		r.pictures = append(r.pictures, picture)
	}
	return picture != nil, err
}
