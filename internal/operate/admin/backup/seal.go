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

// SealSetting is a ledger.SealSetting.
func (k Key) SealSetting(name string, value []byte) []byte {
	return newAEAD(k[0]).Seal(nil, nil, value, []byte(name))
}

// credentialsOf gives a backup's credentials with the secret ones opened. It leaves out any that takes another key.
func (k Key) credentialsOf(backup *ledger.View) (merge.Credentials, error) {
	credentials, err := backup.Credentials()
	for name, decisions := range credentials {
		if !ledger.IsSecret(name) {
			continue
		}
		value, opens := k.open(media.TitleID(name), []byte(decisions[0].Value))
		credentials[name] = merge.Decided(decisions[0].Stamp, merge.Secret(value))
		if !opens {
			delete(credentials, name)
		}
	}
	return credentials, err
}

// unseal gives a title of the backup its sources' whole locations. It reports false if that takes another cluster's
// key. What is left of such a location then replaces no other.
func (b *Backup) unseal(key Key, title *merge.Title) (whole bool, _ error) {
	whole = true
	for i := range title.Revisions {
		opened, err := b.unsealRevision(key, &title.Revisions[i])
		if err != nil {
			return false, err
		}
		whole = whole && opened
	}
	return whole, nil
}

func (b *Backup) unsealRevision(key Key, revision *merge.Revision) (whole bool, _ error) {
	plan, err := ledger.DecodePlan(revision.Plan[0].Value)
	if err != nil {
		return false, err
	}
	hadSealed := false
	for n, source := range plan.Sources() {
		id := ledger.SourceID(revision.ID, n)
		sealed, err := b.Sealed(id)
		if err != nil {
			return false, err
		}
		if sealed == nil {
			continue
		}
		location, opens := key.open(id, sealed)
		if !opens {
			revision.Plan = merge.Decided(merge.Stamp{}, revision.Plan[0].Value)
			return false, nil
		}
		source.Location, hadSealed = location, true
	}
	for i := 0; hadSealed && i < len(revision.Plan); i++ {
		revision.Plan[i].Value = ledger.EncodePlan(plan)
	}
	return true, nil
}

func (k Key) open(id media.TitleID, sealed []byte) (location string, opens bool) {
	for _, derive := range k {
		if location, wrongKey := newAEAD(derive).Open(nil, nil, sealed, []byte(id)); wrongKey == nil {
			return string(location), true
		}
	}
	return "", false
}
