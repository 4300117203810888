//go:build libav

package probe

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/colour"
	"github.com/wick-cluster/wick/internal/engine/decode"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/video"
)

// maxGlimpses is at how many points a film is looked at. Its opening says little of the rest.
const maxGlimpses = 10

// film is what a study finds beyond the recipe.
type film struct {
	rate   rate
	end    time.Duration   // of its last picture
	look   video.Look      // of most of it, at its largest
	mixed  bool            // some of it has another shape
	flat   bool            // most of it is like a drawing or text
	pixels int             // of its largest picture
	broken []time.Duration // where it was seen to be damaged

	transparent bool     // some of it was seen to be
	remarks     []string // on what the source declares, and the title does not show
}

func (f *film) frames(d time.Duration) int64 { return int64(math.Round(d.Seconds() * f.rate.value())) }

// faintest is the least opacity that counts as visible.
const faintest = 0.25

// glimpse is what a few pictures in a row tell.
type glimpse struct {
	labels video.Labels
	look   video.Look
	size   libav.Geometry
	marked recipe.FieldOrder // if they are marked as interlaced
	motion motion
	flat   bool

	packing     libav.Packing
	dolbyOnly   bool
	unsupported string // what its decoder said that it lacks
	// Where there is a channel of alpha, these say whether any pixel is transparent, and whether any is visible.
	transparent, visible bool
	// Where it is RGB that is labelled as of limited range, these say so, and whether its samples say otherwise.
	limitedRGB, overflows bool
}

// steady lists the codecs whose pictures depend on nothing before their keyframe. Others may keep
// a palette, or a table, from the start of the file.
var steady = []string{
	"h264", "hevc", "vvc", "av1", "vp8", "vp9", "mpeg1video", "mpeg2video", "mpeg4", "vc1", "wmv3", "theora",
	"prores", "dnxhd", "jpeg2000", "dvvideo", "mjpeg", "cfhd", "ffv1", "v210",
}

// study fills in the recipe's picture.
func study(scan *demux.Scan, r *recipe.Recipe) (*film, error) {
	t, p, labels := scan.Video, &r.Video, scan.Declared.Colour
	*p = recipe.Video{
		Last: math.MaxInt64, GOP: t.GOP, Reordering: t.Reordering, Crop: scan.Crop, OldX264: t.AVC.OldX264(),
		Step:    time.Duration(float64(time.Second) / cmp.Or(t.FrameRate.Value(), 25)),
		Assumed: recipe.Colour{Matrix: labels.Matrix, Primaries: labels.Primaries, Transfer: labels.Transfer},
		Clock:   clockOf(scan), NeedsFreshDecoder: !slices.Contains(steady, t.Codec) || doublesBack(t),
	}
	var err error
	p.Orientation, err = orientationOf(t.Matrix)
	if err != nil {
		return nil, err
	}
	f := &film{}
	if err := f.chooseDecoding(scan, p); err != nil {
		return nil, err
	}
	pictures := decode.New(scan.Source, r)
	defer pictures.Close()
	err = opening(pictures, scan, p)
	if complaint := pictures.Unsupported(); complaint != "" && errors.Is(err, decode.ErrEmpty) {
		return nil, lacksFeature(t, complaint)
	} else if err != nil {
		return nil, err
	}

	times := showTimes(t, p)
	f.rate, p.Every = chooseRate(times, rate{int64(t.FrameRate.Num), int64(t.FrameRate.Den)})
	if p.Every == 1 {
		p.Every = 0
	}
	p.Last, p.Step = times[len(times)-1], time.Duration(float64(time.Second)/f.rate.value())/time.Duration(max(1, p.Every))
	p.Regular = regular(times, p.Step)
	f.end = t.End
	if p.Clock != recipe.Stamped || f.end <= p.Last {
		f.end = p.Last + p.Step
	}
	if r.Container.Format == "avi" || p.Clock == recipe.Unstamped {
		p.Lag = min(max(0, p.First-t.Start), time.Duration(p.Reordering)*p.Step)
	}

	if err := weaveFields(pictures, t, p); err != nil {
		return nil, err
	}
	if err := checkYCbCr(pictures, t, p); err != nil {
		return nil, err
	}
	// The spread glimpses stand for the film as a whole. Its opening and its joins may be unlike the rest.
	spread := glimpseTimes(t, p, maxGlimpses)
	var all []glimpse
	for _, at := range slices.Concat([]time.Duration{p.First}, spread, joins(t, p)) {
		g, err := look(pictures, p, at)
		if err != nil {
			return nil, err
		}
		all = append(all, g)
		if pictures.Broken() && slices.Contains(spread, at) && !slices.Contains(f.broken, at) {
			f.broken = append(f.broken, at)
		}
	}
	if err := f.holdToDeclared(scan, p, all); err != nil {
		return nil, err
	}
	glimpses := all[1:][:len(spread)]
	f.frame(glimpses, p)
	if err := f.cadence(pictures, t, p, all[1:]); err != nil {
		return nil, err
	}
	f.flat = 3*count(glimpses, func(g glimpse) bool { return g.flat }) >= 2*len(glimpses)
	return f, nil
}

