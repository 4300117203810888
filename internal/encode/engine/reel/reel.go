//go:build libav

// Package reel decodes a source's pictures, from any point on.
//
// A reel that is asked for the stretch after its last goes on decoding, and so needs no run from a
// keyframe. It gives the same pictures either way, unless the stream is damaged. Then Damaged says
// so, and only a Careful reel's pictures are the same each time.
package reel

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// Shot is a decoded picture. Its frame is valid until the reel has moved past it.
type Shot struct {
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

// Reel is a demuxer, a decoder, and the pictures around the one last asked for.
type Reel struct {
	source    demux.Source
	container *recipe.Container
	p         *recipe.Picture

	file    *demux.File
	decoder *libav.Decoder
	codec   string
	threads int
	queue   []*libav.Packet // read but not yet sent
	sent    time.Duration   // the latest time of a packet that was
	lastKey time.Duration   // that of the last keyframe among them
	cued    time.Duration   // where the last stretch began
	hurry   time.Duration   // pictures before this time are of no interest
	entry   time.Duration   // pictures before this time lack what they refer to
	seam    time.Duration   // the same, in a leg that the reel has come into from another
	unshown []time.Duration // pictures that an edit list hides, which the decoder of AV1 gives out all the same

	until    time.Duration // that of EndAfter, or libav.Never
	beyond   int           // the packets after that which were sent
	cutShort bool          // the decoder was then told that the stream has ended

	shortcuts recipe.Method // only what bears on decoding
	thorough  bool
	disposed  []time.Duration // pictures that a sparse reel is to drop as they come out

	field      *Shot         // the first of two, which waits for the second
	latest     time.Duration // of the last picture or field that was taken
	packing    libav.Packing
	shots      []*Shot
	hidden     bool // an edit list has the keyframe decoded, but it never comes out
	opening    bool // the first shot is the stream's first
	ended      bool
	hurried    bool
	disordered bool
	gradual    bool // the first pictures were not yet whole
	doubt      doubt

	holes []recipe.Stretch // the last that it came upon
}

// New returns a reel. It reads nothing yet.
func New(source demux.Source, r *recipe.Recipe) *Reel {
	return &Reel{source: source, container: &r.Container, p: &r.Picture, until: libav.Never, doubt: doubt{wary: r.Rules().Decoding == recipe.Wary}}
}

// Close frees the reel's decoder and demuxer. It can be cued again afterwards.
func (r *Reel) Close() {
	r.Stop()
	if r.file != nil {
		r.file.Close()
		r.file = nil
	}
}

// Stop drops the decoder, so that the next cue starts from a keyframe.
func (r *Reel) Stop() {
	if r.decoder != nil {
		r.decoder.Close()
	}
	r.dropPackets(len(r.queue))
	r.dropShots(len(r.shots))
	r.decoder, r.ended, r.hurried, r.disordered, r.sent = nil, false, false, false, libav.Never
	r.unshown, r.seam, r.gradual = nil, libav.Never, false
	r.packing, r.latest = libav.Packing{}, libav.Never
	r.disposed, r.beyond, r.cutShort = nil, 0, false
	r.lastKey = libav.Never
	r.dropField()
	r.doubt.clear()
}

// Forget drops all that damage may have left behind, so that the next cue owes nothing to an earlier one.
func (r *Reel) Forget() {
	if r.Stop(); r.doubt.wary { // a demuxer that has lost its place may count its times wrongly from then on
		r.Close()
	}
}

func (r *Reel) dropPackets(n int) {
	for _, p := range r.queue[:n] {
		p.Free()
	}
	r.queue = r.queue[n:]
}

func (r *Reel) dropShots(n int) {
	for _, s := range r.shots[:n] {
		s.Free()
	}
	r.shots, r.opening = r.shots[n:], r.opening && n == 0
}

// Hear takes a message of libav's that is not the decoder's. It may be called from any thread.
func (r *Reel) Hear(line string, _ bool) { r.doubt.hear(line, false) }

// Damaged reports whether the reel has met anything since its keyframe by which its pictures may vary.
func (r *Reel) Damaged() bool { return r.doubt.raised.Load() }

// Broken reports whether damage is sure to show in a picture that it has given since its keyframe.
func (r *Reel) Broken() bool { return r.doubt.broken.Load() }

// Blank reports whether it has found zeros in place of pictures between two times.
func (r *Reel) Blank(from, to time.Duration) bool {
	return slices.ContainsFunc(r.holes, func(h recipe.Stretch) bool { return h.From < to && h.To > from })
}

// Disordered reports whether a picture has come out with an earlier time than the one before it.
func (r *Reel) Disordered() bool { return r.disordered }

// Hurried reports whether it has passed over pictures. In some streams, that looks like damage.
func (r *Reel) Hurried() bool { return r.hurried }

// Packing is what the codec has said of stereoscopic views since the last keyframe.
func (r *Reel) Packing() libav.Packing { return r.packing }

// Unsupported is what the decoder said that it can't decode, before its first picture. It is usually empty.
func (r *Reel) Unsupported() string {
	if complaint := r.doubt.unsupported.Load(); complaint != nil {
		return *complaint
	}
	return ""
}

// Reordering is by how many pictures the decoder has found that it must lag.
func (r *Reel) Reordering() int { return r.decoder.Reordering() }

// At gives the last picture that is due by a time, or else the first of all. It also gives the one
// before, if the reel has it, and the one after, if there is one. Times must not go back.
func (r *Reel) At(t time.Duration) (previous, current, next *Shot, err error) {
	i := 0
	for {
		for i+1 < len(r.shots) && r.shots[i+1].At <= t {
			i++
		}
		if past := i - r.kept(); past > 0 {
			r.dropShots(past)
			i -= past
		}
		if i+1 < len(r.shots) {
			next = r.shots[i+1]
			break
		}
		if r.ended {
			break
		}
		if err := r.decode(); err != nil {
			return nil, nil, nil, err
		}
	}
	if len(r.shots) == 0 {
		return nil, nil, nil, ErrEmpty
	}
	if i > 0 {
		previous = r.shots[i-1]
	}
	return previous, r.shots[i], next, nil
}

// ErrEmpty says that nothing decoded.
var ErrEmpty = encode.Fault("no picture decodes: it is damaged, encrypted or larger than 8K")

// kept is how many pictures before the current one the next part may need again.
func (r *Reel) kept() int {
	if r.p.Scan == recipe.Telecine {
		return 12
	}
	return 1
}

// decode decodes until there is one more shot, or the stream has ended.
func (r *Reel) decode() error {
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
			if err = r.nextLeg(); err == nil {
				continue
			}
			if r.ended = true; errors.Is(err, io.EOF) {
				return nil
			}
			return err
		case errors.Is(err, libav.ErrAgain):
			if err = r.send(); errors.Is(err, io.EOF) {
				r.ended = true
				return nil
			}
		}
		if errors.Is(err, libav.ErrMemory) {
			return err
		} else if err != nil {
			r.doubt.raised.Store(true)
		}
	}
}

