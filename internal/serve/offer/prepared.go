package offer

import (
	"slices"

	"github.com/wick-cluster/wick/internal/media"
)

// Prepared is a ladder that is wholly saved in some form.
type Prepared struct {
	Form  media.Form
	Rungs []Bitrates // lowest first
}

// Bitrates are those of a track's saved segments, in bits a second.
type Bitrates struct{ Peak, Average int }

// Prepare changes an offer of the whole quick ladder. Slow H.264 takes its place, since players would take the larger
// of two rungs of one codec for the better. Any other form goes beside it.
func (o *Offer) Prepare(title *media.Title, encoder Encoder, ladders []Prepared) error {
	for _, ladder := range ladders {
		if ladder.Form == media.SlowH264 {
			o.replaced, o.Video = o.StillsRung(), nil
		}
		for i, listed := range o.Plan.LadderIn(ladder.Form) {
			rung, err := describe(title, encoder, listed)
			if err != nil {
				return err
			}
			rung.Bandwidth, rung.AverageBandwidth = ladder.Rungs[i].Peak, ladder.Rungs[i].Average
			o.Video = append(o.Video, rung)
		}
	}
	return nil
}

// Ladders divides the video by its form. A player keeps to one ladder. The first is H.264, which all can play, and
// each after it takes fewer bits.
func (o *Offer) Ladders() (ladders [][]Track) {
	for rest := o.Video; len(rest) > 0; {
		end := slices.IndexFunc(rest, func(t Track) bool { return t.Rendition.Form() != rest[0].Rendition.Form() })
		if end < 0 {
			end = len(rest)
		}
		ladders, rest = append(ladders, rest[:end:end]), rest[end:]
	}
	return ladders
}
