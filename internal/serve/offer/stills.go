package offer

import "slices"

// StillsRung is the rung from which thumbnails and I-frames are made: the lowest that wick encodes itself, if there
// is one. It is always a quick one.
func (o *Offer) StillsRung() *Track {
	if o.replaced != nil {
		return o.replaced
	}
	return &o.Video[max(0, slices.IndexFunc(o.Video, func(t Track) bool { return !t.Copied }))]
}

// ListStills has the playlists name thumbnails and I-frames, if the video's encoder is sure to make them. That of
// release 0.4 or older is not. Such video has no hashed name, even in a newer revision that still lists it.
func (o *Offer) ListStills() {
	rung := o.StillsRung()
	if o.Plan.Source != nil && rung.ID.Hashed() {
		o.Stills = rung
	}
}