func count(glimpses []glimpse, is func(glimpse) bool) (n int) {
	for _, g := range glimpses {
		if is(g) {
			n++
		}
	}
	return n
}

func clockOf(scan *demux.Scan) recipe.Clock {
	if scan.Container.Counted != 0 {
		return recipe.Unstamped
	}
	if scan.Container.Format == "avi" || slices.ContainsFunc(scan.Video.Pictures, func(p demux.Picture) bool { return p.PTS == libav.Never }) {
		return recipe.PartStamped
	}
	return recipe.Stamped
}

// doublesBack reports whether a stream covers some time twice, as at a splice.
func doublesBack(t *demux.Track) bool {
	return !slices.IsSortedFunc(t.Keys, func(a, b recipe.Keyframe) int { return cmp.Compare(a.At, b.At) })
}

// orientationOf reads a display matrix, which puts the pixel at (x, y) at (ax + cy, bx + dy).
func orientationOf(matrix [4]int32) (turn recipe.Orientation, _ error) {
	a, b, c, d := float64(matrix[0]), float64(matrix[1]), float64(matrix[2]), float64(matrix[3])
	if min(math.Abs(a), math.Abs(b)) > 0.03*max(math.Abs(a), math.Abs(b)) {
		return 0, encode.Fault("it is to be shown turned by %.0f°, and wick turns pictures only by right angles", math.Atan2(b, a)*180/math.Pi)
	}
	if math.Abs(b) > math.Abs(a) {
		turn, a, d = recipe.Transpose, c, b
	}
	if a < 0 {
		turn |= recipe.MirrorAcross
	}
	if d < 0 {
		turn |= recipe.MirrorDown
	}
	return turn, nil
}

// opening decodes the first pictures. It learns when the first is shown, how far the decoder lags,
// and whether the container's times and shape can be trusted.
func opening(pictures *decode.Decoder, scan *demux.Scan, p *recipe.Video) error {
	const count = 16
	start := scan.Container.Start
	if err := pictures.Cue(decode.Window{From: start, To: start}, decode.Careful); err != nil {
		return err
	}
	_, first, next, err := pictures.At(libav.Never)
	if err != nil {
		return err
	}
	const threeColours = 12 // bytes; a decoder assumes black and white
	if t := scan.Video; first.Geometry().Format.Paletted() && t.Codec == "rawvideo" && scan.Container.Format == "avi" && len(t.Extradata) >= threeColours {
		// Only the file's first packet has the palette.
		return encode.Fault("it has uncompressed pictures with a palette: convert it with ffmpeg -i FILE -map 0 -c copy -c:v ffv1 NEW.mkv")
	}
	p.First = first.At
	if first.Geometry().Format.XYZ() {
		p.Assumed = colour.OfXYZ
	}
	if scan.Video.Matrix == [4]int32{} { // the codec may say it instead
		p.Orientation, err = orientationOf(first.Matrix())
		if err != nil {
			return err
		}
	}
	if own, stated := cmp.Or(first.PixelShape().Value(), 1), scan.PixelShape; stated.Num > 0 && math.Abs(stated.Value()/own-1) > 0.005 {
		p.PixelShape = [2]int{stated.Num, stated.Den}
	}
	for n := 0; n < count && next != nil && err == nil; n++ {
		_, _, next, err = pictures.At(next.At)
	}
	lag := pictures.Reordering()
	switch {
	case err != nil:
	case lag > p.Reordering:
		p.Reordering = lag
		pictures.Stop()
		return opening(pictures, scan, p)
	case p.Clock == recipe.Stamped && lag > 0 && pictures.Disordered() && inDecodeOrder(scan.Video):
		p.Clock = recipe.Unstamped
		pictures.Stop()
		return opening(pictures, scan, p)
	}
	return err
}

// inDecodeOrder reports whether a stream's times of showing never go back, as those of B-frames do.
func inDecodeOrder(t *demux.Track) bool {
	return slices.IsSortedFunc(t.Pictures, func(a, b demux.Picture) int { return cmp.Compare(a.PTS, b.PTS) })
}

