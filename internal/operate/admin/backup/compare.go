package backup

import (
	"errors"
	"iter"
	"reflect"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Lack counts what one backup knows and another does not.
type Lack struct {
	Titles, Segments, Deletions int
	Decisions                   int // about titles, tokens and keys, which a restore would take over
}

// ErrStranger means that a backup is not known to be of the same cluster as another.
var ErrStranger = errors.New("it is not known to be this cluster's")

// Lacks says what would be lost if b took the place of an earlier backup. What b knows to be
// deleted is no loss. Credentials gives the prefixes of the settings that can revoke something.
func (b *Backup) Lacks(earlier *Backup, credentials ...string) (lack Lack, err error) {
	kinship, err := b.kinshipWith(earlier)
	if err == nil && !kinship.Seen {
		lack.Decisions, err = b.lackedDecisions(earlier, order{Kinship: kinship}, credentials)
	}
	if err != nil {
		return lack, err
	}
	walkErr := earlier.EachTitle(func(title *media.Title) bool {
		var kept *media.Title
		kept, _, err = b.Title(title.ID)
		if (kept == nil || kept.Plan.Difference(&title.Plan) != "") && !b.Deleted(title.ID) {
			lack.Titles++
		}
		return err == nil
	})
	marksErr := earlier.EachDeleted(func(id media.TitleID, _ uint64) {
		if !kinship.Seen && !b.Deleted(id) {
			lack.Deletions++
		}
	})
	var segmentsErr error
	lack.Segments, segmentsErr = b.lackedSegments(earlier)
	return lack, errors.Join(err, walkErr, marksErr, segmentsErr)
}

func (b *Backup) kinshipWith(earlier *Backup) (ledger.Kinship, error) {
	own, named, ownErr := b.Origin()
	theirs, alsoNamed, theirErr := earlier.Origin()
	kinship, err := b.KinshipWith(earlier.Ledger)
	if err := errors.Join(ownErr, theirErr, err); err != nil {
		return kinship, err
	}
	if both := named && alsoNamed; both && own.Cluster != theirs.Cluster || !both && !kinship.Related {
		return kinship, ErrStranger
	}
	return kinship, nil
}

func (b *Backup) lackedDecisions(earlier *Backup, o order, credentials []string) (lacked int, err error) {
	for _, prefix := range credentials {
		if !reflect.DeepEqual(b.Settings(prefix), earlier.Settings(prefix)) {
			lacked++
		}
	}
	err = earlier.eachSaved(func(s *saved) error {
		own, err := b.Standing(s.last().ID)
		if own.Current == nil {
			return err
		}
		_, edited := editTo(own.Current, o.settle(own.Current, s.last(), &own, s.Decided))
		if edited || o.moves(own.Current, s.last(), own.Decided, s.Decided) {
			lacked++
		}
		return nil
	})
	return lacked, err
}

// lackedSegments walks both backups in step, since there can be a hundred million records.
func (b *Backup) lackedSegments(earlier *Backup) (lacked int, err error) {
	var ownErr error
	next, stop := iter.Pull2(func(yield func(media.Key, ledger.Record) bool) { ownErr = b.Scan(nil, yield) })
	defer stop()
	key, record, more := next()
	var title media.TitleID
	var deleted bool
	err = earlier.Scan(nil, func(want media.Key, had ledger.Record) bool {
		for more && key.Compare(want) < 0 {
			key, record, more = next()
		}
		if want.Title != title {
			title, deleted = want.Title, b.Deleted(want.Title)
		}
		if !deleted && (!more || key != want || record.Digest != had.Digest) {
			lacked++
		}
		return true
	})
	return lacked, errors.Join(err, ownErr)
}
