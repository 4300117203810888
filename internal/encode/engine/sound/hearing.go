//go:build libav

package sound

import (
	"github.com/wick-cluster/wick/internal/encode/engine/demux"
	"github.com/wick-cluster/wick/internal/encode/engine/libav"
)

// maxFollowers bounds the threads that decode audio beside a scan. Each also demuxes the whole file.
const maxFollowers = 4

// Hearing decodes a source's audio while that is scanned. The zero value is ready, and has heard nothing.
type Hearing struct {
	early map[int]*earlyAudition // by the stream's index
}

type earlyAudition struct {
	*audition
	complete bool
}

// Follow is a demux.Follow. It shares the streams of audio out among its followers.
func (h *Hearing) Follow(declared []*demux.Track) []demux.Follower {
	var tracks []*demux.Track
	for _, t := range declared {
		if t.Kind == libav.Audio && t.Decodable && !t.Encrypted {
			tracks = append(tracks, t)
		}
	}
	h.early = map[int]*earlyAudition{}
	followers := make([]demux.Follower, min(maxFollowers, len(tracks)))
	for n := range followers {
		var own []*earlyAudition
		var auditions []*audition
		for i := n; i < len(tracks); i += len(followers) {
			t := tracks[i]
			early := &earlyAudition{audition: newAudition(t, tracks)}
			h.early[t.Index] = early
			own, auditions = append(own, early), append(auditions, early.audition)
			followers[n].Streams = append(followers[n].Streams, demux.Name(t.Stream))
		}
		followers[n].Read = func(f *demux.File) {
			err := listen(f, auditions)
			for _, early := range own {
				early.complete = err == nil
			}
		}
	}
	return followers
}

// of gives a track's audition, or nil if the scan has shown that it must be heard again.
func (h *Hearing) of(scan *demux.Scan, t *demux.Track, all []*demux.Track) *audition {
	early := h.early[t.Index]
	if early == nil || !early.complete || !scan.Followed(t) {
		return nil
	}
	if early.metered != newAudition(t, all).metered {
		return nil
	}
	return early.audition
}
