//go:build libav

package demux

// An import decodes all of a file's audio, and must do so through a File, as a segment will. To do that after the
// scan would fetch the file a second time. So followers read it beside the scan, each on a thread of its own.
//
// They start before the scan has found how the container is to be read. For most files that makes no difference
// to a reading from start to end. Followed says whether it did, and then their work must be done again.

import (
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/engine/libav"
)

// Follower reads some streams while the file is scanned.
type Follower struct {
	Streams []recipe.Stream
	Read    func(*File)
}

// Follow chooses followers, by the tracks that a file's header declares. It may keep only copies of those.
type Follow func([]*Track) []Follower

// Alone is the Follow that chooses none.
func Alone([]*Track) []Follower { return nil }

// Followed reports whether a follower got the same packets of a track as a File now would.
func (s *Scan) Followed(t *Track) bool {
	ownHeader := func(h recipe.Header) bool { return h.Stream == Name(t.Stream) }
	return len(s.Container.PIDRanges) == 0 && !slices.ContainsFunc(s.Container.Headers, ownHeader)
}

// readWith reads every packet, with followers beside it. The demuxer must read through scanner.
func (s *Scan) readWith(in *libav.Input, scanner *windowReader, follow Follow) error {
	var following sync.WaitGroup
	err := s.read(in, func(start time.Duration) {
		for _, follower := range follow(s.Tracks) {
			s.start(&following, scanner.reader(), follower, start)
		}
	})
	scanner.leave()
	if err != nil {
		scanner.close()
	}
	following.Wait()
	return err
}

// start opens a follower's file at once, so that the scan has not run away by the time that it can follow.
func (s *Scan) start(following *sync.WaitGroup, reader *windowReader, follower Follower, start time.Duration) {
	container := &recipe.Container{Format: s.format, Start: start, Scanned: true}
	f, err := Open(reader, container, follower.Streams...)
	if err != nil { // the work is then left for later, which meets the same fault
		return
	}
	reader.join()
	following.Go(func() {
		defer reader.leave()
		defer f.Close()
		defer libav.ListenHere(func(string, bool) {})()
		follower.Read(f)
	})
}
