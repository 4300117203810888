//go:build libav

package demux

import (
	"bytes"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// AAC is what a scan learns of a stream of AAC, to tell whether its frames can be served as they are.
type AAC struct {
	Sizes []uint16 // of each frame from the stream's Start on
	// Unfit says that it is not stereo AAC-LC at 48 kHz throughout, or that its frames don't follow each other exactly.
	Unfit bool
}

// AACTolerance is how far a container may have rounded the time of a frame.
const AACTolerance = 1100 * time.Microsecond

func (t *Track) noteAAC(p *libav.Packet) {
	const largestFrame = 1536 // bytes, for two channels
	a := &t.AAC
	if p.Hidden && len(a.Sizes) == 0 { // an encoder's priming
		return
	}
	due := p.Time()
	if len(a.Sizes) > 0 {
		due = t.Start + recipe.AudioTime(int64(len(a.Sizes)))
	}
	isOnTime := !p.Hidden && p.Time() != libav.Never && (p.Time()-due).Abs() <= AACTolerance
	isStereo := bytes.HasPrefix(t.Extradata, new(recipe.Audio).Config()) && len(p.NewHeader()) == 0
	if a.Unfit || !isOnTime || !isStereo || len(p.Data()) == 0 || len(p.Data()) > largestFrame {
		*a = AAC{Unfit: true}
		return
	}
	a.Sizes = append(a.Sizes, uint16(len(p.Data())))
}
