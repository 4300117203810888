//go:build libav

package probe

import (
	"math"
	"slices"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/fields"
	"github.com/wick-cluster/wick/internal/engine/libav"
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
}

type motionKind int

const (
	unsure motionKind = iota // too little moves, or too much
	progressive
	interlaced
	telecined
	shifted // film, each of whose frames has its two fields in different pictures
)

// mayBeInterlaced reports whether television ever had pictures so large.
func mayBeInterlaced(g libav.Geometry) bool { return g.Height <= 1152 && min(g.Width, g.Height) >= 32 }

// motionMeter compares the fields of each picture with those of the one before.
type motionMeter struct {
	grey  fields.Greyer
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
	m.grey.Close()
}

func (m *motionMeter) add(f *libav.Frame) error {
	now, err := m.grey.Of(f, 480)
	if err != nil {
		return err
	}
	g := now.Geometry()
	m.combed = m.combed || fields.Weave{Top: now, Bottom: now}.HasComb()
	last := m.last
	defer last.Free()
	m.last = now
	if last == nil {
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

func misfit(above, line, below []byte) float64 { return float64(fields.LineMisfit(above, line, below)) }

// verdict judges the pictures.
func (m *motionMeter) verdict() motion {
	if m.pairs < cycle {
		return motion{}
	}
	v := motion{order: recipe.TopFirst}
	if top, bottom := repeat(m.change[0]), repeat(m.change[1]); m.pairs >= 2*cycle && top >= 0 && bottom >= 0 {
		switch (bottom - top + cycle) % cycle {
		case 2:
			return motion{telecined, recipe.TopFirst}
		case 3:
			return motion{telecined, recipe.BottomFirst}
		}
	}
	// A top field that comes first is as near in time to the bottom field before it as to its own.
	near, far := m.before-m.own, m.after-m.own
	if near > far {
		near, far, v.order = far, near, recipe.BottomFirst
	}
	switch {
	case near < -0.5*m.own && m.combed:
		v.kind = shifted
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
