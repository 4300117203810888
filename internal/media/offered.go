package media

import "slices"

// A title's ladder is what a viewer gets while the cluster has room. When slots are short, a new viewer gets only
// its lower tiers, and perhaps a standby rung. A title has at most two of those:
//
//   - RSource, the source's own pictures. It takes no encode, but more bits than the top of the ladder.
//   - RLite, a small picture with few frames. It is the cheapest to encode, and the last resort before a refusal.

// LastResort stands, in place of a number of tiers, for the cheapest offer that a title has.
const LastResort = -1

// Rungs lists all of the title's video: its ladder, and then its standby rungs.
func (p *Plan) Rungs() []Track { return p.Whole().listedRungs() }

func (p *Plan) listedRungs() []Track {
	return before(p.Tracks(), func(t Track) bool { return t.Rendition.Kind() != Video })
}

// Ladder lists the rungs that are offered while there is room, lowest first.
func (p *Plan) Ladder() []Track {
	return before(p.Whole().Tracks(), func(t Track) bool { return t.Standby || t.Rendition.Kind() != Video })
}

func before(tracks []Track, ends func(Track) bool) []Track {
	end := slices.IndexFunc(tracks, ends)
	if end < 0 {
		return tracks
	}
	return tracks[:end]
}

// LadderUpTo lists the ladder's rungs in so many tiers. The lowest is always among them.
func (p *Plan) LadderUpTo(tiers int) []Track {
	ladder := p.Ladder()
	for len(ladder) > 1 && ladder[len(ladder)-1].Rendition.Tier() >= tiers {
		ladder = ladder[:len(ladder)-1]
	}
	return ladder
}

// RungFor is the rung that a viewer of some tier watches. The plan must have video.
func (p *Plan) RungFor(tier int) Rendition {
	ladder := p.LadderUpTo(tier + 1)
	return ladder[len(ladder)-1].Rendition
}

// Cheapest is the rung that costs least among those that any viewer's network can take.
func (p *Plan) Cheapest() *Track {
	lite := p.Whole().Track(RLite)
	if lite != nil {
		return lite
	}
	return &p.Whole().Tracks()[0]
}

// Offered lists the rungs of a playlist, lowest first. It takes a number of tiers, 0 for all, or LastResort.
// A short ladder has any copied rung on top, since each viewer who takes that frees a slot.
func (p *Plan) Offered(tiers int) []Track {
	if tiers == 0 || tiers == Tiers {
		return p.Ladder()
	}
	offered := slices.Clone(p.LadderUpTo(tiers))
	if tiers == LastResort {
		offered[0] = *p.Cheapest()
	}
	for _, rung := range p.Rungs() {
		if rung.Copied && !offered[len(offered)-1].Copied {
			offered = append(offered, rung)
		}
	}
	return offered
}

// Shortens reports whether so many tiers, or LastResort, give a viewer other rungs than the whole ladder.
func (p *Plan) Shortens(tiers int) bool { return !slices.Equal(p.Offered(tiers), p.Ladder()) }

// StartsSlowly reports whether a cold seek takes a second or more even on an idle machine, as it does in a 4K master.
func (p *Plan) StartsSlowly() bool {
	ladder := p.Ladder()
	return len(ladder) > 0 && ladder[0].Price >= SegmentLength*3/4
}

// RungSet is indexed by the renditions of video, in any form.
type RungSet [MaxTracks]bool