// nextLeg starts a new decoder at the first keyframe of the stream's next leg, or gives io.EOF.
func (r *Reel) nextLeg() error {
	for err := r.file.NextLeg(); ; {
		if err != nil {
			return err
		}
		var p *libav.Packet
		switch p, err = r.next(); {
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
func (r *Reel) next() (*libav.Packet, error) {
	p, err := r.file.NextInLeg()
	r.doubt.suspect(r.file.Flaws() > 0)
	if holes := r.file.Holes(); holes != nil {
		r.holes = holes
	}
	return p, err
}

// EndAfter has the reel take the stream to end a few pictures after a time, until restore is called.
func (r *Reel) EndAfter(t time.Duration) (restore func()) {
	r.until = t
	return func() {
		if r.cutShort {
			r.dropShots(len(r.shots)) // so no cue goes on with this decoder
		}
		r.until, r.beyond = libav.Never, 0
	}
}

// hasSentAll reports whether the decoder has had every picture up to the time given to EndAfter, and the one after.
func (r *Reel) hasSentAll() bool {
	const spared = 2 // a packet may be one field
	return r.beyond > spared+r.decoder.Reordering()
}

func (r *Reel) send() error {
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
	r.hurried, r.sent = r.hurried || hurry, max(r.sent, r.timeOf(p))
	if p.Key {
		r.lastKey = r.timeOf(p)
	}
	if p.Hidden && r.codec == "av1" {
		r.unshown = append(r.unshown, p.PTS)
	}
	r.doubt.send(p, r.codec, r.p)
	// A picture that the decoder would pass over must not take a thread's turn.
	if r.withholds(p) || (hurry && demux.Disposable(r.codec, p.Data())) {
		return nil
	}
	if r.until != libav.Never && p.DTS > r.until && !r.thorough {
		r.beyond++
	}
	return r.decoder.Send(p)
}

// timeOf is the earliest that a packet's picture can be shown.
func (r *Reel) timeOf(p *libav.Packet) time.Duration {
	if r.p.Clock == recipe.Unstamped {
		return p.DTS
	}
	return p.Time()
}

// guessers are the decoders that make up pictures before their first keyframe.
var guessers = []string{"hevc", "mpeg1video", "mpeg2video", "mpeg4", "h263", "flv1", "vc1", "wmv1", "wmv2", "wmv3", "msmpeg4v2", "msmpeg4v3"}

// take gives a frame its time and keeps it, unless it is no true picture.
func (r *Reel) take(f *libav.Frame) (taken bool, _ error) {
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
		guessed := !r.hidden && !f.Intra() && slices.Contains(guessers, r.codec)
		if guessed && r.entry != libav.Never && at >= r.entry { // the container called a picture a keyframe that is none
			r.ended = true
		}
		if f.Unrecovered() && at > r.entry {
			r.gradual = true
			r.doubt.suspect(true)
		}
		if at == libav.Never || at < r.entry || guessed || f.Unrecovered() {
			f.Free()
			return false, nil
		}
	case at == libav.Never:
		at = r.latest + r.p.Step
	case at < r.latest:
		r.disordered = true
		r.doubt.raised.Store(true)
	}
	r.doubt.keep(f)
	r.latest = at
	if packing := f.Packing(); packing.Kind != libav.OneView || f.Key() {
		r.packing = packing
	}
	shot, err := r.weave(&Shot{f, at})
	if shot != nil {
		r.shots = append(r.shots, shot)
	}
	return shot != nil, err
}
