package offer

import "slices"

// StillsRung is the rung from which thumbnails and I-frames are made: the lowest that wick encodes itself, if there is one.
func (o *Offer) StillsRung() *Track {
	return &o.Video[max(0, slices.IndexFunc(o.Video, func(t Track) bool { return !t.Copied }))]
}
