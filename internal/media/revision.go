package media

import (
	"strconv"
	"strings"
)

// A list of tracks never changes, so any correction is a new revision, which keeps the tracks that are
// unchanged. The first revision has the catalogue's id, such as "film", and the next is
// "film~2". No id in a catalogue can hold the mark.
const revisionMark = "~"

// MaxRevision is the most revisions that one catalogue id can ever have.
const MaxRevision = 9999

// Base is the catalogue's id for the title that this is a revision of.
func (id TitleID) Base() TitleID {
	base, _, _ := strings.Cut(string(id), revisionMark)
	return TitleID(base)
}

// Revision counts from 1. It is 0 if the id names no possible revision.
func (id TitleID) Revision() int {
	_, digits, marked := strings.Cut(string(id), revisionMark)
	if !marked {
		return 1
	}
	if n, err := strconv.Atoi(digits); err == nil && n >= 1 && n <= MaxRevision && strconv.Itoa(n) == digits {
		return n
	}
	return 0
}

// Exact names this one revision, even if it is the first, whose id otherwise stands for the whole title.
func (id TitleID) Exact() string {
	if id.Hashed() {
		return string(id)
	}
	return string(id.Base()) + revisionMark + strconv.Itoa(id.Revision())
}

// At is the id of one of the title's revisions.
func (id TitleID) At(revision int) TitleID {
	if revision == 1 {
		return id.Base()
	}
	return id.Base() + revisionMark + TitleID(strconv.Itoa(revision))
}
