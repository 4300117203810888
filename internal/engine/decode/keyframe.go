//go:build libav

package decode

import (
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/engine/demux"
)

// KeyframeBy gives the time of the last keyframe up to a time, or that time if there is none. It decodes
// nothing, and the next cue starts afresh.
func (r *Decoder) KeyframeBy(t time.Duration) (time.Duration, error) {
	defer r.Stop()
	if r.file == nil {
		file, err := demux.Open(r.source, r.container, r.container.Video)
		if err != nil {
			return 0, encode.Fault("it does not open: %w", err)
		}
		r.file = file
	}
	found := min(t, r.p.Last)
	err := r.file.Approach(found, func(point time.Duration, start bool) error {
		r.Stop()
		r.file.Expect(point, t)
		if err := r.fill(t); err != nil {
			return err
		}
		key := r.keyFor(t)
		if key >= 0 {
			found = r.timeOf(r.queue[key])
		} else if !start {
			return demux.ErrLate
		}
		return nil
	})
	return found, err
}
