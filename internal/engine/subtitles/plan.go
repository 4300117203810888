//go:build libav

package subtitles

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/media"
)

const price = 20 * time.Millisecond

var bitmaps = map[string]bool{"dvd_subtitle": true, "dvb_subtitle": true, "hdmv_pgs_subtitle": true, "xsub": true}

// candidate is subtitles that become a track, unless there is a cause against it.
type candidate struct {
	mention, cause string
	flaws          []string // what the track lacks
	recipe         recipe.Subtitles
	track          media.Track
	sum            uint64 // of its cues

	stream *libav.Stream
	runs   []recipe.Run
}

// Film is what a subtitle file is fitted to.
type Film struct {
	recipe.Master
	Length time.Duration
	// othersOffset is that of a file beside it which is not forced, if any was shifted.
	othersOffset time.Duration
}

// MasterOf describes the video of a source.
func MasterOf(scan *demux.Scan) recipe.Master {
	p := scan.Video
	return recipe.Master{FrameRate: p.FrameRate.Value(), Width: p.Width, Height: p.Height, Timecode: scan.Timecode}
}

// Plan lists a source's subtitle tracks, and says what it left out.
func Plan(scan *demux.Scan, sidecars []recipe.Sidecar, rule recipe.Cues) (recipes []recipe.Subtitles, tracks []media.Track, notes []string, _ error) {
	candidates, err := embedded(scan, rule)
	if err != nil {
		return nil, nil, nil, err
	}
	film := Film{Master: MasterOf(scan), Length: scan.Video.End - scan.Video.Start}
	recipes, tracks, notes = choose(append(candidates, allBeside(sidecars, film, rule)...))
	return recipes, tracks, notes, nil
}

// allBeside gives the tracks of some files, in order. It reads the forced ones last, since their few
// cues may not show where they count from.
func allBeside(sidecars []recipe.Sidecar, film Film, rule recipe.Cues) []candidate {
	byFile := make([][]candidate, len(sidecars))
	for i, s := range sidecars {
		if !label.Named(s.Remark).Forced {
			byFile[i] = beside(s, film, rule)
			film.othersOffset = cmp.Or(film.othersOffset, byFile[i][0].recipe.Offset)
		}
	}
	for i, s := range sidecars {
		if byFile[i] == nil {
			byFile[i] = beside(s, film, rule)
		}
	}
	return slices.Concat(byFile...)
}

// PlanFile lists the tracks of a subtitle file that is itself a source. It fails if there are none.
func PlanFile(file recipe.Sidecar, film Film) (recipes []recipe.Subtitles, tracks []media.Track, notes []string, _ error) {
	candidates := beside(file, film, (&recipe.Recipe{Version: recipe.Version}).Rules().Cues)
	recipes, tracks, notes = choose(candidates)
	if len(tracks) == 0 {
		return nil, nil, nil, encode.Fault("%s", candidates[0].cause)
	}
	for i := range recipes {
		recipes[i].Sidecar, recipes[i].Format = "", recipe.WholeFile
	}
	return recipes, tracks, notes, nil
}

// choose makes tracks of the candidates that have no cause against them, and notes of the others.
func choose(candidates []candidate) (recipes []recipe.Subtitles, tracks []media.Track, notes []string) {
	var runs [][]recipe.Run
	hasDefault := false
	for _, c := range settleForced(candidates) {
		if c.cause == "" && len(tracks) == media.MaxTracks {
			c.cause = fmt.Sprintf("a title has at most %d tracks of subtitles", media.MaxTracks)
		}
		if c.cause != "" {
			notes = append(notes, fmt.Sprintf("Subtitle %s is left out: %s.", c.mention, c.cause))
			continue
		}
		for _, flaw := range c.flaws {
			notes = append(notes, fmt.Sprintf("Subtitle %s %s.", c.mention, flaw))
		}
		c.track.Rendition, c.track.Price = media.Subtitles.Track(len(tracks)), price
		c.track.Default, hasDefault = c.track.Default && !hasDefault, hasDefault || c.track.Default
		recipes, tracks, runs = append(recipes, c.recipe), append(tracks, c.track), append(runs, c.runs)
	}
	condense(runs)
	for i := range recipes {
		recipes[i].Runs = recipe.NewRuns(runs[i])
	}
	return recipes, tracks, notes
}

// embedded lists what the source itself has, in the order of its streams. Captions in the picture come last.
func embedded(scan *demux.Scan, rule recipe.Cues) (candidates []candidate, _ error) {
	var unread []candidate
	for _, t := range scan.Beside {
		c := candidate{mention: label.Mention(&t.Stream), stream: &t.Stream, recipe: recipe.Subtitles{Stream: demux.Name(t.Stream), Format: formatOf(&t.Stream)}}
		switch {
		case t.Metadata["data_type"] == "vbi_vanc_smpte_436M":
			c.cause = "it is ancillary data, and wick reads no captions from that"
		case t.Kind != libav.Subtitles && c.recipe.Format == "":
			continue
		case bitmaps[t.Codec]:
			c.cause = recipe.OnlyText
		case c.recipe.Format == "":
			c.cause = "wick reads SRT, ASS, WebVTT, mov_text, TTML and CEA-608"
		case t.Encrypted:
			c.cause = "it is encrypted"
		default:
			c.recipe.Trimmed = scan.Trimmed(t.Index)
			unread = append(unread, c)
			continue
		}
		candidates = append(candidates, c)
	}
	if p := scan.Video; p.Captioned {
		c := candidate{
			mention: fmt.Sprintf("data in stream %d (closed captions)", p.Index), stream: &libav.Stream{Index: len(scan.Tracks)},
			recipe: recipe.Subtitles{Stream: scan.Container.Video, Format: inVideo},
		}
		untimed := slices.ContainsFunc(p.Pictures, func(p demux.Picture) bool { return p.PTS == libav.Never })
		if untimed && p.Reordering > 0 && p.Codec != "mpeg2video" {
			c.cause = "the container does not say in what order the pictures are shown"
			candidates = append(candidates, c)
		} else {
			unread = append(unread, c)
		}
	}
	for i := range unread {
		describeFilm(&unread[i].recipe, MasterOf(scan), rule)
	}
	together := len(unread)
	if demux.SeeksByAnyStream(&scan.Container) { // each is its own guide
		together = 1
	}
	for some := range slices.Chunk(unread, max(1, together)) {
		surveyed, err := survey(scan, some, rule)
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, surveyed...)
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return a.stream.Index - b.stream.Index })
	return candidates, nil
}

