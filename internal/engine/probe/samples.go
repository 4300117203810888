//go:build libav

package probe

import (
	"cmp"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/media"
)

// samples are the parts of a title that an import encodes.
type samples struct {
	parts   []media.Span // all that are of full length, in order
	weights map[media.Span]float64
	usual   float64 // the median of those, if some parts are not among the even

	even  []media.Span // spread through it
	heavy []media.Span // where the source has the most bytes
	short []media.Span // its last part, if that is shorter than the others
	blind bool         // the source has much the same bitrate throughout, so heavy says little
}

func (s samples) middle() media.Span { return s.even[len(s.even)/2] }

// byWeight lists the parts, the heaviest first.
func (s samples) byWeight() []media.Span {
	return slices.SortedStableFunc(slices.Values(s.parts), func(a, b media.Span) int { return cmp.Compare(s.weights[b], s.weights[a]) })
}

// chooseSamples takes more of a long title, and of a small picture, since that costs less.
func chooseSamples(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe) (s samples) {
	var parts []media.Span
	for index := range plan.Segments() {
		key := media.Key{Index: index}
		for n := range plan.Parts(key) {
			parts = append(parts, plan.Part(key, n))
		}
	}
	if last := len(parts) - 1; last > 0 && parts[last].Count < plan.PartFrames {
		parts, s.short = parts[:last], parts[last:]
	}
	top := r.Rungs[len(r.Rungs)-1]
	count := min(12, max(3, 3*1280*720/(top.Width*top.Height))+int(plan.Length()/(15*time.Minute)))
	s.parts, s.weights = parts, weigh(scan, r, parts, plan)
	if len(parts) <= count {
		s.even = parts
		return s
	}
	parts = s.byWeight()
	usual := s.weights[parts[len(parts)/2]]
	s.usual = usual
	s.blind = s.weights[parts[0]] < 1.5*usual

	// Of the first few parts that would do, the nearest after a keyframe takes the least decoding.
	quickestOf := func(candidates []media.Span) media.Span {
		const few = 8
		leadIn := func(p media.Span) time.Duration {
			at := r.Origin + plan.Time(p.First) + plan.Time(1)/2
			return (at - keyBefore(scan.Video, &r.Video, at)).Round(time.Second)
		}
		return slices.MinFunc(candidates[:min(few, len(candidates))], func(a, b media.Span) int { return cmp.Compare(leadIn(a), leadIn(b)) })
	}
	spread := (count + 1) / 2
	for i := range spread {
		// A rare, heavy scene must not stand for its whole share of the title, nor must a black card.
		share := s.parts[len(parts)*(2*i+1)/(2*spread) : len(parts)*(i+1)/spread]
		isUnusual := func(p media.Span) bool { return s.weights[p] < usual/2 || s.weights[p] > 2*usual }
		candidates := slices.DeleteFunc(slices.Clone(share), isUnusual)
		if len(candidates) == 0 {
			candidates = share
		}
		s.even = append(s.even, quickestOf(candidates))
	}
	// The heaviest are apt to be of one scene, so each must lie apart from the others.
	apart := plan.Frames / uint32(8*count)
	if s.blind {
		apart = plan.Frames / uint32(count-spread+1)
	}
	left := slices.DeleteFunc(parts, func(p media.Span) bool { return slices.Contains(s.even, p) })
	for len(s.heavy) < count-spread && len(left) > 0 {
		const nearly = 0.9
		isLighter := func(p media.Span) bool { return s.weights[p] < nearly*s.weights[left[0]] }
		part := quickestOf(slices.DeleteFunc(slices.Clone(left), isLighter))
		s.heavy = append(s.heavy, part)
		left = slices.DeleteFunc(left, func(p media.Span) bool { return max(part.First, p.First)-min(part.First, p.First) < max(1, apart) })
	}
	return s
}

// weigh gives the source's bytes for each frame of each part. Where keyframes are rare they are left
// out, since they would mark out their parts whatever those show.
func weigh(scan *demux.Scan, r *recipe.Recipe, parts []media.Span, plan *media.Plan) map[media.Span]float64 {
	weights := make(map[media.Span]float64, len(parts))
	for _, load := range scan.Loads {
		if load.Key && r.Video.GOP > time.Second {
			continue
		}
		if load.At < r.Origin {
			continue
		}
		frame := uint32((load.At - r.Origin).Seconds() * plan.FrameRate())
		i, _ := slices.BinarySearchFunc(parts, frame, func(s media.Span, frame uint32) int { return cmp.Compare(s.First+s.Count-1, frame) })
		if i < len(parts) {
			weights[parts[i]] += float64(load.Bytes) / float64(parts[i].Count)
		}
	}
	return weights
}
