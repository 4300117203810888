//go:build libav

package probe

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// maxHard is how many hard parts an import encodes. It judges further ones by the source's bytes.
const maxHard = 10

// limits is, for each rung, the bytes a frame above which a part is hard.
type limits [media.MaxRungs]float64

// findScenes lists the title's hard scenes in the recipe, and gives the parts that it has encoded.
// Beyond the samples, each hard part leads to those beside it, and to the heaviest that is left.
func (t *trial) findScenes(s samples) (measured []media.Span) {
	var uncapped limits
	for _, r := range t.all {
		uncapped[r] = t.perFrame(2 * max(t.ceiling(r), t.typical(s.even, r)))
	}
	left, queue := s.byWeight(), slices.Concat(s.even, s.heavy)
	var lightest hardPart
	for given := len(queue); len(queue) > 0 && t.err == nil; queue = queue[1:] {
		span := queue[0]
		enough := len(measured) >= given && len(t.recipe.Scenes) >= maxHard
		if slices.Contains(measured, span) || enough {
			continue
		}
		measured, left = append(measured, span), slices.DeleteFunc(left, func(p media.Span) bool { return p == span })
		part, hard := t.tame(span, t.limitsOf(span, uncapped))
		if !hard {
			continue
		}
		part.weight = s.weights[span]
		if lightest.steps == nil || part.weight < lightest.weight {
			lightest = part
		}
		i := slices.Index(s.parts, span)
		queue = slices.Concat(queue, s.parts[max(0, i-1):min(i+2, len(s.parts))])
		if next := slices.IndexFunc(left, func(p media.Span) bool { return !slices.Contains(queue, p) }); next >= 0 {
			queue = append(queue, left[next])
		}
	}
	for _, span := range s.short {
		t.tame(span, t.limitsOf(span, uncapped))
	}
	if len(t.recipe.Scenes) >= maxHard && !s.blind {
		t.infer(lightest, left, s.weights)
	}
	return measured
}

// perFrame turns a bitrate into bytes a frame.
func (t *trial) perFrame(bitrate float64) float64 { return bitrate / 8 / t.plan.FrameRate() }

// limitsOf gives a part's limits, from those that a whole part would have if no rung had a cap.
func (t *trial) limitsOf(span media.Span, uncapped limits) (limit limits) {
	// A short ending has fewer frames to share the cost of its keyframe, so it counts as a little longer than it is.
	counted := float64(span.Count) + (float64(t.plan.PartFrames)-float64(span.Count))/4
	if span.First == 0 {
		counted = float64(t.plan.PartFrames)
	}
	for _, r := range t.all {
		if video.IsShortEnding(t.plan, span) {
			limit[r] = min(uncapped[r]*counted, t.roomForEnding(span, r)) / float64(span.Count)
		} else {
			limit[r] = min(uncapped[r], t.perFrame(t.allowed(r)))
		}
	}
	return limit
}

// lentToEnding is the largest share of a cap that other parts give up, to make room for a short ending's keyframe.
const lentToEnding = 0.1

// roomForEnding is the most bytes that a rung's cap leaves for a short ending. Its bitrate is reckoned over its
// segment, and over the one before too if that is short: see media.Plan.Peak.
func (t *trial) roomForEnding(ending media.Span, r media.Rendition) float64 {
	last := t.plan.Segments() - 1
	frames := t.plan.Segment(last).Count
	boxes := t.boxes(r, frames)
	if t.plan.CountsWithPrevious(last) {
		previous := t.plan.Segment(last - 1).Count
		frames, boxes = frames+previous, boxes+t.boxes(r, previous)
	}
	const rounding = 0.995
	whole := rounding * t.maxPeak(r) / 8 * t.plan.Time(frames).Truncate(time.Millisecond).Seconds()
	others := float64(frames - ending.Count)
	lent := min(lentToEnding*others, float64(t.plan.PartFrames-ending.Count))
	return max(1, (whole-float64(boxes))*(float64(ending.Count)+lent)/float64(frames))
}

// hardPart is what was learnt of one.
type hardPart struct {
	weight float64
	over   limits // by what factor each rung passed its limit
	steps  []uint8
}

// tame encodes a part. If it is hard, it adds a scene for the frames that make it so, and finds how much coarser they must be.
func (t *trial) tame(span media.Span, limit limits) (part hardPart, hard bool) {
	t.encode([]media.Span{span}, t.all)
	first, end := int(span.Count), 0
	for _, r := range t.all {
		part.over[r] = float64(t.bytes(span, r)) / limit[r] / float64(span.Count)
		if part.over[r] <= 1 {
			continue
		}
		for n, size := range t.sizesOf(span, r) {
			if n > 0 && float64(size) > limit[r] { // a keyframe is large in any scene
				first, end = min(first, n), max(end, n+1)
			}
		}
	}
	if slices.Max(part.over[:]) <= 1 {
		return part, false
	}
	if first <= 3 { // the pictures just after a fine keyframe are small in any scene
		first = 0
	}
	for _, r := range t.all { // the other frames must leave the scene at least half of its share
		sizes := t.sizesOf(span, r)
		if first >= end || float64(sum(sizes)-sum(sizes[first:end])) > limit[r]*(float64(span.Count)-float64(end-first)/2) {
			first, end = 0, int(span.Count)
		}
	}
	part.steps = make([]uint8, len(t.all))
	t.recipe.Scenes = append(t.recipe.Scenes, recipe.Scene{First: span.First + uint32(first), Count: uint32(end - first), Steps: part.steps})

	var own, start quantizers
	for r, rung := range t.recipe.Rungs {
		own[r], start[r] = rung.Quantizer, rung.Quantizer
		if scenes := t.recipe.Scenes; len(scenes) > 1 && part.over[r] > 1 { // it is likely to be like the last
			start[r] += int(scenes[len(scenes)-2].Steps[r])
		}
	}
	t.search([]media.Span{span}, t.all, own, start,
		func(r media.Rendition, quantizer int) { part.steps[r] = uint8(quantizer - own[r]) },
		func(r media.Rendition) float64 {
			if t.err != nil || part.over[r] <= 1 {
				return 0
			}
			// The scene keeps to the limit by itself too, so that it is as coarse in each of its parts.
			within := float64(sum(t.sizesOf(span, r)[first:end])) / float64(max(end-first, int(span.Count)/4))
			return max(within, float64(t.bytes(span, r))/float64(span.Count)) / limit[r]
		})
	return part, true
}

// infer adds scenes for the parts, heaviest first, that are likely to be hard, going by one that is.
func (t *trial) infer(known hardPart, parts []media.Span, weights map[media.Span]float64) {
	for _, span := range parts {
		steps := make([]uint8, len(t.all))
		for r, over := range known.over[:len(steps)] {
			over *= weights[span] / max(1, known.weight)
			if over > 1 {
				steps[r] = uint8(min(int(known.steps[r])+video.Steps(over/known.over[r]), 1+video.Steps(over), video.WorstQuantizer))
			}
		}
		if slices.Max(steps) == 0 || len(t.recipe.Scenes) == recipe.MaxScenes {
			break
		}
		t.recipe.Scenes = append(t.recipe.Scenes, recipe.Scene{First: span.First, Count: span.Count, Steps: steps})
	}
}