// describeFilm notes in a track's recipe what its subtitles may leave to the video.
func describeFilm(track *recipe.Subtitles, master recipe.Master, rule recipe.Cues) {
	if track.Sidecar != "" || rule >= recipe.ComposedCues {
		track.FrameRate = master.FrameRate
	}
	if rule >= recipe.ComposedCues {
		track.Width, track.Height = master.Width, master.Height
	}
}

// trackOf labels a stream's track. A stream's language is that of its first channel of captions.
func trackOf(s *libav.Stream, r *recipe.Subtitles) media.Track {
	if r.Part == "" || r.Part == cue.ForcedPart {
		return label.Of(s, media.Subtitles)
	}
	t, language := media.Track{Role: media.Captions}, s.Metadata["language"]
	if r.Part != "CC1" {
		language = ""
	}
	label.Complete(&t, media.Subtitles, language, "")
	if t.Language == "" {
		t.Name = r.Part
	}
	return t
}

// beside gives the tracks of a file.
func beside(s recipe.Sidecar, film Film, rule recipe.Cues) (candidates []candidate) {
	mention := "file " + s.String()
	named := label.Named(s.Remark)
	if label.MayBeAnothers(s.Remark, s.Doubtful) {
		return []candidate{{mention: mention, cause: label.NotClearlyOwn}}
	}
	file := recipe.Subtitles{Sidecar: s.Name}
	describeFilm(&file, film.Master, rule)
	tracks, err := parse(s.Text, filmOf(&file), rule)
	if err != nil {
		return []candidate{{mention: mention, cause: err.Error()}}
	}
	hasSeveral := len(tracks) > 1 && tracks[1].Part != cue.ForcedPart
	var offset time.Duration
	var isStated bool
	for _, t := range tracks {
		var note []string
		if t.Part != cue.ForcedPart { // which keeps the offset of the whole track before it
			offset, isStated, note = offsetOf(t, film, named.Forced)
		}
		cues := shifted(t.Cues, offset)
		c := candidate{mention: mention, recipe: file, sum: sum(cues), flaws: slices.Concat(t.Notes, note, crowded(cues))}
		c.recipe.Sum, c.recipe.Part, c.recipe.Offset, c.recipe.Stated = sum(t.Cues), t.Part, offset, isStated
		if len(t.Unread) > 0 {
			fault := fmt.Sprintf("the times on line %d are not like %s", t.Unread[0], cmp.Or(t.TimesLike, "00:01:02,500 --> 00:01:04,000"))
			c.flaws = append(c.flaws, fmt.Sprintf("lacks %d of its cues: %s", len(t.Unread), fault))
			if len(t.Cues) == 0 {
				c.cause = fault
			}
		}
		if c.cause == "" && !named.Forced && opensLate(t.Cues, film, offset) {
			c.flaws = append(c.flaws, fmt.Sprintf("shows nothing in the first %s: its times must count from the title's start", recipe.Opening(film.Length).Round(time.Second)))
		}
		if named.Forced && slices.ContainsFunc(cues, func(c cue.Cue) bool { return c.Start >= film.Length }) {
			c.flaws = append(c.flaws, "has cues after the film's end: its times must count from the title's start")
		}
		c.track = named
		if strings.HasPrefix(t.Part, "CC") {
			c.track.Role = media.Captions
		}
		// Programs write a language into a file without asking, so its name knows better, unless it has several.
		if hasSeveral && t.Language != "" {
			c.track.Language = ""
		}
		label.Complete(&c.track, media.Subtitles, cmp.Or(c.track.Language, t.Language), named.Name)
		candidates = append(candidates, c)
	}
	return candidates
}

// opensLate reports whether no cue shows in a film's opening. One that is over at once is a file's own name.
func opensLate(cues []cue.Cue, film Film, offset time.Duration) bool {
	return !slices.ContainsFunc(cues, func(c cue.Cue) bool {
		return c.End > offset+time.Second/2 && c.Start < offset+recipe.Opening(film.Length)
	})
}

// crowded gives the flaw of cues that are more than a segment can hold, if they are.
func crowded(cues []cue.Cue) []string {
	const timesLine = 32
	changes := map[int64]int{} // in the bytes that show, by segment
	for _, c := range cues {
		changes[int64(c.Start/media.SegmentLength)] += timesLine + len(c.Payload)
		changes[int64((c.End-1)/media.SegmentLength)+1] -= timesLine + len(c.Payload)
	}
	showing := 0
	for _, segment := range slices.Sorted(maps.Keys(changes)) {
		showing += changes[segment]
		if showing > cue.MaxSegment {
			at := time.Duration(segment) * media.SegmentLength
			return []string{fmt.Sprintf("has more than the %d KiB of text that a segment holds, first at %s, and the rest is left out", cue.MaxSegment>>10, at)}
		}
	}
	return nil
}
