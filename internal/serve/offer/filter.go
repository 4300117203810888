package offer

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"

	tag "golang.org/x/text/language"

	"github.com/wick-cluster/wick/internal/media"
)

// Filter fits an offer to one kind of device, by the query of the URL that opens a title. It only chooses among
// the title's tracks, reorders them and moves the default, so it needs no signature. The zero value changes nothing.
type Filter struct {
	maxFPS    float64
	stereo    bool
	noImages  bool
	takesAV1  bool
	languages []tag.Tag // the best first

	query url.Values
}

// maxLanguages is more than any device's settings hold.
const maxLanguages = 16

// filterParameters has, for each parameter, what it takes and how that is read.
var filterParameters = map[string]struct {
	takes string
	read  func(f *Filter, value string) (ok bool)
}{
	"max_fps": {"a number of frames a second, such as 30", func(f *Filter, value string) bool {
		f.maxFPS, _ = strconv.ParseFloat(value, 64) // 0 if it is no number
		return f.maxFPS > 0
	}},
	"audio": {"stereo or surround", func(f *Filter, value string) bool {
		f.stereo = value == "stereo"
		return f.stereo || value == "surround"
	}},
	"images": {"no or yes", func(f *Filter, value string) bool {
		f.noImages = value == "no"
		return f.noImages || value == "yes"
	}},
	"codec": {"h264, or h264,av1", func(f *Filter, value string) bool {
		f.takesAV1 = value == "h264,av1" || value == "av1,h264"
		return f.takesAV1 || value == "h264"
	}},
	"lang": {"language tags, the best first, such as de or pt-BR,en", (*Filter).readLanguages},
}

// ParseFilter passes over the parameters that are not a filter's. Its errors don't quote the query.
func ParseFilter(query url.Values) (f Filter, _ error) {
	if len(query) == 0 {
		return f, nil
	}
	f.query = url.Values{}
	for _, name := range slices.Sorted(maps.Keys(filterParameters)) {
		values, parameter := query[name], filterParameters[name]
		if values == nil {
			continue
		}
		if len(values) > 1 || !parameter.read(&f, values[0]) {
			return Filter{}, fmt.Errorf("give %s once, with %s", name, parameter.takes)
		}
		f.query[name] = values
	}
	return f, nil
}

func (f *Filter) readLanguages(list string) bool {
	for text := range strings.SplitSeq(list, ",") {
		parsed, err := tag.Parse(text)
		if err != nil || len(f.languages) == maxLanguages {
			return false
		}
		f.languages = append(f.languages, parsed)
	}
	return true
}

// IsSet reports whether the query had any filter.
func (f Filter) IsSet() bool { return len(f.query) > 0 }

// Query is the end of a URL that carries the filter on, with a ticket if there is one.
func (f Filter) Query(ticket string) string {
	switch {
	case !f.IsSet():
		return Query(ticket)
	case ticket == "":
		return "?" + f.query.Encode()
	}
	return Query(ticket) + "&" + f.query.Encode()
}

// HidesStills reports whether thumbnails and I-frames are to be left out.
func (f Filter) HidesStills() bool { return f.noImages }

// Ladders gives the prepared ladders that the device may be offered. It gets AV1 only if it asks: some players decode
// both codecs, but switch between them by bitrate and then fail, and nothing in a request tells them from the others.
func (f Filter) Ladders(prepared []Prepared) []Prepared {
	return slices.DeleteFunc(slices.Clone(prepared), func(l Prepared) bool { return l.Form == media.AV1 && !f.takesAV1 })
}

// The reasons for which a device can play nothing of a title.
var (
	ErrTooFast  = errors.New("every rendition has more frames a second than max_fps")
	ErrNoStereo = errors.New("this title has no audio in stereo")
)

// Apply changes an offer, or says why nothing of it would play.
func (f Filter) Apply(o *Offer) error {
	if !f.IsSet() {
		return nil
	}
	kept := slices.DeleteFunc(slices.Clone(o.Video), f.removesRung)
	if len(kept) == 0 {
		return tooFast(o.Video)
	}
	o.Video = kept
	if len(o.Sound) > 0 {
		if err := f.applyToSound(o); err != nil {
			return err
		}
	}
	slices.SortStableFunc(o.Subtitles, func(a, b Track) int { return f.rank(a) - f.rank(b) })
	return nil
}

// tooFast says what to do. To list the rungs anyway would hand a device what its app has said that it can't decode.
func tooFast(rungs []Track) error {
	slowest := math.Inf(1)
	for _, t := range rungs {
		slowest = min(slowest, t.FrameRate)
	}
	return fmt.Errorf("%w: the slowest has %.5g, and a filter only leaves renditions out. "+
		"Ask for max_fps=%.0f, or import the title with a profile that has a slower rung, such as 720:30fps", ErrTooFast, slowest, math.Ceil(slowest))
}

func (f Filter) removesRung(t Track) bool {
	const rounding = 0.001 // as playlists state a rate
	return f.maxFPS > 0 && t.FrameRate > f.maxFPS+rounding
}

func (f Filter) applyToSound(o *Offer) error {
	// Playlists take surround sound for the same mix as the stereo before it, so the two move together.
	var mixes [][]Track
	for _, t := range o.Sound {
		switch isSurround := t.Channels > 2; {
		case isSurround && f.stereo:
		case isSurround && o.Edition != media.OneGroup && len(mixes) > 0:
			mixes[len(mixes)-1] = append(mixes[len(mixes)-1], t)
		default:
			mixes = append(mixes, []Track{t})
		}
	}
	if len(mixes) == 0 {
		return ErrNoStereo
	}
	slices.SortStableFunc(mixes, func(a, b []Track) int { return f.rank(a[0]) - f.rank(b[0]) })
	o.Sound = slices.Concat(mixes...)

	// The default moves only to a better language, and never to a commentary or a description.
	isProgramme := func(t Track) bool { return t.Role == media.Main || t.Role == media.Dub }
	present, best := slices.IndexFunc(o.Sound, func(t Track) bool { return t.Default }), slices.IndexFunc(o.Sound, isProgramme)
	isBetter := present >= 0 && best >= 0 && f.rank(o.Sound[best]) < f.rank(o.Sound[present])
	if present < 0 || isBetter {
		for i := range o.Sound {
			o.Sound[i].Default = i == max(0, best)
		}
	}
	return nil
}

// rank is lower for a track in a better language. Within one language, the very tag comes before another region's.
func (f Filter) rank(t Track) int {
	own := tag.Make(t.Language)
	ownBase, _, _ := own.Raw()
	for i, wanted := range f.languages {
		switch base, _, _ := wanted.Raw(); {
		case wanted == own:
			return 2 * i
		case base == ownBase:
			return 2*i + 1
		}
	}
	return 2 * len(f.languages)
}
