//go:build libav

package demux

import "time"

// Load is some bytes of the film, and about when they are shown.
type Load struct {
	At    time.Duration
	Bytes int
	Key   bool // they are a keyframe's
}

// weigh lists the film's bytes, a packet at a time.
func (s *Scan) weigh() {
	for _, picture := range s.Video.Pictures {
		s.Loads = append(s.Loads, Load{max(picture.PTS, picture.DTS), picture.Size, picture.Key})
	}
}
