//go:build libav

package audio

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	// opening is how much of a stream shows how its frames lie.
	opening = 3 * time.Second
	// The CPU time for a segment is about this for each channel that is made, and for each that is read.
	pricePerOutput = 20 * time.Millisecond
	pricePerInput  = 3 * time.Millisecond
)

// stream is an audio stream that decodes, or some of its channels.
type stream struct {
	*demux.Track
	label         media.Track
	feed          recipe.Feed
	names         []string // of its channels
	titled        bool     // its title gave that name
	stated        bool     // the catalogue's layout did
	counted       string   // the letter or number by which its title counts languages
	twins         twins
	sound         recipe.TimeRange // from its first audible sample to its last
	contents      []content        // of each
	levels        []level          // of each
	offset, total int              // the first one's number in the whole stream, and how many that has
}

// mix is the streams that make up what a viewer hears as one track.
type mix []*stream

// Extent says when a source's default track has audio.
type Extent struct {
	Start, End time.Duration
	Sound      recipe.TimeRange // without the silence at its ends
}

// Plan lists a source's audio tracks, the default first, and says what it left out.
func Plan(scan *demux.Scan, analyser *Analyser, stated layout.Layout, advice Advice) (
	recipes []recipe.Audio, tracks []media.Track, extent Extent, notes []string, _ error,
) {
	if stated.Mute {
		return nil, nil, Extent{}, nil, nil
	}
	mixes, notes, err := findMixes(scan, analyser, stated, advice)
	if err != nil || len(mixes) == 0 {
		return nil, nil, Extent{}, notes, err
	}
	if !slices.ContainsFunc(mixes, mix.heard) {
		notes = append(notes, "It plays with no sound: its audio holds only silence.")
	}
	main := slices.MaxFunc(mixes, func(a, b mix) int { return slices.Compare(a.rank(), b.rank()) })
	mixes = append([]mix{main}, slices.DeleteFunc(mixes, func(m mix) bool { return m[0] == main[0] })...)
	for i, m := range mixes {
		stereo, speakers := m.speakers()
		made := []recipe.Audio{{Feeds: m.feeds(stereo)}}
		if surrounds(slices.DeleteFunc(slices.Clone(speakers), func(s recipe.Speaker) bool { return s == 0 })) {
			made = append(made, recipe.Audio{Feeds: m.feeds(speakers), Surround: true})
		}
		if len(tracks)+len(made) > media.MaxTracks {
			notes = append(notes, fmt.Sprintf("Sound %s is left out: a title has at most %d tracks of sound.", label.Mention(&m[0].Stream), media.MaxTracks))
			continue
		}
		if slices.Contains(speakers, recipe.MaybeBass) {
			notes = append(notes, fmt.Sprintf("The %d channels from sound %s on have no labels, so all are mixed into its stereo.", len(speakers), label.Mention(&m[0].Stream)))
		}
		for _, r := range made {
			r.Lacking = !m.heard() || !m.isWhole()
			t := m[0].label
			t.Rendition, t.Default = media.Audio.Track(len(tracks)), i == 0
			t.Price = time.Duration(r.Channels())*pricePerOutput + time.Duration(len(speakers))*pricePerInput
			recipes, tracks = append(recipes, r), append(tracks, t)
		}
	}
	extent = Extent{Start: main[0].Start, End: main[0].End}
	for _, s := range main {
		extent.Sound = spanning(extent.Sound, s.sound)
	}
	return recipes, tracks, extent, notes, nil
}

const holdsData = "it holds data, such as Dolby E or AC-3, in place of samples"

// rejections are the streams that are left out.
type rejections struct{ notes, causes []string }

func (r *rejections) add(t *demux.Track, cause any) {
	r.notes = append(r.notes, fmt.Sprintf("Sound %s is left out: %v.", label.Mention(&t.Stream), cause))
	r.causes = append(r.causes, fmt.Sprintf("%s: %v", label.Mention(&t.Stream), cause))
}

// findMixes groups a source's channels: the first as its layout says, and the rest by their own labels.
// A source that has audio, but none that can be used, is refused.
func findMixes(scan *demux.Scan, analyser *Analyser, stated layout.Layout, advice Advice) (mixes []mix, notes []string, _ error) {
	var rejected rejections
	streams, notes, err := usable(scan, analyser, &rejected)
	if err != nil {
		return nil, nil, err
	}
	mixes, rest, err := arrange(streams, stated)
	if err != nil {
		return nil, nil, err
	}
	var parts []*stream
	for _, s := range rest {
		own := s.parts(scan.Container.Format)
		parts = append(parts, own...)
		if len(own) == 0 {
			rejected.add(s.Track, holdsData)
		} else if slices.Contains(s.contents, data) {
			notes = append(notes, fmt.Sprintf("Some channels of sound %s are left out: %s.", label.Mention(&s.Stream), holdsData))
		}
	}
	guessed := group(parts, scan.Container.Format)
	if len(mixes) == 0 {
		if len(guessed) == 0 && len(rejected.causes) > 0 {
			return nil, nil, encode.Fault("none of its sound can be used (%s)", strings.Join(rejected.causes, "; "))
		}
		if err := checkGuesses(guessed, advice.ifRefused); err != nil {
			return nil, nil, err
		}
	}
	if err := checkLanguages(guessed, streams, stated.Channels(), advice); err != nil {
		return nil, nil, err
	}
	notes = slices.Concat(rejected.notes, notes, choices(guessed, advice.ifWrong))
	guessed, dualNotes := splitDual(guessed, advice.ifWrong)
	return append(mixes, guessed...), append(notes, dualNotes...), nil
}

