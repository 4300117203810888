package backup

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
)

// Key keeps sources' passwords and signatures out of backups. It comes from the cluster file's
// secret, so a backup and that file together restore all, and a backup alone gives nothing away.
// It lists the Derive methods of the cluster's secrets. The first seals, and any opens.
type Key []func(purpose string) []byte

func newAEAD(derive func(purpose string) []byte) cipher.AEAD {
	block, err := aes.NewCipher(derive("backup"))
	if err != nil {
		panic(err) // only a wrong length of key fails
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only another cipher than AES fails
	}
	return aead
}

// Seal is a ledger.Seal.
func (k Key) Seal(id media.TitleID, location string) (shown string, sealed []byte) {
	if shown = source.Redact(location); shown == location {
		return shown, nil
	}
	return shown, newAEAD(k[0]).Seal(nil, nil, []byte(location), []byte(id))
}

// unseal gives a title of the backup its sources' whole locations. It reports false if that takes another cluster's
// key. What is left of such a location then replaces no other.
func (b *Backup) unseal(key Key, title *merge.Title) (whole bool, _ error) {
	whole = true
	for i := range title.Revisions {
		revision := &title.Revisions[i]
		sealed, err := b.Sealed(revision.ID)
		if err != nil {
			return false, err
		} else if sealed == nil {
			continue
		}
		plan, err := ledger.DecodePlan(revision.Plan[0].Value)
		if err != nil || plan.Source == nil {
			return false, err
		}
		location, opens := key.open(revision.ID, sealed)
		if !opens {
			whole, revision.Plan = false, merge.Decided(merge.Stamp{}, revision.Plan[0].Value)
			continue
		}
		plan.Source.Location = location
		for j := range revision.Plan {
			revision.Plan[j].Value = ledger.EncodePlan(plan)
		}
	}
	return whole, nil
}

func (k Key) open(id media.TitleID, sealed []byte) (location string, opens bool) {
	for _, derive := range k {
		if location, wrongKey := newAEAD(derive).Open(nil, nil, sealed, []byte(id)); wrongKey == nil {
			return string(location), true
		}
	}
	return "", false
}
