//go:build libav

package probe

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/layout"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/audio"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/subtitles"
	"github.com/wick-cluster/wick/internal/media"
)

// Tracks plans the audio or the subtitles of a file of their own, for a film that has been planned already.
// The plan has the film's grid and length, no build, and of its source only the recipe.
func Tracks(source demux.Source, addition *wire.Addition) (plan *media.Plan, notes []string, err error) {
	film := addition.Film
	plan = &media.Plan{
		Timescale: film.Timescale, FrameTicks: film.FrameTicks, Frames: film.Frames,
		SegmentFrames: film.SegmentFrames, PartFrames: film.PartFrames, Cues: film.Cues,
	}
	r := &recipe.Recipe{Version: recipe.Version, Edition: media.ByChannels}
	r.Options = recipe.OptionsOf(film).ForFiles()
	master := masterOf(film)
	if addition.IsText {
		r.Subtitles, plan.Listed, notes, err = subtitles.PlanFile(addition.File, subtitles.Film{Master: master, Length: recipe.MasterLength(film)})
		skipInSidecars(r, master.Skipped)
	} else {
		notes, err = planAudio(source, addition, plan, r)
	}
	if err != nil {
		return nil, nil, err
	}
	plan.Source = &media.Source{}
	plan.Source.Recipe, err = r.Encode()
	return plan, notes, err
}

// masterOf describes a film for its subtitles. Releases up to 0.4 kept no such record, so there its title stands in.
func masterOf(film *media.Plan) recipe.Master {
	master := recipe.Master{FrameRate: film.FrameRate()}
	r, err := recipe.Of(film)
	switch {
	case err != nil: // it is of release 0.1
	case r.Master != recipe.Master{}:
		master = r.Master
	case len(r.Rungs) > 0:
		master.Width, master.Height = r.Rungs[len(r.Rungs)-1].Width, r.Rungs[len(r.Rungs)-1].Height
	}
	return master
}

// firstPicture is when a dub's file shows one, by the same reckoning as a master's: a recording may begin with
// pictures that don't decode. It gives the file's start if there is none to show.
func firstPicture(scan *demux.Scan, start time.Duration) time.Duration {
	if scan.Video.Kind != libav.Video {
		return start
	}
	own := &recipe.Recipe{Version: recipe.Version, Container: scan.Container}
	if _, err := study(scan, own); err != nil {
		return start
	}
	return own.Video.First - own.Video.Lag
}

// planAudio fills in a plan's tracks and its recipe.
func planAudio(source demux.Source, addition *wire.Addition, plan *media.Plan, r *recipe.Recipe) (notes []string, _ error) {
	scan, origin, err := demux.ExamineAudio(source)
	if errors.Is(err, demux.ErrUnknownFormat) {
		return nil, encode.Fault("it is neither subtitles nor audio: wick reads WAV, AIFF, CAF, FLAC, MP3, AAC, AC-3, E-AC-3, DTS, TrueHD, and the containers of video")
	} else if err != nil {
		return nil, err
	}
	audioTracks, tracks, heard, notes, err := audio.Plan(scan, &audio.Analyser{}, layout.Layout{}, audio.ForDub)
	if err != nil {
		return nil, err
	}
	if len(audioTracks) == 0 {
		return nil, encode.Fault("it has no audio")
	}
	for _, t := range scan.Tracks {
		if t.Kind == libav.Subtitles {
			notes = append(notes, fmt.Sprintf("Left out the subtitles in %s of %s: wick takes only its audio. Save them as a file of their own.", name(t), addition.File))
		}
	}
	origin = firstPicture(scan, origin)
	length := heard.End - origin
	timing, err := placeDub(addition.Film, length, since(origin, heard.Sound), scan.Video.Kind == libav.Video)
	if err != nil {
		return nil, err
	}
	if timing.note != "" {
		notes = append(notes, fmt.Sprintf("Audio file %s %s", addition.File, timing.note))
	}
	r.Container, r.AudioTracks, r.Origin = scan.Container, audioTracks, origin-timing.start+masterOf(addition.Film).Skipped

	lengths := fmt.Sprintf("lasts %s, and the film %s", length.Round(100*time.Millisecond), timing.length.Round(100*time.Millisecond))
	switch difference := (length - timing.length).Abs(); {
	case addition.MustFit && difference > max(2*time.Second, timing.length/100):
		return nil, encode.Fault("it %s, so it may be for another version", lengths)
	case difference > time.Second:
		notes = append(notes, fmt.Sprintf("Audio file %s %s. It is cut or filled with silence at its end.", addition.File, lengths))
	}
	tracks, audioNotes, err := finishAudio(scan, plan, r, labelled(tracks, audioTracks, addition.File.Remark))
	plan.Listed = tracks
	return append(notes, audioNotes...), err
}

// labelled lets a file's name overrule its tags, which programs fill in without asking, unless it has several
// programmes. None of its tracks is the film's default.
func labelled(tracks []media.Track, audioTracks []recipe.Audio, remark string) []media.Track {
	named := label.NamedAudio(remark)
	isOneProgramme := !slices.ContainsFunc(audioTracks[1:], func(s recipe.Audio) bool { return !s.Surround })
	for i := range tracks {
		t := &tracks[i]
		t.Default = false
		saysSomething := named.Language != "" || named.Name != "" || named.Role != media.Main
		if saysSomething && isOneProgramme {
			t.Role = cmp.Or(named.Role, t.Role)
			label.Complete(t, media.Audio, cmp.Or(named.Language, t.Language), named.Name)
		}
	}
	return tracks
}