// glimpseTimes spreads times through a film. They lie just after keyframes, if it has enough.
func glimpseTimes(t *demux.Track, p *recipe.Video, most int) (times []time.Duration) {
	length := p.Last - p.First
	count := min(time.Duration(most), 1+length/time.Second)
	for i := range count {
		at := p.First + length/(2*count)*(2*i+1)
		k, _ := slices.BinarySearchFunc(t.Keys, at, func(m recipe.Keyframe, at time.Duration) int { return cmp.Compare(m.At, at+1) })
		at -= 8 * p.Step
		snapsToKeyframe := len(t.Keys) > 2 || length > time.Minute
		if k > 0 && snapsToKeyframe {
			at = t.Keys[k-1].At + p.Lag
		}
		times = append(times, max(p.First, at))
	}
	return times
}

// joins lists where each encode after the first begins.
func joins(t *demux.Track, p *recipe.Video) (times []time.Duration) {
	for _, e := range t.Encodes[min(1, len(t.Encodes)):] {
		// A decoder may lag, and the picture that is due must be one of the new encode's.
		times = append(times, max(p.First, e.At+time.Duration(p.Reordering)*p.Step))
	}
	return times
}

// look decodes a few pictures from a time on.
func look(pictures *decode.Decoder, p *recipe.Video, at time.Duration) (glimpse, error) {
	pictures.Stop()
	g, err := lookIn(decode.Mode{Threads: width, Thorough: true}, pictures, p, at)
	if err == nil && !pictures.Damaged() {
		return g, nil
	}
	pictures.Forget() // threads race in how they hide damage
	return lookIn(decode.Careful, pictures, p, at)
}

func lookIn(mode decode.Mode, pictures *decode.Decoder, p *recipe.Video, at time.Duration) (g glimpse, _ error) {
	if err := pictures.Cue(decode.Window{From: at, To: at + motionPictures*p.Step}, mode); err != nil {
		return g, err
	}
	_, current, next, err := pictures.At(at)
	if err != nil {
		return g, err
	}
	g.labels = video.LabelsOf(current.Frame)
	g.look, g.size = g.labels.Look(p), current.Geometry()
	g.packing, g.dolbyOnly, g.unsupported = pictures.Packing(), current.DolbyOnly(), pictures.Unsupported()
	if g.size.Format.Alpha() {
		_, highest := current.Opacity()
		g.transparent, g.visible = video.Transparent(current.Frame), highest > faintest
	}
	if current.LimitedRGB() {
		const mostOvershoot = 0.01
		g.limitedRGB, g.overflows = true, current.BeyondLimitedRange() > mostOvershoot
	}
	g.flat, err = isFlat(current.Frame)
	if err != nil {
		return g, err
	}
	var meter motionMeter
	defer meter.close()
	for n := 1; current.Geometry() == g.size; n++ {
		if interlaced, topFirst := current.Fields(); interlaced && topFirst {
			g.marked = recipe.TopFirst
		} else if interlaced {
			g.marked = recipe.BottomFirst
		}
		if !mayBeInterlaced(g.size) || meter.add(current.Frame) != nil || next == nil || n == motionPictures {
			break
		}
		// Only telecine takes more than one cycle to tell.
		if g.marked == recipe.AsMarked && !meter.combed && meter.verdict().kind == progressive {
			break
		}
		_, current, next, err = pictures.At(next.At)
		if err != nil && !errors.Is(err, decode.ErrEmpty) {
			return g, err
		}
	}
	// Text that scrolls can move as fields do, so it takes a comb to overrule the marks.
	g.motion = meter.verdict()
	if g.motion.kind == interlaced && g.marked == recipe.AsMarked && !meter.combed {
		g.motion.kind = unsure
	}
	return g, nil
}

// frame gives the title the shape and the colours that most of it has.
func (f *film) frame(glimpses []glimpse, p *recipe.Video) {
	shape := func(g glimpse) float64 { return g.look.Width / g.look.Height }
	share := func(g glimpse) int {
		return count(glimpses, func(other glimpse) bool { return video.SameShape(shape(g), shape(other)) })
	}
	best := slices.MaxFunc(glimpses, func(a, b glimpse) int {
		return cmp.Or(cmp.Compare(share(a), share(b)), cmp.Compare(a.look.Width*a.look.Height, b.look.Width*b.look.Height))
	})
	f.look, f.mixed = best.look, share(best) < len(glimpses)
	p.Shape, p.Output = [2]int{int(math.Round(8 * f.look.Width)), int(math.Round(8 * f.look.Height))}, colour.Output(f.look.System)
	if best.size.Format.XYZ() {
		p.Output = colour.Standard
	}
	for _, g := range glimpses {
		f.pixels = max(f.pixels, g.size.Width*g.size.Height)
		p.Bytes = max(p.Bytes, g.size.Bytes())
	}
}
