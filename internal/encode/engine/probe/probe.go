//go:build libav

// Package probe examines a source and plans its title. The same file and build always give the
// same plan.
package probe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
	"github.com/wick-cluster/wick/internal/encode/engine/sound"
	"github.com/wick-cluster/wick/internal/encode/engine/subtitles"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// overhang is how far sound may reach beyond the picture and be cut. Past it, a picture is held.
const overhang = 90 * time.Millisecond

// Plan examines a source. The plan has no build, and of its source only the recipe. The notes say
// what was taken and what was left out.
func Plan(source demux.Source, sidecars []recipe.Sidecar, options recipe.Options) (plan *media.Plan, notes []string, _ error) {
	stated, err := layout.Parse(options.Layout)
	if err != nil {
		return nil, nil, encode.Fault("its layout %w", err)
	}
	var hearing sound.Hearing
	scan, err := demux.Examine(source, hearing.Follow)
	if err != nil {
		return nil, nil, err
	}
	r := &recipe.Recipe{Version: recipe.Version, Container: scan.Container, Edition: media.ByChannels, Options: options}
	film, err := study(scan, r)
	if err != nil {
		return nil, nil, err
	}
	sounds, soundTracks, soundStart, soundEnd, soundNotes, err := sound.Plan(scan, &hearing, stated)
	if err != nil {
		return nil, nil, err
	}
	r.Sounds, plan = sounds, clock(film.rate)
	r.Origin = r.Picture.First - r.Picture.Lag
	end := film.end - r.Picture.Lag
	if len(sounds) > 0 {
		if early := r.Origin - soundStart; early > overhang {
			r.Origin -= plan.Time(uint32(film.frames(min(early, media.MaxLength))))
		}
		if soundEnd > end+overhang {
			end = soundEnd
		}
	}
	if length := end - r.Origin; length > media.MaxLength {
		return nil, nil, encode.Fault("it plays for %s, and the limit is %s", length.Round(time.Second), media.MaxLength)
	}
	every := time.Duration(max(1, r.Picture.Every))
	lastFrame := film.frames(r.Picture.Last - r.Picture.Lag - r.Origin - plan.Time(1)*(every-1)/(2*every))
	plan.Frames = uint32(max(lastFrame+1, film.frames(end-r.Origin)))
	r.Master = subtitles.MasterOf(scan)
	if err := trim(plan, r, film); err != nil {
		return nil, nil, err
	}
	if err := placeCues(plan, r, film); err != nil {
		return nil, nil, err
	}

	// To find a stream's cues can take a second reading of the file, which runs beside the sample encodes.
	var (
		surveying  errgroup.Group
		texts      []recipe.Subtitles
		textTracks []media.Track
		textNotes  []string
	)
	cues := r.Rules().Cues
	surveying.Go(func() (err error) {
		defer libav.ListenHere(func(string, bool) {})() // or the sample encodes would take its demuxer's complaints for theirs
		texts, textTracks, textNotes, err = subtitles.Plan(scan, sidecars, cues)
		return err
	})
	plan.Listed, err = planVideo(scan, plan, r, film)
	if err := cmp.Or(err, surveying.Wait()); err != nil {
		return nil, nil, err
	}
	soundTracks, audioNotes, err := finishAudio(scan, plan, r, soundTracks)
	if err != nil {
		return nil, nil, err
	}
	r.Subtitles, plan.Listed = texts, slices.Concat(plan.Listed, soundTracks, textTracks)
	skipInSidecars(r, r.Master.Skipped)
	plan.Source = &media.Source{}
	plan.Source.Recipe, err = r.Encode()
	return plan, slices.Concat(pictureNotes(scan, plan, r, film), soundNotes, audioNotes, textNotes), err
}

// clock cuts a title at the given rate into parts and segments, as near their nominal length as whole frames allow.
func clock(r rate) *media.Plan {
	const usualTimescale = 90_000
	if usualTimescale*r.seconds%r.frames == 0 {
		r = rate{usualTimescale, usualTimescale * r.seconds / r.frames}
	}
	part := uint32(math.Round(media.SegmentLength.Seconds() / 2 * r.value()))
	return &media.Plan{Timescale: uint32(r.frames), FrameTicks: uint32(r.seconds), PartFrames: part, SegmentFrames: 2 * part}
}

// showTimes lists when pictures are shown, in order, given the first that decodes. Where the container
// keeps only decode times, as AVI does, a decoder shows each picture a fixed time after its own.
func showTimes(t *demux.Track, p *recipe.Picture) []time.Duration {
	times := []time.Duration{p.First}
	var shift time.Duration
	for i, picture := range t.Pictures {
		at := picture.PTS
		if p.Clock != recipe.Stamped {
			at = picture.DTS
		}
		if at == libav.Never {
			continue
		}
		if i == 0 && p.Clock != recipe.Stamped {
			delay := time.Duration(p.Reordering) * p.Step
			// Where MPEG-2 repeats fields, the step is that of a field, and a picture lasts up to three.
			if t.Codec == "mpeg2video" && p.Reordering < len(t.Pictures) && t.Pictures[p.Reordering].DTS > at {
				delay = min(max(delay, t.Pictures[p.Reordering].DTS-at), 3*delay+time.Millisecond)
			}
			shift = min(max(0, p.First-at), delay)
		}
		times = append(times, at+shift)
	}
	slices.Sort(times)
	// Times that differ only by rounding are one picture's.
	return slices.CompactFunc(times[slices.Index(times, p.First):], func(a, b time.Duration) bool { return (a - b).Abs() < time.Microsecond })
}
