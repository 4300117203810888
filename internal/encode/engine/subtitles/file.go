//go:build libav

package subtitles

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"

	"github.com/wick-cluster/wick/internal/encode/engine/cue"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
)

var errNoCues = errors.New("it has no cues of SRT, WebVTT, ASS, SAMI, TTML, SCC, MicroDVD or SubViewer")

// parse reads a file of subtitles, which gives at least one track or an error.
func parse(data []byte, frameRate float64) ([]cue.Track, error) {
	text, err := cue.Text(data)
	if err != nil {
		return nil, err
	}
	tracks, err := cue.Parse(text)
	if err == nil && len(tracks) == 0 {
		tracks, err = demuxed(text, frameRate)
	}
	if err == nil && len(tracks) == 0 {
		err = errNoCues
	}
	return tracks, err
}

// nonDrop is a file of SCC whose timecode counts 30 frames to the second, of the 29.97 that there are.
var nonDrop = regexp.MustCompile(`\AScenarist.*\s+\d+:\d+:\d+:`)

// demuxed reads the formats that are left to FFmpeg.
func demuxed(text string, frameRate float64) (tracks []cue.Track, _ error) {
	in, err := libav.OpenText(text+"\n", libav.Options{"subfps": fmt.Sprint(frameRate)})
	if err != nil {
		return nil, errNoCues
	}
	defer in.Close()
	d := &captions{}
	var decoder *libav.TextDecoder
	if codec := in.Stream(0).Codec; codec != closedCaptions {
		if decoder, err = libav.NewTextDecoder(codec, nil); err != nil {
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
	if cues = cue.Visible(cues); len(cues) > 0 {
		return []cue.Track{{Cues: cues}}, nil
	}
	if nonDrop.MatchString(text) { // FFmpeg takes its seconds for true ones
		for i := range d.pairs {
			d.pairs[i].at += d.pairs[i].at / 1000
		}
	}
	for _, part := range d.parts() {
		t := cue.Track{Part: part}
		if err := d.cues(part, true, func(f found) { t.Cues = append(t.Cues, f.cues...) }); err != nil {
			return nil, err
		}
		if len(t.Cues) > 0 {
			tracks = append(tracks, t)
		}
	}
	return tracks, nil
}
