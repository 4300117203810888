//go:build libav

package probe

import (
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

// longGOP is the time between keyframes past which a seek can be slow.
const longGOP = 20 * time.Second

// videoNotes say what became of the source's video, and of the streams that belong to no part of the title.
func videoNotes(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, f *film) []string {
	ladder := plan.Ladder()
	p, top := &r.Video, r.Rungs[ladder[len(ladder)-1].InRecipe()]
	took := fmt.Sprintf("Took %s as %d×%d at %.5g frames a second", name(scan.Video), top.Width, top.Height, plan.FrameRate())
	for _, step := range []struct {
		taken bool
		words string
	}{
		{p.Crop != recipe.Crop{}, "cropped"},
		{p.Eye != recipe.WholePicture, "showing only the left eye's view of its 3D"},
		{f.transparent, "laid over black where its alpha is transparent"},
		{p.Orientation != 0, "set upright"},
		{p.Scan == recipe.FramePerField && !p.Matched, "deinterlaced"},
		{p.Matched, "deinterlaced where it is not film"},
		{p.Scan == recipe.Telecine, "with its telecine undone"},
		{!colour.Alike(f.look.System, p.Output), "converted to BT.709"},
		{len(r.SoftenedRungs) > 0, "with its grain softened"},
		{f.mixed, "with bars where its shape changes"},
	} {
		if step.taken {
			took += ", " + step.words
		}
	}
	notes := slices.Concat([]string{took + "."}, f.remarks, scan.Remarks)
	if holes := scan.Video.Holes; len(holes) > 0 {
		notes = append(notes, fmt.Sprintf("Its picture is missing, and so freezes, where the file holds only zeros: %s.", recipe.DescribeRanges(holes, r.Origin)))
	}
	if len(f.broken) > 0 {
		notes = append(notes, fmt.Sprintf("Its picture is damaged at %d of the points that the import looked at, first near %s.",
			len(f.broken), max(0, f.broken[0]-r.Origin).Round(time.Second)))
	}
	if p.GOP > longGOP {
		notes = append(notes, fmt.Sprintf("Its keyframes are up to %s apart, so a cold seek can be slow.", p.GOP.Round(time.Second)))
	}
	for _, t := range scan.Tracks {
		switch {
		case t == scan.Video:
		case !slices.Contains(scan.Beside, t):
			notes = append(notes, "Left out "+name(t)+": it belongs to another programme.")
		case t.Kind == libav.Video && t.Disposition.Has(libav.Cover), t.Kind == libav.Video && t.Packets == 1:
			notes = append(notes, "Left out "+name(t)+": it is a still.")
		case t.Kind == libav.Video:
			notes = append(notes, "Left out "+name(t)+": a title has one picture.")
		}
	}
	return notes
}

func name(t *demux.Track) string {
	if t.Kind == libav.Video {
		return fmt.Sprintf("stream %d (%s, %d×%d)", t.Index, t.Codec, t.Width, t.Height)
	}
	return fmt.Sprintf("stream %d (%s)", t.Index, t.Codec)
}
