//go:build libav

package decode

import (
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// damageSigns gathers the signs that one decoder's pictures may differ from those of another, which came by
// another way or on other threads. A false alarm costs only time.
type damageSigns struct {
	wary bool // it heeds all signs, and not only the words of damage

	raised  atomic.Bool
	hurt    atomic.Bool // a message has told of damage
	missed  atomic.Bool // a message has told of a missing reference, soon after the keyframe
	broken  atomic.Bool // a picture that was kept has it
	showing atomic.Bool // a picture has been kept
	sent    atomic.Int64

	said        string // the last message
	unsupported atomic.Pointer[string]

	decoded time.Duration   // the last time of decoding that a packet had
	untimed time.Duration   // the packets since then
	keys    []time.Duration // that were sent, and have not come out
}

func (d *damageSigns) clear() {
	for _, flag := range []*atomic.Bool{&d.raised, &d.hurt, &d.missed, &d.broken, &d.showing} {
		flag.Store(false)
	}
	d.sent.Store(0)
	d.unsupported.Store(nil)
	d.keys = nil
}

var (
	damage = regexp.MustCompile(`(?i)error (while decoding MB|at MB|parsing NAL|splitting)|invalid (NAL|cbp|mb)|concealing|` +
		`damaged|cu_qp_delta|CABAC_MAX_BIN|slice mismatch|overread|00 motion_type|skipped MB|could not find ref|constructing the frame RPS`)
	// missingReference is what a decoder says of a sound stream that it has entered at an open GOP.
	missingReference = regexp.MustCompile(`(?i)mmco|reference (picture|frames)|co located|short term buffer|no keyframe`)
	// aboutSideData is about data that no picture needs.
	aboutSideData = regexp.MustCompile(`SEI|APP fields`)

	// unsupported is how a decoder says that it lacks a feature. It may go on all the same, and give wrong pictures.
	unsupported = regexp.MustCompile(`(?i)unsupported|unimplemented|not (yet |currently )?(supported|implemented)`)
	// inessential are the features without which the pictures are still right.
	inessential = regexp.MustCompile(`(?i)SEI|Dolby|RPU|alpha|grain|pan-scan|huge atom|TRNS|metadata|profile \d+ is not yet`)
)

// noteUnsupported keeps the first complaint of a missing feature. Later ones are more likely to come of damage.
func (d *damageSigns) noteUnsupported(line string) {
	// libavcodec logs a feature's name, and then this as a message of its own.
	if strings.HasPrefix(line, "is not implemented") {
		line = d.said + " is not implemented"
	}
	d.said = line
	if !d.showing.Load() && unsupported.MatchString(line) && !inessential.MatchString(line) {
		d.unsupported.CompareAndSwap(nil, &line)
	}
}

// settlingPackets is for how many packets a decoder may miss what came before its keyframe.
const settlingPackets = 32

// noteLog takes a message of libav's. It may be called from any thread.
func (d *damageSigns) noteLog(line string, isError bool) {
	d.noteUnsupported(line)
	switch {
	case damage.MatchString(line):
		if d.showing.Load() {
			d.broken.Store(true)
		}
	case !d.wary, !isError, aboutSideData.MatchString(line):
		return
	case d.sent.Load() <= settlingPackets && missingReference.MatchString(line):
		d.missed.Store(true)
		return
	}
	d.hurt.Store(true)
	d.raised.Store(true)
}

// suspect raises a doubt that only a wary decoder has.
func (d *damageSigns) suspect(sign bool) {
	if sign && d.wary {
		d.raised.Store(true)
	}
}

// send notes a packet. The decoder of H.264 says nothing of a picture that is lost, but makes one up, and
// starts at a keyframe that only begins to refresh the picture.
func (d *damageSigns) send(packet *libav.Packet, codec string, p *recipe.Video) {
	if d.sent.Add(1) == 1 {
		d.decoded = libav.Never
	}
	if codec != "h264" {
		return
	}
	if packet.Key && packet.PTS != libav.Never {
		d.keys = append(d.keys, packet.PTS)
	}
	d.untimed++
	if packet.DTS != libav.Never {
		d.suspect(p.Regular && d.decoded != libav.Never && packet.DTS-d.decoded > d.untimed*p.Step+p.Step/2)
		d.decoded, d.untimed = packet.DTS, 0
	}
}

// keep notes a picture that is to be shown.
func (d *damageSigns) keep(f *libav.Frame) {
	d.showing.Store(true)
	if f.Flawed() {
		d.broken.Store(true)
	}
	key := slices.Index(d.keys, f.PTS())
	falseKeyframe := key >= 0 && !f.Intra()
	d.suspect(f.Flawed() || f.Unrecovered() || falseKeyframe)
	d.keys = d.keys[key+1:]
}
