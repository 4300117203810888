package origin

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// Only the playlists that admit a viewer name prepared ladders. No cache keeps those, so a ladder may come and go.
// Its tracks have paths of their own, and answer whether it is offered or not.

// Ladders is prepared.Ladders.
type Ladders interface {
	MayExist() bool
	InReach(*media.Title) []offer.Prepared
	Recorded(*media.Title, media.Form) (_ offer.Prepared, whole bool)
	LookAhead(*media.Plan, media.Key)
	NoteLoss(media.Key)
}

// replacesQuick reports whether a viewer who is offered some ladders needs no quick rung, and so no encode of video.
func replacesQuick(ladders []offer.Prepared) bool {
	return slices.ContainsFunc(ladders, func(l offer.Prepared) bool { return l.Form == media.SlowH264 })
}

// checkPrepared refuses the files that a prepared track lacks. Stills come from the quick rungs alone.
func (x *exchange) checkPrepared(r media.Rendition) error {
	if !r.IsPrepared() {
		return nil
	}
	if x.file.Kind.IsStill() || !x.cfg.Ladders.MayExist() {
		return errNoTrack
	}
	return nil
}

// lookAhead has the lost segments after a prepared one made again, unless its request may be a crawler's.
func (d *delivery) lookAhead() {
	watches := d.ticket.Viewer != 0 || !d.starts
	if d.key.Rendition.IsPrepared() && watches && !d.hint.Probe {
		d.cfg.Ladders.LookAhead(&d.title.Plan, d.key)
	}
}

// noteLoss is for a segment that no holder gave.
func (d *delivery) noteLoss() {
	if d.key.Rendition.IsPrepared() {
		d.cfg.Ladders.NoteLoss(d.key)
		d.lookAhead()
	}
}

// steeredLadders gives the ladder that took the place of the quick one for a viewer who polls, if any did.
func (x *exchange) steeredLadders() []offer.Prepared {
	if x.r.URL.Query().Has(hls.PreparedParameter) {
		if ladder, whole := x.cfg.Ladders.Recorded(x.title, media.SlowH264); whole {
			return []offer.Prepared{ladder}
		}
	}
	return nil
}
