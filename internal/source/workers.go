package source

// A worker reads sources itself, but it was not there when they were hashed. If each of thousands asked every
// member for an extent's sums, as members do, the asking would outweigh the work. So it asks the one member
// that owns the file's name, which asks the others once and keeps the answer.

import (
	"context"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

const (
	searchPath = "/v5/source/sums/search"
	// FlawPath is the call by which a worker has a member record a Flaw.
	FlawPath = "/v5/source/flaw"
)

// Flaw is damage in a source that a segment has played on through, and that the import missed.
type Flaw struct {
	Track  media.TitleID `cbor:"1,keyasint"`
	Reason string        `cbor:"2,keyasint"`
}

func (l *Library) askMemberForSums(s sumsSearch) (sums []uint64) {
	ctx, cancel := context.WithTimeout(l.ctx, l.peerPatience())
	defer cancel()
	owner := l.config.Members.Owner(sumsName(s.Run.File))
	_ = l.config.Members.Net.Call(ctx, owner, searchPath, s, &sums) // without them, the extent is read
	return sums
}

func (l *Library) searchForWorker(_ context.Context, _ member.ID, s sumsSearch) ([]uint64, error) {
	if sums := l.shelf.get(s.Run); s.endsAt(sums) {
		return sums, nil
	}
	sums := l.askOthersForSums(s)
	if sums != nil {
		l.shelf.put(run{File: s.Run.File, First: s.Run.First, Sums: sums})
	}
	return sums, nil
}
