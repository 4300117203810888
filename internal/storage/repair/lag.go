package repair

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/sleep"
)

// Every repair ends in a commit, and viewers' saves wait behind those. So while commits lag, the repairs that a loss
// of nodes brings by the million wait. Work that frees room, and a copy that is only fetched again, go on.

const (
	// laggingAfter is how late a commit must be to hold repair. A viewer's start is in danger from about then.
	laggingAfter = time.Second
	// calmPolls is for how many polls commits must be prompt again. One that gets through says little of the next.
	calmPolls = 4
)

func (a action) canWait() bool { return a == replace || a == spread || a == drain || a == topUp }

// watchCommits runs once a poll.
func (s *Service) watchCommits() {
	if s.cfg.CommitLag != nil && s.cfg.CommitLag() >= laggingAfter {
		s.heldUntil.Store(new(time.Now().Add(calmPolls * s.cfg.Poll)))
	}
}

// awaitPromptCommits reports false if ctx ends first.
func (s *Service) awaitPromptCommits(ctx context.Context) bool {
	for {
		until := s.heldUntil.Load()
		if until == nil || !time.Now().Before(*until) {
			return true
		}
		if !sleep.For(ctx, time.Until(*until)) {
			return false
		}
	}
}
