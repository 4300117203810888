package backup

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/wick-cluster/wick/internal/encode/source"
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

// unseal gives a title of the backup with its whole location. It reports false if that takes another cluster's key.
func (b *Backup) unseal(key Key, title *media.Title) (*media.Title, bool, error) {
	sealed, err := b.Sealed(title.ID)
	if sealed == nil || title.Plan.Source == nil {
		return title, true, err
	}
	for _, derive := range key {
		if location, wrongKey := newAEAD(derive).Open(nil, nil, sealed, []byte(title.ID)); wrongKey == nil {
			whole, source := *title, *title.Plan.Source
			source.Location, whole.Plan.Source = string(location), &source
			return &whole, true, nil
		}
	}
	return title, false, nil
}
