//go:build libav

package subtitles

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/libav"
	"github.com/wick-cluster/wick/internal/engine/stl"
	"github.com/wick-cluster/wick/internal/engine/ttml"
)

var errNoCues = errors.New("it has no cues of SRT, WebVTT, ASS, SAMI, TTML, EBU STL, SCC, MicroDVD or SubViewer")

// filmOf gives what a track's recipe knows of the video.
func filmOf(track *recipe.Subtitles) cue.Film {
	return cue.Film{FrameRate: track.FrameRate, Width: track.Width, Height: track.Height}
}

// parse reads a subtitle file, which gives at least one track or an error.
func parse(data []byte, film cue.Film, rule recipe.Cues) ([]cue.Track, error) {
	tracks, err := parseAny(data, film, rule)
	if err == nil && len(tracks) == 0 {
		err = errNoCues
	}
	return tracks, err
}

// parseAny tells a file's format by its content.
func parseAny(data []byte, film cue.Film, rule recipe.Cues) ([]cue.Track, error) {
	composes := rule >= recipe.ComposedCues
	if composes && stl.Is(data) {
		track, err := stl.Parse(data, film)
		if len(track.Cues) == 0 {
			return nil, err
		}
		return []cue.Track{track}, err
	}
	if composes {
		data = ttml.InUTF8(data)
	}
	text, err := cue.Text(data)
	if err != nil {
		return nil, err
	}
	if composes && cue.IsTTML(text) {
		return composeTTML(text, film, rule)
	}
	parseText := cue.Parse
	switch {
	case rule < recipe.WholeCues:
		parseText = cue.Parse6
	case rule < recipe.PaintedCues:
		parseText = cue.Parse7
	}
	tracks, err := parseText(text)
	if err != nil || len(tracks) > 0 {
		return tracks, err
	}
	if rule >= recipe.TimedCues && strings.HasPrefix(text, "Scenarist_SCC") {
		return scenarist(text, film, rule)
	}
	if rule >= recipe.WholeCues {
		if track := cue.ParseSubViewer(text); len(track.Cues) > 0 {
			return []cue.Track{track}, nil
		}
	}
	return demuxed(text, film.FrameRate)
}

func composeTTML(text string, film cue.Film, rule recipe.Cues) ([]cue.Track, error) {
	if rule < recipe.WholeCues {
		return ttml.Parse6(text, film)
	}
	return ttml.Parse(text, film)
}

var microDVDLine = regexp.MustCompile(`^(\{(\d+|DEFAULT)\}\{\d*\}|\s*$)`)

// unreadMicroDVD lists the lines that FFmpeg passes over in silence.
func unreadMicroDVD(text string) (unread []int) {
	for i, line := range strings.Split(text, "\n") {
		if !microDVDLine.MatchString(line) {
			unread = append(unread, i+1)
		}
	}
	return unread
}

// nonDrop is a file of SCC whose timecode counts 30 frames to the second, of the 29.97 that there are.
var nonDrop = regexp.MustCompile(`\AScenarist.*\s+\d+:\d+:\d+:`)

// demuxed reads the formats that are left to FFmpeg.
func demuxed(text string, frameRate float64) ([]cue.Track, error) {
	in, err := libav.OpenText(text+"\n", libav.Options{"subfps": fmt.Sprint(frameRate)})
	if err != nil {
		return nil, errNoCues
	}
	defer in.Close()
	d := &captions{}
	var decoder *libav.TextDecoder
	if codec := in.Stream(0).Codec; codec != closedCaptions {
		decoder, err = libav.NewTextDecoder(codec, nil)
		if err != nil {
			return nil, err
		}
		defer decoder.Close()
	}
	var cues []cue.Cue
	script := cue.ScriptIn("")
	for p, err := in.Read(); err == nil; p, err = in.Read() {
		if decoder == nil {
			d.add(p, 0)
		} else if event, ok := decoder.Decode(p.Data()); ok {
			c := script.Packet(event).Cue
			c.Start, c.End = p.Time(), p.Time()+cmp.Or(p.Duration, cue.Unended)
			cues = append(cues, c)
		}
		p.Free()
	}
	cues = cue.Visible(cues)
	if len(cues) > 0 {
		track := cue.Track{Cues: cues}
		if in.Stream(0).Codec == "microdvd" {
			track.Unread, track.TimesLike = unreadMicroDVD(text), "{1250}{1300}"
		}
		return []cue.Track{track}, nil
	}
	if nonDrop.MatchString(text) { // FFmpeg takes its seconds for true ones
		for i := range d.pairs {
			d.pairs[i].at += d.pairs[i].at / 1000
		}
	}
	return channels(d, 0)
}

// channels gives a track for each channel of a file's captions.
func channels(d *captions, pace float64) (tracks []cue.Track, _ error) {
	for _, part := range d.parts() {
		t := cue.Track{Part: part, Pace: pace}
		if err := d.cues(part, true, func(f found) { t.Cues = append(t.Cues, f.cues...) }); err != nil {
			return nil, err
		}
		if len(t.Cues) > 0 {
			tracks = append(tracks, t)
		}
	}
	return tracks, nil
}
