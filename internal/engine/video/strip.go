//go:build libav

package video

import (
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/likeness"
)

// strip is the middle rows of each of a segment's pictures. A slow encode of it costs a quarter of one of the whole, and
// tells well enough how that would come out, so that most segments need only one.
type strip struct {
	top, height int
	pictures    pictures // none if the rung is too small to gain by it
	quick       losses
}

// survey measures the quick encode, and finds the setting with which to try the whole segment first.
func (s *segment) survey(e slowEncoder) (want target, first setting, _ error) {
	var st strip
	defer st.pictures.free()
	if err := st.cut(s.pictures); err != nil {
		return want, first, err
	}
	var meter, stripMeter likeness.Meter
	err := h264Stream(s.quick, s.rung.SPS, s.rung.PPS).replay(func(n int, f *libav.Frame) error {
		want.quick = append(want.quick, meter.Compare(f, s.pictures[n]))
		if st.pictures == nil {
			return nil
		}
		rows, err := f.Rows(st.top, st.height)
		if err == nil {
			defer rows.Free()
			st.quick = append(st.quick, stripMeter.Compare(rows, st.pictures[n]))
		}
		return err
	})
	if err != nil {
		return want, first, err
	}
	want.allowed = allowances(want.quick, likeness.Masking(s.pictures))

	first = s.guess(e)
	const mostTrials, near = 2, decibel * 6 / 10 // a longer step is too unsure to take untried
	for trial := 0; trial < mostTrials && st.pictures != nil; trial++ {
		_, got, err := e.try(s, st.pictures, first)
		if err != nil {
			return want, first, err
		}
		a := st.foretell(want, first, got, e.handicap)
		first = e.next(a)
		if step := score(first.crf-a.crf) * e.step; max(step, -step) <= near {
			break
		}
	}
	return want, first, nil
}

func (st *strip) cut(whole pictures) error {
	const least, block = 96, 32
	g := whole[0].Geometry()
	if g.Height < 2*least || g.Width < least {
		return nil
	}
	st.height = max(least, g.Height/4/block*block)
	st.top = (g.Height - st.height) / 2 / 16 * 16
	for _, f := range whole {
		rows, err := f.Rows(st.top, st.height)
		if err != nil {
			return err
		}
		st.pictures = append(st.pictures, rows)
	}
	return nil
}

// foretell takes each whole picture to compare with the quick encode as its strip did.
func (st *strip) foretell(want target, with setting, got losses, handicap score) *attempt {
	unseen := floored(likeness.Loss{})
	for n := range got {
		slow, quick, whole := floored(got[n]), floored(st.quick[n]), floored(want.quick[n])
		got[n].Detail = slow.Detail*whole.Detail/quick.Detail - unseen.Detail
		got[n].Structure = slow.Structure*whole.Structure/quick.Structure - unseen.Structure
	}
	a := want.judge(with, nil, got)
	a.mean += handicap
	for n := range a.surpluses {
		a.surpluses[n] += handicap
	}
	return a
}
