package raft

import (
	"math/rand/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// readmit answers nodes that are coming back, once an entry that was appended after they asked is
// committed. They take no part until then, so a majority vouches for this leader without them, and
// all that they ever acknowledged lies before that entry.
func (l *leader) readmit() {
	asked, term, index := l.returning, l.state.Term, l.tail.last().Index+1
	l.returning = map[member.ID]*message{}
	// If the log is busy, they ask again.
	_ = l.propose(nil, func(_ any, err error) {
		l.call(0, func(r *replica) {
			if err != nil || r == nil || r.leading != l {
				return
			}
			for id, m := range asked {
				l.send(id, &message{
					Kind: kindReadmitted, Term: term, Nonce: m.Nonce, Index: index,
					Nodes: l.sources(id, index), Membership: l.membership().ifNewer(m.Index),
				})
			}
		})
	})
}

// sources lists nodes from which to copy the log through an index. The leader is the last resort.
func (l *leader) sources(asker member.ID, through uint64) (ids []member.ID) {
	for _, i := range rand.Perm(len(l.line)) {
		f := l.line[i]
		if f.id == asker || !f.answers(l.now) || f.match < through || f.applied < l.tail.base.Index {
			continue
		}
		f.wants, l.sendAt = max(f.wants, through), l.now
		ids = append(ids, f.id)
		if len(ids) == maxSources {
			break
		}
	}
	return append(ids, l.self)
}

const maxSources = 3
