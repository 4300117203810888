package backup

import (
	"errors"
	"iter"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Lack counts what one backup knows and another does not.
type Lack struct {
	Titles, Segments, Deletions int
	Decisions                   int // about titles, tokens and keys, which a restore would take over
	// OfDeleted is a deleted title of which it has a revision that the deletion never saw, or empty. A restore
	// brings that only after an undeletion, so the counts leave it out.
	OfDeleted string
}

// ErrStranger means that a backup is not known to be of the same cluster as another.
var ErrStranger = errors.New("it is not known to be this cluster's")

// Lacks says what would be lost if b took the place of an earlier backup: what a merge of that would add to it.
func (b *Backup) Lacks(earlier *Backup) (lack Lack, _ error) {
	if err := b.checkKin(earlier); err != nil {
		return lack, err
	}
	if err := earlier.PartFrom(b.Ledger); err != nil {
		return lack, err
	}
	applied, err := b.HasApplied(earlier.Ledger)
	if err != nil {
		return lack, err
	}
	source, err := earlier.source(Key{}, applied, new([]string))
	if err != nil {
		return lack, err
	}
	source.Vouched = true
	plan, err := Compare(b.Ledger, source)
	if err != nil {
		return lack, err
	}
	lack = Lack{Titles: plan.Revisions, Deletions: plan.Tombstones, Decisions: plan.Decisions}
	if len(plan.StillDeleted) > 0 {
		lack.OfDeleted = plan.StillDeleted[0]
	}
	own, credentialsErr := b.Credentials()
	hashSecrets(own)
	hashSecrets(source.Credentials)
	for name, value := range source.Credentials {
		if !own[name].Has(value[0].Value) && value.Join(own[name], plan.Order).Has(value[0].Value) {
			lack.Decisions++
		}
	}
	lack.Segments, err = b.lackedSegments(earlier, plan)
	return lack, errors.Join(credentialsErr, err)
}

func (b *Backup) checkKin(earlier *Backup) error {
	own, named, ownErr := b.Origin()
	theirs, alsoNamed, theirErr := earlier.Origin()
	related, err := b.SharesLogWith(earlier.Ledger)
	if named && alsoNamed {
		related = own.Cluster == theirs.Cluster
	}
	if err := errors.Join(ownErr, theirErr, err); err != nil || related {
		return err
	}
	return ErrStranger
}

// lackedSegments walks both backups in step, since there can be a hundred million records.
func (b *Backup) lackedSegments(earlier *Backup, plan *Plan) (lacked int, err error) {
	var ownErr error
	next, stop := iter.Pull2(func(yield func(media.Key, ledger.Record) bool) { ownErr = b.eachHash(yield) })
	defer stop()
	key, record, more := next()
	var title media.TitleID
	var deleted bool
	err = earlier.eachHash(func(want media.Key, had ledger.Record) bool {
		for more && key.Compare(want) < 0 {
			key, record, more = next()
		}
		if want.Title != title {
			title, deleted = want.Title, b.Deleted(want.Title) || plan.deleted[want.Title.Base()]
		}
		held := more && key == want && record.Digest == had.Digest
		if !deleted && !held {
			lacked++
		}
		return true
	})
	return lacked, errors.Join(err, ownErr)
}
