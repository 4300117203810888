package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/sealbox"
	"github.com/wick-cluster/wick/internal/source"
)

// Key keeps sources' passwords and the cluster's keys out of backups. Any node can seal, but only the
// operator's cluster file opens. So a backup and that file together restore all, and a backup gives nothing
// away to a machine that was removed.
type Key struct {
	Seals sealbox.PublicKey
	Opens []sealbox.PrivateKey // one for each secret that the cluster has had
}

// Seal is a ledger.Seal.
func (k Key) Seal(id media.TitleID, location string) (shown string, sealed []byte) {
	shown = source.Redact(location)
	if shown == location {
		return shown, nil
	}
	return shown, k.Seals.Seal(string(id), []byte(location))
}

// A sealed setting is this mark, the SHA-256 of its value, and the sealed value. By the hash, two
// backups can be compared without a key.
const (
	sealedMark   = "\x00sealed/1"
	sealedHeader = len(sealedMark) + sha256.Size
)

// SealSetting is a ledger.SealSetting.
func (k Key) SealSetting(name string, value []byte) []byte {
	hash := sha256.Sum256(value)
	return slices.Concat([]byte(sealedMark), hash[:], k.Seals.Seal(name, value))
}

// openSettings gives sealed credentials their values back. It drops those that take another cluster's key.
func (k Key) openSettings(credentials merge.Credentials) {
	for name, value := range credentials {
		if !isSealed(value) {
			continue
		}
		opened, opens := k.open(name, []byte(value[0].Value[sealedHeader:]))
		value[0].Value = merge.Secret(opened)
		if !opens {
			delete(credentials, name)
		}
	}
}

// hashSecrets replaces each secret credential, sealed or not, with the hash of its value.
func hashSecrets(credentials merge.Credentials) {
	for name, value := range credentials {
		if isSealed(value) {
			value[0].Value = value[0].Value[len(sealedMark):sealedHeader]
		} else if ledger.KindOf(name).Secret {
			hash := sha256.Sum256([]byte(value[0].Value))
			value[0].Value = merge.Secret(hash[:])
		}
	}
}

func isSealed(value merge.Value[merge.Secret]) bool {
	text := string(value[0].Value)
	return strings.HasPrefix(text, sealedMark) && len(text) >= sealedHeader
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
	for id, shown := range ledger.SealedLocations(revision.ID, &plan) {
		sealed, err := b.Sealed(id)
		if err != nil {
			return false, err
		}
		if sealed == nil {
			continue
		}
		location, opens := key.open(string(id), sealed)
		if !opens {
			revision.Plan = merge.Decided(merge.Stamp{}, revision.Plan[0].Value)
			return false, nil
		}
		*shown, hadSealed = string(location), true
	}
	for i := 0; hadSealed && i < len(revision.Plan); i++ {
		revision.Plan[i].Value = ledger.EncodePlan(plan)
	}
	return true, nil
}

func (k Key) open(label string, sealed []byte) ([]byte, bool) {
	for _, key := range k.Opens {
		if text, opens := openOld(key, label, sealed); opens {
			return text, true
		}
		if text, opens := key.Open(label, sealed); opens {
			return text, true
		}
	}
	return nil, false
}

// openOld opens what a release up to 0.4 sealed. Those used the same bytes as a key of AES.
func openOld(key sealbox.PrivateKey, label string, sealed []byte) ([]byte, bool) {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // only a wrong length of key fails
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // only another cipher than AES fails
	}
	text, err := aead.Open(nil, nil, sealed, []byte(label))
	return text, err == nil
}
