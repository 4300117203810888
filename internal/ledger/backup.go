package ledger

import (
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

// Seal gives what a backup shows of a source's location. If that is not all of it, it also gives
// the whole in a form that only the cluster can read.
type Seal func(id media.TitleID, location string) (shown string, sealed []byte)

// Origin says whose a backup is. It gives no secret away.
type Origin struct {
	Cluster string         `cbor:"1,keyasint"`
	History member.History `cbor:"2,keyasint"`
	// After is in backups of release 0.4, and is not read.
	After int64 `cbor:"3,keyasint,omitempty"`
	// Made is the Unix time of a backup, from cluster version 10. It is only shown, and orders nothing.
	Made int64 `cbor:"4,keyasint,omitempty"`
}

// Backup is Snapshot with the sources' locations and the secret settings sealed, and its origin added.
func (l *Ledger) Backup(origin Origin, seal Seal, sealSetting SealSetting) (io.ReadCloser, error) {
	_, r, err := l.snapshot(func(pairs cursor) cursor {
		return &sealer{cursor: settingSealer{lasting{pairs}, sealSetting}, seal: seal, origin: origin}
	})
	return r, err
}

// Origin is a backup's origin. Backups from before cluster version 3 have none.
func (l *Ledger) Origin() (Origin, bool, error) {
	return lookup(l.db, []byte{spaceOrigin}, func(value []byte) (o Origin, err error) {
		err = decode(value, &o)
		return o, err
	})
}

// SourceID names the nth of a revision's Sources in a backup. The names sort as the revisions' ids do.
func SourceID(revision media.TitleID, n int) media.TitleID {
	if n == 0 {
		return revision
	}
	return media.TitleID(fmt.Sprintf("%s\x00%03d", revision, n))
}

// SealedLocations yields every location of a revision's files, in order of the name under which a backup seals it.
func SealedLocations(revision media.TitleID, plan *media.Plan) iter.Seq2[media.TitleID, *string] {
	return func(yield func(media.TitleID, *string) bool) {
		for n, source := range plan.Sources() {
			if !yield(SourceID(revision, n), &source.Location) {
				return
			}
			for i := range source.Copies {
				if !yield(media.TitleID(fmt.Sprintf("%s\x00%03d.%d", revision, n, i)), &source.Copies[i].Location) {
					return
				}
			}
		}
	}
}

// Sealed is the sealed location of the source with a SourceID in a backup, or nil.
func (l *Ledger) Sealed(id media.TitleID) ([]byte, error) {
	sealed, _, err := l.db.get(idKey(spaceSealed, id))
	return sealed, err
}

// lasting leaves out what only the log's next entries need. A staged change has its sources' locations in clear.
type lasting struct{ cursor }

func (l lasting) next() (key, value []byte, ok bool) {
	for {
		key, value, ok = l.cursor.next()
		if !ok || !slices.Contains([]byte{spaceStaged, spacePiece, spaceOnce, spaceOnceRing}, key[0]) {
			return key, value, ok
		}
	}
}

// sealer rewrites titles as they pass, and puts what it sealed and the origin after the last of them,
// which keeps the keys in order.
type sealer struct {
	cursor
	seal    Seal
	origin  Origin
	waiting []pair
	past    bool // the last title
	ended   bool
	err     error
}

func (s *sealer) next() (key, value []byte, ok bool) {
	if !s.past {
		key, value, ok = s.cursor.next()
		if ok && key[0] < spaceTitle {
			return key, value, true
		} else if ok && key[0] == spaceTitle {
			value, s.err = s.rewrite(media.TitleID(key[1:]), value)
			return key, value, s.err == nil
		}
		s.waiting = append(s.waiting, pair{[]byte{spaceOrigin}, must(encoding.Marshal(s.origin))})
		s.past, s.ended = true, !ok
		if ok {
			s.waiting = append(s.waiting, copyPair(key, value))
		}
	}
	if len(s.waiting) > 0 {
		first := s.waiting[0]
		s.waiting = s.waiting[1:]
		return first.key, first.value, true
	}
	if s.ended {
		return nil, nil, false
	}
	return s.cursor.next()
}

func (s *sealer) rewrite(id media.TitleID, value []byte) ([]byte, error) {
	stored, err := parseTitle(value)
	if err != nil {
		return nil, err
	}
	plan, err := parsePlan(stored.shape, 0)
	if err != nil {
		return value, err
	}
	waited := len(s.waiting)
	for name, location := range SealedLocations(id, &plan) {
		shown, sealed := s.seal(name, *location)
		if sealed != nil {
			s.waiting = append(s.waiting, pair{idKey(spaceSealed, name), sealed})
			*location = shown
		}
	}
	if len(s.waiting) == waited {
		return value, nil
	}
	stored.shape = must(encoding.Marshal(plan))
	return appendTitle(nil, &stored), nil
}

func (s *sealer) close() error {
	if err := s.cursor.close(); err != nil {
		return err
	}
	return s.err
}