// usable decodes each audio stream, and gives those that do.
func usable(scan *demux.Scan, analyser *Analyser, rejected *rejections) (streams []*stream, notes []string, _ error) {
	var tracks []*demux.Track
	for _, t := range scan.Beside {
		switch {
		case t.Kind != libav.Audio:
		case t.Packets == 0:
			notes = append(notes, fmt.Sprintf("Sound %s is left out: it is empty.", label.Mention(&t.Stream)))
		case t.Encrypted:
			rejected.add(t, "it is encrypted")
		case !t.Decodable:
			rejected.add(t, "FFmpeg has no decoder for it")
		default:
			tracks = append(tracks, t)
		}
	}
	files := &demux.Files{Source: scan.Source}
	defer files.Close()
	analyses, err := analyseAll(files, scan, analyser, tracks)
	if err != nil {
		return nil, nil, err
	}
	for _, t := range tracks {
		s := newStream(t, analyses[t].service)
		gaps, err := s.learn(files, scan, analyses[t])
		if errors.Is(err, encode.ErrSource) {
			rejected.add(t, err)
			continue
		} else if err != nil {
			return nil, nil, err
		}
		streams = append(streams, s)
		if len(gaps) > 0 {
			notes = append(notes, fmt.Sprintf("Sound %s has gaps of silence, where it is missing or does not decode: %s.", label.Mention(&t.Stream), recipe.DescribeRanges(gaps, scan.Video.Start)))
		}
	}
	return streams, notes, nil
}

// isWhole reports whether nothing marks a mix as only a part of the programme.
func (m mix) isWhole() bool {
	return !m[0].Disposition.Has(libav.Aside) && !label.Partial.MatchString(m[0].title())
}

// rank is highest for the mix that should play unasked: the whole programme, for all listeners. Only
// among such does the container's choice count.
func (m mix) rank() []int {
	s := m[0]
	return []int{one(s.label.Role == media.Main || s.label.Role == media.Dub), one(!s.Disposition.Has(libav.Disabled)), one(m.isWhole()), one(m.heard()), one(s.label.Default)}
}

func (s *stream) title() string { return cmp.Or(s.Metadata["title"], s.Metadata["name"]) }

// narration lists the codes that broadcasters give an audio description in place of its language.
var narration = []string{"nar", "qad"}

// newStream labels a stream by its container, and by the service that its own frames name.
func newStream(t *demux.Track, service libav.Disposition) *stream {
	t.Disposition |= service
	if slices.Contains(narration, strings.ToLower(t.Metadata["language"])) {
		t.Disposition |= libav.VisualImpaired
		delete(t.Metadata, "language")
	}
	s := &stream{Track: t, label: label.Of(&t.Stream, media.Audio), feed: recipe.Feed{Stream: demux.Name(t.Stream), Grid: 1, Checked: true}}
	if len(s.languages()) > 1 {
		s.label = s.programmeLabel(0)
	}
	return s
}

// learn fills in a stream's channels and its feed, and gives the gaps in it.
func (s *stream) learn(files *demux.Files, scan *demux.Scan, found *analysis) (gaps timeSet, _ error) {
	heard := found.heard.joined(brief)
	if found.err != nil {
		return nil, found.err
	}
	if len(heard) == 0 {
		return nil, encode.Fault("it does not decode")
	}
	s.names, s.contents, s.levels, s.feed.Primers = found.richest(), found.contents(), found.levels(), found.primers
	s.total, s.twins, s.sound = len(s.names), found.twins, found.sound
	if found.unusual {
		s.AAC = demux.AAC{Unfit: true}
	}
	extent := found.extent()
	gaps = found.missed(extent)
	s.feed.Start, s.feed.End, s.feed.Gaps = extent.From, extent.To+recipe.Slack, gaps
	for near := brief; len(s.feed.Gaps) > recipe.MaxGaps; near += near / 4 {
		s.feed.Gaps = gaps.joined(near)
	}
	// Data that a parser can't make out gives no packets, so a late start or an early end may be damage too.
	film := timeSet{{From: scan.Video.Start, To: scan.Video.End}}
	gaps = slices.Concat(gaps, film.without(timeSet{extent}, recipe.Slack)).joined(0)

	defer libav.Portable()()
	from := slices.MaxFunc(heard, func(a, b recipe.TimeRange) int {
		return cmp.Compare(min(a.To-a.From, opening), min(b.To-b.From, opening))
	}).From
	readers, err := decode(files, &scan.Container, &recipe.Audio{Feeds: []recipe.Feed{s.feed}}, pass{from: from, to: from + opening})
	if err != nil {
		return nil, err
	}
	const convert = "so it decodes only from its start: convert the file with %s"
	switch r := readers[0]; {
	case r.split > 1:
		return nil, encode.Fault("its packets split its samples, "+convert, scan.Remux(true))
	case r.outruns():
		return nil, encode.Fault("its timestamps lag far behind its samples, "+convert, scan.Remux(true))
	default:
		s.feed.Grid, s.feed.Phase = findGrid(r.frames)
		return gaps, nil
	}
}
