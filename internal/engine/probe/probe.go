//go:build libav

// Package probe examines a source and plans its title. The same file and build always give the
// same plan.
//
// Plan goes through these steps, and writes what each finds into the title's recipe:
//
//  1. It scans the container, and decodes the audio meanwhile.
//  2. It decodes a few pictures at each of several points, called glimpses, to learn the video's shape, colours
//     and interlacing (study.go).
//  3. It decides which audio and subtitle tracks the title has, and where its segments begin.
//  4. It encodes samples, to find the finest quantizer at which each rung keeps to its bitrate (rungs.go).
//  5. It estimates the CPU time of each rung, which the scheduler calls its price (price.go).
package probe

import (
	"cmp"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/audio"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/subtitles"
	"github.com/wick-cluster/wick/internal/engine/video"
	"github.com/wick-cluster/wick/internal/media"
)

// overhang is how far the audio may reach beyond the video and simply be cut off. If it reaches further,
// the first or last picture is held for as long.
const overhang = 90 * time.Millisecond

// Plan examines a source. The plan has no build, and of its source only the recipe. The notes say
// what was taken and what was left out.
func Plan(source demux.Source, sidecars []recipe.Sidecar, options recipe.Options) (plan *media.Plan, notes []string, _ error) {
	stated, err := layout.Parse(options.Layout)
	if err != nil {
		return nil, nil, encode.Fault("its layout %w", err)
	}
	var analyser audio.Analyser
	scan, err := demux.Examine(source, analyser.Follow)
	if err != nil {
		return nil, nil, err
	}
	r := &recipe.Recipe{Version: recipe.Version, Container: scan.Container, Edition: media.ByChannels, Options: options}
	film, err := study(scan, r)
	if err != nil {
		return nil, nil, err
	}
	audioRecipes, audioTracks, heard, trackNotes, err := audio.Plan(scan, &analyser, stated, audio.ForMaster)
	if err != nil {
		return nil, nil, err
	}
	r.AudioTracks, plan = audioRecipes, clock(film.rate)
	r.Origin = r.Video.First - r.Video.Lag
	end := film.end - r.Video.Lag
	if len(audioRecipes) > 0 {
		if early := r.Origin - heard.Start; early > overhang {
			r.Origin -= plan.Time(uint32(film.frames(min(early, media.MaxLength))))
		}
		if heard.End > end+overhang {
			end = heard.End
		}
	}
	if length := end - r.Origin; length > media.MaxLength {
		return nil, nil, encode.Fault("it plays for %s, and the limit is %s", length.Round(time.Second), media.MaxLength)
	}
	every := time.Duration(max(1, r.Video.Every))
	lastFrame := film.frames(r.Video.Last - r.Video.Lag - r.Origin - plan.Time(1)*(every-1)/(2*every))
	plan.Frames = uint32(max(lastFrame+1, film.frames(end-r.Origin)))
	r.Master = subtitles.MasterOf(scan)
	r.Master.Sound = heard.Sound
	if err := trim(plan, r, film); err != nil {
		return nil, nil, err
	}
	if err := placeCues(plan, r, film); err != nil {
		return nil, nil, err
	}
	if r.Video.Scan == recipe.Telecine {
		r.Video.FilmBefore = video.FilmBefore(int(math.Round(r.SinceFirstPicture().Seconds() * plan.FrameRate())))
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
	audioTracks, audioNotes, err := finishAudio(scan, plan, r, audioTracks)
	if err != nil {
		return nil, nil, err
	}
	r.Subtitles, plan.Listed = texts, slices.Concat(plan.Listed, audioTracks, textTracks)
	skipInSidecars(r, r.Master.Skipped)
	plan.Source = &media.Source{}
	plan.Source.Recipe, err = r.Encode()
	return plan, slices.Concat(videoNotes(scan, plan, r, film), trackNotes, audioNotes, textNotes), err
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
func showTimes(t *demux.Track, p *recipe.Video) []time.Duration {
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
