package audit

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// A node is checked at most once in leastGap, and once in leastSegments, so checks cost under 1% of its work.
	// One that makes few segments is still checked after longestGap.
	leastGap      = time.Minute
	leastSegments = 100
	longestGap    = 10 * time.Minute

	// A member checks one sample at a time. If those that were asked are busy, a later segment is offered.
	membersAsked = 3
	retryAfter   = 10 * time.Second

	handInEvery   = time.Second
	tracksPerCall = 1024
)

// Touched notes work on a track that can't be a sample. A segment that two nodes made would not show which one erred.
func (a *Auditor) Touched(track media.TitleID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.note(track)
}

// Made notes a segment that this node has made alone. It does not block.
func (a *Auditor) Made(key media.Key, digest media.Digest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.note(key.Title)
	a.made++
	if a.wantsSample(key.Rendition.Kind()) {
		a.busy = true
		a.samples <- sample{key, digest}
	}
}

func (a *Auditor) wantsSample(kind media.Kind) bool {
	now := time.Now()
	if a.busy || now.Before(a.earliest) || kind == media.Subtitles {
		return false
	}
	if a.made >= leastSegments {
		return true
	}
	// A node's only check for a long time should try the video encoder, which does nearly all of the work.
	return kind == media.Video && !now.Before(a.latest)
}

// submit has a member check a sample, and sets the time of the next.
func (a *Auditor) submit(ctx context.Context, s sample) {
	var v verdict
	members := a.membersUp(a.Members.Net.Self())
	for _, id := range members[:min(len(members), membersAsked)] {
		if a.call(ctx, id, checkPath, s, &v) == nil {
			break
		}
	}
	if v == makerErred {
		a.convict(s.Key)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	a.busy = false
	if v == "" {
		a.earliest = now.Add(retryAfter)
		return
	}
	a.noteChecked(now)
}

func (a *Auditor) noteChecked(now time.Time) {
	a.made, a.earliest, a.latest = 0, now.Add(leastGap), now.Add(longestGap)
}

// handInTracks has a member record every track that this node has worked on, until ctx ends. More may
// follow the first, since its last leases take a moment to end.
func (a *Auditor) handInTracks(ctx context.Context) {
	for more := true; more; more = sleep.For(ctx, handInEvery) {
		a.mu.Lock()
		tracks := slices.Sorted(maps.Keys(a.tracks))
		a.mu.Unlock()
		for some := range slices.Chunk(tracks, tracksPerCall) {
			members := a.membersUp(member.None)
			if len(members) == 0 || a.call(ctx, members[0], suspectPath, some, nil) != nil {
				break
			}
			a.forget(some)
		}
	}
}

func (a *Auditor) forget(tracks []media.TitleID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, name := range tracks {
		delete(a.tracks, name)
	}
}
