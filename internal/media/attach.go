package media

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Attach adds the tracks of another file to the plan, after those of their kinds. The other plan has that file as its
// only source. Each track gets a free rendition, and Attach returns those.
func (p *Plan) Attach(other *Plan) (added []Rendition, err error) {
	if len(p.Files) == math.MaxUint8 {
		return nil, fmt.Errorf("a title's tracks may come from %d files at most", math.MaxUint8)
	}
	next := *p
	next.Files = append(slices.Clone(p.Files), File{Build: other.Build, Source: *other.Source})
	next.Listed = slices.Clone(p.Tracks())
	for _, track := range other.Listed {
		track.File, track.Nth = uint8(len(next.Files)), uint8(track.InRecipe().Number()+1)
		track.Rendition, err = next.FreeRendition(track.Rendition.Kind())
		if err != nil {
			return nil, err
		}
		next.Listed, added = append(next.Listed, track), append(added, track.Rendition)
	}
	slices.SortStableFunc(next.Listed, func(a, b Track) int { return cmp.Compare(a.Rendition.Kind(), b.Rendition.Kind()) })
	*p = next
	return added, nil
}

// FreeRendition is the first rendition of audio or subtitles that no track of the plan has.
func (p *Plan) FreeRendition(kind Kind) (Rendition, error) {
	for n := range MaxTracks {
		if p.Track(kind.Track(n)) == nil {
			return kind.Track(n), nil
		}
	}
	return 0, fmt.Errorf("a title has at most %d tracks of %s", MaxTracks, prefixes[kind])
}

// Sources lists the plan's own source, if it has one, and then those of its Files.
func (p *Plan) Sources() (sources []*Source) {
	if p.Source != nil {
		sources = append(sources, p.Source)
	}
	for i := range p.Files {
		sources = append(sources, &p.Files[i].Source)
	}
	return sources
}
