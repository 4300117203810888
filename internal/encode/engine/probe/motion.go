//go:build libav

package probe

import (
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/recipe"
)

// Telecine repeats a field of each parity once in five pictures. motionPictures holds three such cycles.
const (
	cycle          = 5
	motionPictures = 3*cycle + 1
)

// motion is how the fields of some pictures lie in time. Their marks are no guide to that: film is
// often marked as interlaced, and a careless copy of video is not.
type motion struct {
	kind  motionKind
	order recipe.FieldOrder
	step  time.Duration // between pictures
}

type motionKind int

const (
	unsure motionKind = iota // too little moves, or too much
	progressive
	interlaced
	telecined
)

// mayBeInterlaced reports whether television ever had pictures so large.
func mayBeInterlaced(g libav.Geometry) bool { return g.Height <= 1152 && min(g.Width, g.Height) >= 32 }

// motionMeter compares the fields of each picture with those of the one before.
type motionMeter struct {
	grey  greyer
	last  *libav.Frame
	pairs int

	combed bool // some picture shows its fields

	// How badly a top field fits with the bottom one of its own picture, of the one before, and of the one after.
	own, before, after float64
	// How much the top and the bottom field change, at each place in a cycle.
	change [2][cycle]float64
}

func (m *motionMeter) close() {
	m.last.Free()
	m.grey.close()
}

func (m *motionMeter) add(f *libav.Frame) error {
	now, err := m.grey.of(f, 480)
	if err != nil {
		return err
	}
	g := now.Geometry()
	m.combed = m.combed || hasComb(now)
	last := m.last
	defer last.Free()
	if m.last = now; last == nil {
		return nil
	}
	row := func(f *libav.Frame, y int) []byte { return f.Row(0, y)[:g.Width] }
	for y := 1; y+1 < g.Height; y += 2 {
		m.own += misfit(row(now, y-1), row(now, y), row(now, y+1))
		m.before += misfit(row(now, y-1), row(last, y), row(now, y+1))
		m.after += misfit(row(last, y-1), row(now, y), row(last, y+1))
		for parity := range 2 {
			m.change[parity][m.pairs%cycle] += misfit(row(last, y-1+parity), row(now, y-1+parity), row(last, y-1+parity))
		}
	}
	m.pairs++
	return nil
}

// misfit is how far a line is from the mean of two others.
func misfit(above, line, below []byte) float64 {
	var sum int
	for x, sample := range line {
		d := int(above[x]) + int(below[x]) - 2*int(sample)
		sum += d * d
	}
	return float64(sum)
}

// verdict judges the pictures, which spanned the given time.
func (m *motionMeter) verdict(span time.Duration) motion {
	if m.pairs < cycle {
		return motion{}
	}
	v := motion{order: recipe.TopFirst, step: span / time.Duration(m.pairs)}
	if top, bottom := repeat(m.change[0]), repeat(m.change[1]); m.pairs >= 2*cycle && top >= 0 && bottom >= 0 {
		switch (bottom - top + cycle) % cycle {
		case 2:
			return motion{telecined, recipe.TopFirst, v.step}
		case 3:
			return motion{telecined, recipe.BottomFirst, v.step}
		}
	}
	// A top field that comes first is as near in time to the bottom field before it as to its own.
	near, far := m.before-m.own, m.after-m.own
	if near > far {
		near, far, v.order = far, near, recipe.BottomFirst
	}
	switch {
	case far < 0.15*m.own || far == 0:
	case math.Abs(near) < 0.25*far:
		v.kind = interlaced
	case near > 0.6*far:
		v.kind = progressive
	}
	return v
}

// repeat finds the one place in a cycle where a field hardly changes, or gives -1.
func repeat(change [cycle]float64) int {
	sorted := slices.Sorted(slices.Values(change[:]))
	if sorted[0] >= 0.3*sorted[1] {
		return -1
	}
	return slices.Index(change[:], sorted[0])
}

// scan decides what becomes of interlaced pictures, and with that the title's rate.
func (f *film) scan(glimpses []glimpse, p *recipe.Picture) {
	count := func(is func(g glimpse) bool) int { return count(glimpses, is) }
	combed := func(g glimpse) bool { return g.motion.kind >= interlaced }
	order := recipe.TopFirst
	if 2*count(func(g glimpse) bool { return combed(g) && g.motion.order == recipe.BottomFirst }) > count(combed) {
		order = recipe.BottomFirst
	}

	// Film whose fields a player is only told to repeat comes at its own rate, and does not count against it.
	cadenced := count(func(g glimpse) bool { return g.motion.kind == telecined })
	video := count(func(g glimpse) bool {
		return g.motion.kind != unsure && g.motion.kind != telecined && g.motion.step < 37*time.Millisecond
	})
	if math.Abs(f.rate.value()-30) < 0.1 && cadenced > 0 && cadenced >= 2*video {
		p.Scan, p.Order, f.rate = recipe.Telecine, order, f.rate.times(cycle-1, cycle)
		return
	}

	mismarked := count(func(g glimpse) bool { return combed(g) && g.marked != g.motion.order })
	right := count(func(g glimpse) bool {
		return g.motion.kind == progressive || combed(g) && g.marked == g.motion.order
	})
	if mismarked >= min(2, len(glimpses)) && mismarked > 3*right {
		p.Order = order
	}
	marked := func(is func(g glimpse) bool) int {
		return count(func(g glimpse) bool { return g.marked != recipe.AsMarked && is(g) })
	}
	whole := marked(func(g glimpse) bool { return g.motion.kind == progressive })
	if p.Order != recipe.AsMarked || marked(combed) > 0 || marked(func(glimpse) bool { return true }) > 2*whole {
		f.showFields(p)
	}
}

// showFields gives the title a frame for each field.
func (f *film) showFields(p *recipe.Picture) {
	if p.Scan = recipe.FramePerField; 2*f.rate.value() < maxRate {
		f.rate = f.rate.times(2, 1)
	}
}
