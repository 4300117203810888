package ledger

import (
	"sort"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// subjectLog lists the revocations of subjects in the order of the log. Each takedown waits for the disks' files of
// decisions, and with this list a file finds what it lacks without reading every revocation. It is kept only in memory.
type subjectLog struct {
	after   member.LogIndex // it has all that were decided later than this
	entries []loggedSubject // a published state sees only those that it had, so they are appended without a copy
}

type loggedSubject struct {
	at   member.LogIndex
	name string
}

// since gives those that were decided after an index, unless the list begins too late to know.
func (s subjectLog) since(index member.LogIndex) (_ []loggedSubject, known bool) {
	first := sort.Search(len(s.entries), func(i int) bool { return s.entries[i].at > index })
	return s.entries[first:], index >= s.after
}
