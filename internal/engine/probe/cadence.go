//go:build libav

package probe

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/fields"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Glimpses can show that a title has video in it, but never that it has none. So a title gets fewer frames
// than it has fields only once every suspect picture has been looked at. If those are too many, it gets a
// frame for each field, which loses nothing.

// searchPixels is how many pixels such a search decodes: five minutes of 576i, or one of 1080i.
const searchPixels = 3e9

// cadence decides what becomes of interlaced pictures, and with that the title's rate.
func (f *film) cadence(pictures *decode.Decoder, t *demux.Track, p *recipe.Video, glimpses []glimpse) error {
	count := func(is func(g glimpse) bool) int { return count(glimpses, is) }
	isCombed := func(g glimpse) bool { return g.motion.kind >= interlaced }
	isMarked := func(g glimpse) bool { return g.marked != recipe.AsMarked }
	combed, marked := count(isCombed), count(isMarked)
	cadenced := count(func(g glimpse) bool { return g.motion.kind == telecined })
	whole := count(func(g glimpse) bool { return g.motion.kind == progressive })
	split := count(func(g glimpse) bool { return g.motion.kind == shifted })
	mismarked := count(func(g glimpse) bool { return isCombed(g) && g.marked != g.motion.order })
	unmarked := count(func(g glimpse) bool { return isCombed(g) && !isMarked(g) })
	order := recipe.TopFirst
	if 2*count(func(g glimpse) bool { return isCombed(g) && g.motion.order == recipe.BottomFirst }) > combed {
		order = recipe.BottomFirst
	}
	budget := p.Step * time.Duration(searchPixels/f.pixels)

	if cadenced > 0 && math.Abs(f.rate.value()-30) < 0.1 && p.Last-p.First <= budget {
		pure, err := onlyTelecine(pictures, p, order)
		if pure {
			p.Scan, p.Order, f.rate = recipe.Telecine, order, f.rate.times(cycle-1, cycle)
		}
		if pure || err != nil {
			return err
		}
	}

	// Television has no other rates, so a single glimpse at another is more likely to be mistaken.
	television := f.rate.value() > 24.9 && f.rate.value() < 30.1
	mostlyMismarked := mismarked >= min(2, len(glimpses)) && mismarked > 3*(whole+combed-mismarked)
	unmarkedTelevision := unmarked > 0 && television
	if mostlyMismarked || unmarkedTelevision {
		p.Order = order
	}
	markedWhole := count(func(g glimpse) bool { return isMarked(g) && g.motion.kind == progressive })
	markedCombed := combed - unmarked
	if p.Order != recipe.AsMarked || markedCombed > 0 || marked > 2*markedWhole {
		f.showFields(t, p)
		hasFilm := cadenced > 0 || whole > 0 || split > 0
		changesOrder := mismarked > 0 && mismarked < combed
		p.Matched = hasFilm || changesOrder
		return nil
	}
	if 2*f.rate.value() >= maxRate {
		return nil
	}
	found, err := mayHaveCombs(pictures, suspects(t, p, marked > 0), budget)
	if television && !found && err == nil {
		p.Order, err = findUnmarkedVideo(pictures, t, p, f.pixels)
		found = p.Order != recipe.AsMarked
	}
	if found {
		f.showFields(t, p)
		p.Matched = true
	}
	return err
}

// showFields gives the title a frame for each field.
func (f *film) showFields(t *demux.Track, p *recipe.Video) {
	p.Scan = recipe.FramePerField
	// Film whose fields a player is told to repeat comes at its own rate, but the video in it does not.
	if math.Abs(f.rate.value()-24) < 0.1 && t.FrameRate.Value() > 29 {
		f.rate = f.rate.times(cycle, cycle-1)
	}
	if 2*f.rate.value() < maxRate {
		f.rate = f.rate.times(2, 1)
	}
}

// suspects are the stretches in which pictures may be marked as interlaced. Only MPEG-2 says so in each packet.
func suspects(t *demux.Track, p *recipe.Video, marked bool) (all []recipe.TimeRange) {
	if t.Codec != "mpeg2video" && marked {
		return []recipe.TimeRange{{From: p.First, To: p.Last}}
	}
	for _, s := range t.Interlaced { // the times are those of decoding
		all = append(all, recipe.TimeRange{From: max(p.First, s.From), To: min(p.Last, s.To+motionPictures*p.Step)})
	}
	return all
}

