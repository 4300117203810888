//go:build libav

// Package subtitles makes a title's subtitle tracks, of the text that is in its source or beside it.
//
// A segment has every cue that overlaps it, wherever in the source that lies. So an import reads each
// stream through, and the recipe says where to find the cues that the container's index does not lead to.
package subtitles

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/encode/wire"
	"github.com/wick-cluster/wick/internal/engine/cue"
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/media"
)

// Encode makes the job's segment of a track, and the whole track too if the job asks for it.
func Encode(files *demux.Files, r *recipe.Recipe, job *wire.Job) (segment []byte, whole cue.Packed, err error) {
	track := &r.Subtitles[job.Goals[0].Rendition-media.Subtitles.Track(0)]
	window := cue.WindowOf(job.Plan, job.Index, r.Rules().Stitchable)
	var cues []cue.Cue
	if len(job.Sidecars) > 0 {
		cues = sidecarCues(r.Rules().Cues, track, job.Sidecars[0].Text)
		if sum(cues) != track.Sum {
			return nil, nil, encode.Fault("the %s file beside it has changed since it was imported", track.Sidecar)
		}
		cues = shifted(cues, track.Offset)
		segment = cue.Segment(cues, window)
		if job.Whole {
			whole = cue.Pack(slices.DeleteFunc(cues, func(c cue.Cue) bool { return c.Start > job.Plan.Length()+time.Second }))
		}
		return segment, whole, nil
	}
	if r.Rules().Cues == recipe.NearbyCues {
		cues, err = read2(files, &r.Container, track, r.Origin+window.From-track.Longest, r.Origin+window.To)
	} else {
		cues, err = read(files, &r.Container, track, r.Rules().Cues, r.Origin+window.From, r.Origin+window.To)
	}
	for i := range cues {
		cues[i].Start, cues[i].End = cues[i].Start-r.Origin, cues[i].End-r.Origin
	}
	return cue.Segment(cues, window), nil, err
}

// shifted counts the times of a file's cues from an offset, and drops those that are over by then.
func shifted(cues []cue.Cue, offset time.Duration) (later []cue.Cue) {
	if offset == 0 {
		return cues
	}
	for _, c := range cues {
		c.Start, c.End = max(0, c.Start-offset), c.End-offset
		if c.End > 0 {
			later = append(later, c)
		}
	}
	return later
}

// sidecarCues gives none for a file that can no longer be read.
func sidecarCues(rule recipe.Cues, track *recipe.Subtitles, data []byte) []cue.Cue {
	if rule == recipe.NearbyCues {
		cues, _ := cue.Parse2(data)
		return cues
	}
	tracks, _ := parse(data, filmOf(track), rule)
	if i := slices.IndexFunc(tracks, func(t cue.Track) bool { return t.Part == track.Part }); i >= 0 {
		return tracks[i].Cues
	}
	return nil
}

// sum stays the same when a file is only saved anew, in another encoding or with other line ends.
func sum(cues []cue.Cue) uint64 {
	hash := xxhash.New()
	for _, c := range cues {
		fmt.Fprintf(hash, "%d %d %q %q\n", c.Start, c.End, c.Settings, c.Payload)
	}
	return hash.Sum64()
}
