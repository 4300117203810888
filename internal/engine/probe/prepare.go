//go:build libav

package probe

import (
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/audio"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/media"
)

// trim cuts a plan of the whole master down to the frames that are nearest to its start and its end.
func trim(plan *media.Plan, r *recipe.Recipe, f *film) error {
	wanted := r.Options.Preparation
	if wanted.Start == 0 && wanted.End == 0 {
		return nil
	}
	const rounding = time.Second // of a length that somebody has read off a player
	length := plan.Length()
	if wanted.End > length+rounding {
		return encode.Fault("its end is at %s, and it lasts only %s", wanted.End, length.Round(time.Millisecond))
	}
	first, end := f.frames(wanted.Start), int64(plan.Frames)
	if wanted.End > 0 {
		end = min(end, f.frames(wanted.End))
	}
	if first >= end {
		return encode.Fault("its start at %s leaves no frame of its %s", wanted.Start, length.Round(time.Millisecond))
	}
	r.Master.Length, r.Master.Skipped = length, plan.Time(uint32(first))
	r.Origin += r.Master.Skipped
	plan.Frames = uint32(end - first)
	return nil
}

// placeCues puts each cue at the nearest frame of a plan that has been trimmed.
func placeCues(plan *media.Plan, r *recipe.Recipe, f *film) error {
	for _, at := range r.Options.Preparation.Cues.List() {
		frame := f.frames(at) - f.frames(r.Master.Skipped)
		if frame < 0 || frame > int64(plan.Frames) {
			return encode.Fault("its cue at %s is before its start or past its end", at)
		}
		plan.Cues = append(plan.Cues, uint32(frame))
	}
	plan.Cues = slices.Compact(plan.Cues)
	return plan.CheckCues()
}

// skipInSidecars has subtitle files, whose times are the whole master's, begin where the title does.
func skipInSidecars(r *recipe.Recipe, skipped time.Duration) {
	for i := range r.Subtitles {
		if track := &r.Subtitles[i]; track.Sidecar != "" || track.Format == recipe.WholeFile {
			track.Offset += skipped
		}
	}
}

// finishAudio gives a recipe's audio the bitrate, the loudness and the further tracks that its options ask for.
func finishAudio(scan *demux.Scan, plan *media.Plan, r *recipe.Recipe, tracks []media.Track) (_ []media.Track, notes []string, err error) {
	for i := range r.AudioTracks {
		if !r.AudioTracks[i].Surround {
			r.AudioTracks[i].ChosenBitrate = r.Options.Profile.StereoBitrate
		}
	}
	if target := r.Options.Preparation.Loudness; target != 0 {
		notes, err = audio.SetLoudness(scan.Source, plan, r, target)
		if err != nil {
			return nil, nil, err
		}
	}
	audio.CopyAAC(scan, plan, r, tracks)
	if err := audio.Measure(scan.Source, plan, r); err != nil {
		return nil, nil, err
	}
	if !r.Options.Profile.PassAC3 {
		return tracks, notes, nil
	}
	tracks, leftOut := audio.PassDolby(scan, r, tracks)
	return tracks, append(notes, leftOut...), nil
}