// mayHaveCombs reports whether any marked picture in some stretches has fields from two moments, if only in a
// corner. If they last longer than the budget, it may.
func mayHaveCombs(pictures *decode.Decoder, ranges []recipe.TimeRange, budget time.Duration) (bool, error) {
	for _, s := range ranges {
		budget -= s.To - s.From
	}
	if budget < 0 {
		return true, nil
	}
	var grey fields.Greyer
	defer grey.Close()
	for _, s := range ranges {
		for shot, err := range shots(pictures, s) {
			if err != nil {
				return false, err
			}
			if marked, _ := shot.Fields(); !marked {
				continue
			}
			narrow, err := grey.Of(shot.Frame, fields.Width)
			if err != nil {
				return false, err
			}
			found := fields.Weave{Top: narrow, Bottom: narrow}.HasComb()
			narrow.Free()
			if found {
				return true, nil
			}
		}
	}
	return false, nil
}

// shots lists the pictures of a stretch. Each is valid until the next.
func shots(pictures *decode.Decoder, s recipe.TimeRange) iter.Seq2[*decode.Picture, error] {
	return func(yield func(*decode.Picture, error) bool) {
		if err := pictures.Cue(decode.Window{From: s.From, To: s.To}, decode.Careful); err != nil {
			yield(nil, err)
			return
		}
		for at := s.From; at <= s.To; {
			_, current, next, err := pictures.At(at)
			if !yield(current, err) || err != nil || next == nil {
				return
			}
			at = next.At
		}
	}
}

// step is how a picture follows from the one before.
type step struct {
	least, most int64 // the change in its two fields
	combed      bool  // its first field makes a whole picture with neither neighbour
}

// onlyTelecine reports whether all of a title is film in 3:2, so that dropping a picture in five loses none.
func onlyTelecine(pictures *decode.Decoder, p *recipe.Video, order recipe.FieldOrder) (bool, error) {
	const (
		window   = 8                     // pictures. A field repeats twice in five, but an edit may remove a repeat.
		filmStep = 37 * time.Millisecond // a picture that lasts longer has a field that the player repeats
	)
	var grey fields.Greyer
	defer grey.Close()
	var last *libav.Frame
	defer func() { last.Free() }()
	var lastAt time.Duration
	var steps []step
	for shot, err := range shots(pictures, recipe.TimeRange{From: p.First, To: p.Last}) {
		if err != nil {
			return false, err
		}
		now, err := grey.Of(shot.Frame, fields.Width)
		if err != nil {
			return false, err
		}
		var s step
		if last != nil && last.Geometry() == now.Geometry() && shot.At-lastAt < filmStep {
			s = stepBetween(last, now, order)
		}
		last.Free()
		last, lastAt = now, shot.At
		steps = append(steps, s)
		if len(steps) >= window && !likeFilm(steps[len(steps)-window:]) {
			return false, nil
		}
	}
	return true, nil
}

func stepBetween(last, now *libav.Frame, order recipe.FieldOrder) step {
	_, top := fields.Change(last, now, true)
	_, bottom := fields.Change(last, now, false)
	across := fields.Weave{Top: now, Bottom: last}
	if order == recipe.BottomFirst {
		across = fields.Weave{Top: last, Bottom: now}
	}
	return step{min(top, bottom), max(top, bottom), fields.Weave{Top: now, Bottom: now}.HasComb() && across.HasComb()}
}

// likeFilm reports whether some pictures in a row repeat a field, and can mostly be made whole. Credits
// that were laid over the film as video pass the first test if they are faint, but not the second.
func likeFilm(steps []step) bool {
	const noise = 6 * 6 // by which a codec lets a repeated field differ
	var least, most []int64
	combed := 0
	for _, s := range steps {
		least, most = append(least, s.least), append(most, s.most)
		if s.combed {
			combed++
		}
	}
	slices.Sort(most)
	usual := most[len(most)/2]
	return slices.Min(least) <= max(noise, usual/10) && 2*combed < len(steps)
}
