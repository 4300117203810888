package origin

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

var errTooHigh = newRefusal("forbidden", "the URL's signature does not allow so large a picture", "")

// checkHeight refuses every file of a rung that the URL's terms leave out, since its path is easy to guess.
func (x *exchange) checkHeight(r media.Rendition) error {
	if x.terms.MaxHeight == 0 || r.Kind() != media.Video {
		return nil
	}
	variant, err := x.cfg.Encoder.Variant(&x.title.Plan, r)
	if err == nil && !x.terms.Allows(variant.Width, variant.Height) {
		return errTooHigh
	}
	return err
}

// capLadder takes those rungs out of an offer.
func (x *exchange) capLadder(o *offer.Offer) error {
	o.Video = slices.DeleteFunc(o.Video, func(t offer.Track) bool { return !x.terms.Allows(t.Width, t.Height) })
	if len(o.Video) == 0 {
		return errTooHigh
	}
	return nil
}
