//go:build libav

package audio

import (
	"github.com/wick-cluster/wick/internal/engine/demux"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// maxFollowers bounds the threads that decode audio beside a scan. Each also demuxes the whole file.
const maxFollowers = 4

// Analyser decodes a source's audio while that is scanned. The zero value is ready, and has heard nothing.
type Analyser struct {
	early map[int]*earlyAnalysis // by the stream's index
}

type earlyAnalysis struct {
	*analysis
	complete bool
}

// Follow is a demux.Follow. It shares the streams of audio out among its followers.
func (h *Analyser) Follow(declared []*demux.Track) []demux.Follower {
	var tracks []*demux.Track
	for _, t := range declared {
		if t.Kind == libav.Audio && t.Decodable && !t.Encrypted {
			tracks = append(tracks, t)
		}
	}
	h.early = map[int]*earlyAnalysis{}
	followers := make([]demux.Follower, min(maxFollowers, len(tracks)))
	for n := range followers {
		var own []*earlyAnalysis
		var analyses []*analysis
		for i := n; i < len(tracks); i += len(followers) {
			t := tracks[i]
			early := &earlyAnalysis{analysis: newAnalysis(t, tracks)}
			h.early[t.Index] = early
			own, analyses = append(own, early), append(analyses, early.analysis)
			followers[n].Streams = append(followers[n].Streams, demux.Name(t.Stream))
		}
		followers[n].Read = func(f *demux.File) {
			err := listen(f, analyses)
			for _, early := range own {
				early.complete = err == nil
			}
		}
	}
	return followers
}

// of gives a track's analysis, or nil if the scan has shown that it must be heard again.
func (h *Analyser) of(scan *demux.Scan, t *demux.Track, all []*demux.Track) *analysis {
	early := h.early[t.Index]
	if early == nil || !early.complete || !scan.Followed(t) {
		return nil
	}
	if early.metered != newAnalysis(t, all).metered {
		return nil
	}
	return early.analysis
}
