package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Eviction leaves a segment to the archive alone, if its holders are still From. Whoever sends it has
// read the archive's copy back and found the digest, or has found it listed when no holder is left. A Move from no holders brings the segment back.
type Eviction struct {
	_      struct{} `cbor:",toarray"`
	Key    media.Key
	Digest media.Digest
	From   []member.ID
}

func (t *txn) evict(e *Eviction) (Verdict, error) {
	r, verdict, err := t.compare(e.Key, e.Digest, e.From)
	if verdict == Accepted {
		r.Facts.Archived = true
		t.swapHolders(e.Key, r, nil)
	}
	return verdict, err
}

// Copies counts the copies that records name, on nodes that were removed too.
func (l *Ledger) Copies() uint64 {
	copies, _ := l.state.Load().copies()
	return copies
}

// copies also says how many of them are extra. See countHolders.
func (t *tally) copies() (copies, extra uint64) {
	for _, h := range t.held {
		if h.node == member.None {
			extra = h.records
		} else {
			copies += h.records
		}
	}
	return copies, extra
}

// Evicted counts the segments that the archive alone holds.
func (l *Ledger) Evicted() uint64 {
	s := l.state.Load()
	copies, extra := s.copies()
	return s.records - min(s.records, (copies-extra)/minCopies)
}

const archivePrefix, remainsPrefix = "archive/", "archive-left/v1/"

// askedName holds a number that changes whenever an operator asks for a deletion.
const askedName = "archive-asked"

// Archive is a folder in a bucket to which the cluster has evicted segments, or may.
type Archive struct {
	Folder string // an s3:// location that ends in a slash
	// Cleared says that the folder has nothing of a revision that was deleted when Deletions had this value.
	Cleared uint64
	Left    Remains
}

// Clean is Cleared, for a borrowed folder too.
func (a Archive) Clean() uint64 {
	if a.Cleared == Borrowed {
		return a.Left.Clean
	}
	return a.Cleared
}

// Remains is what the last try left of deleted titles in a folder.
type Remains struct {
	Through uint64 `cbor:"1,keyasint,omitempty"` // the value of Deletions that it covered
	Clean   uint64 `cbor:"2,keyasint,omitempty"` // and that up to which it left nothing
	Reason  string `cbor:"3,keyasint,omitempty"` // empty if nothing is left
	Objects int    `cbor:"4,keyasint,omitempty"` // those that were seen, with their old versions
	// Titles is nil if they are too many to name. It may then be any that was deleted after Clean.
	Titles []media.TitleID `cbor:"5,keyasint,omitempty"`
	// Asked is the operator's last request when the try began. A later one voids its failure, whose cause may have ended.
	Asked uint64 `cbor:"6,keyasint,omitempty"`
	// Early says that some node had yet to clear those deletions, so another try follows once all have.
	Early bool `cbor:"7,keyasint,omitempty"`
}

const maxRemains = 1000

// Add notes a revision of which something is or may be left. The first reason stands for all.
func (r *Remains) Add(id media.TitleID, why error) {
	switch {
	case r.Reason == "":
		r.Reason, r.Titles = fmt.Sprintf("%.500s", why), []media.TitleID{id}
	case len(r.Titles) == maxRemains:
		r.Titles = nil
	case r.Titles != nil:
		r.Titles = append(r.Titles, id)
	}
}

// Holds reports whether a try that covered so many deletions has failed.
func (r Remains) Holds(deletions uint64) bool { return r.Reason != "" && r.Through >= deletions }

// Setting is what keeps a folder's remains in the ledger.
func (r Remains) Setting(folder string) Setting {
	return Setting{Name: remainsPrefix + folder, Value: must(encoding.Marshal(r))}
}

// Borrowed is the Cleared of a folder that a backup named. It may be another cluster's, so it is only read.
const Borrowed = math.MaxUint64

// Setting is what lists the folder in the ledger.
func (a Archive) Setting() Setting {
	return Setting{Name: archivePrefix + a.Folder, Value: appendNumbers(nil, a.Cleared)}
}

// Archives lists every folder that the cluster has used.
func (l *Ledger) Archives() (list []Archive) {
	value, _ := l.Setting(askedName)
	asked := (&fields{rest: value}).number()
	for _, s := range l.Settings(archivePrefix) {
		a := Archive{Folder: strings.TrimPrefix(s.Name, archivePrefix), Cleared: (&fields{rest: s.Value}).number()}
		if value, tried := l.Setting(remainsPrefix + a.Folder); tried {
			_ = decode(value, &a.Left) // without it, the folder is tried again
		}
		if a.Left.Asked != asked {
			a.Left = Remains{Clean: a.Left.Clean, Asked: asked}
		}
		list = append(list, a)
	}
	return list
}

// RetryErasures gives the settings that void the failures of earlier tries, and of those under way.
func (l *Ledger) RetryErasures() []Setting {
	if len(l.Archives()) == 0 {
		return nil
	}
	return []Setting{{Name: askedName, Value: appendNumbers(nil, rand.Uint64())}}
}
