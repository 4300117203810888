package clusterfile

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/sealbox"
)

// Secrets are what only the operator's file has.
type Secrets struct {
	Secret peer.Secret `json:"secret,omitzero"`
	Old    []OldSecret `json:"old_secrets,omitempty"` // oldest first
	// Outgoing are the authorities that nodes may still run under, until a rotation has finished. Their secrets
	// are among the Old. The file trusts them, and so does every machine's that it issues.
	Outgoing []peer.Authority `json:"outgoing_authorities,omitempty"`
	// Shared says that the file is from release 0.4 or older. Every machine then has the secret, and
	// the tokens and signing keys of that time derive from it. A rotation ends both.
	Shared bool `json:"-"`
}

// OldSecret lets nobody in, unless it is Outgoing. It is kept because it marks the folders and opens the backups of its time.
type OldSecret struct {
	Secret peer.Secret `json:"secret"`
	// Until is, in a shared file, when the tokens and signing keys that derive from it stop working.
	Until time.Time `json:"honoured_until,omitzero"`
}

// newestFirst lists the secrets back to the one that founded the cluster. A machine's file has none.
func (s Secrets) newestFirst() []peer.Secret {
	if s.Secret == (peer.Secret{}) {
		return nil
	}
	all := []peer.Secret{s.Secret}
	for _, old := range slices.Backward(s.Old) {
		all = append(all, old.Secret)
	}
	return all
}

// Rotated is the secrets with a new one in force.
func (s Secrets) Rotated() Secrets {
	next := Secrets{Secret: peer.NewSecret(), Outgoing: append(slices.Clone(s.Outgoing), s.Secret.Authority())}
	for _, secret := range slices.Backward(s.newestFirst()) {
		next.Old = append(next.Old, OldSecret{Secret: secret})
	}
	return next
}

func (s Secrets) outgoingSecrets() (outgoing []peer.Secret) {
	for _, old := range s.Old {
		if slices.Contains(s.Outgoing, old.Secret.Authority()) {
			outgoing = append(outgoing, old.Secret)
		}
	}
	return outgoing
}

// crossCertificates have each outgoing secret vouch for the present one.
func (s Secrets) crossCertificates() (all []peer.CrossCertificate) {
	for _, secret := range s.outgoingSecrets() {
		all = append(all, secret.CrossSign(s.Secret.Authority()))
	}
	return all
}

// Endorsement is the last secret's word to workers that the present one follows it. It is nil if none came before.
func (s Secrets) Endorsement() []byte {
	if len(s.Old) == 0 {
		return nil
	}
	return s.Old[len(s.Old)-1].Secret.Endorse(s.Secret.Authority())
}

// Identity is what a node must know of the cluster's secrets. None of it is secret.
type Identity struct {
	Authority peer.Authority `json:"authority"`
	// The marks tell this cluster's folders, archived objects and backups from another's. They never change.
	FolderMark  string `json:"folder_mark"`
	ArchiveMark string `json:"archive_mark"`
	BackupMark  string `json:"backup_mark"`
	// What a node seals to these keys, only the operator can open.
	BackupKey sealbox.PublicKey `json:"backup_key"`
	TokenKey  sealbox.PublicKey `json:"token_key"`
	// FirstTokenHash is the SHA-256 of the admin token that is good until the ledger names another.
	FirstTokenHash []byte `json:"first_token_hash"`
}

// Identity is the same for the operator's file and every machine's.
func (f *File) Identity() Identity {
	if f.Machine != nil {
		return f.Machine.Identity
	}
	founding := f.newestFirst()[len(f.Old)]
	return Identity{
		Authority:      f.Secret.Authority(),
		FolderMark:     fmt.Sprintf("%.8x", founding.Derive("folder")),
		ArchiveMark:    fmt.Sprintf("%.4x", founding.Derive("archive")),
		BackupMark:     fmt.Sprintf("%.8x", founding.Derive("backup origin")),
		BackupKey:      backupKey(f.Secret).Public(),
		TokenKey:       tokenKey(f.Secret).Public(),
		FirstTokenHash: f.FirstTokenHash(),
	}
}

// FirstTokenHash is that of the Identity, at a cost that suits every request.
func (f *File) FirstTokenHash() []byte {
	if f.Machine != nil {
		return f.Machine.FirstTokenHash
	}
	hash := sha256.Sum256([]byte(f.FirstToken()))
	return hash[:]
}

// BackupKeys open the cluster's backups, of any time. A machine's file has none.
func (s Secrets) BackupKeys() (keys []sealbox.PrivateKey) {
	for _, secret := range s.newestFirst() {
		keys = append(keys, backupKey(secret))
	}
	return keys
}

func backupKey(secret peer.Secret) sealbox.PrivateKey {
	return sealbox.PrivateKey(secret.Derive("backup"))
}

func tokenKey(secret peer.Secret) sealbox.PrivateKey {
	return sealbox.PrivateKey(secret.Derive("token key"))
}

// SharedDerive derives the signing keys of release 0.4 and older. It is nil unless the secret is Shared.
func (s Secrets) SharedDerive() func(purpose string) []byte {
	if !s.Shared {
		return nil
	}
	return s.Secret.Derive
}
