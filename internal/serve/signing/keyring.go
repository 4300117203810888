package signing

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

// SettingPrefix starts the name of each key's setting in the ledger.
const SettingPrefix = ledger.SigningPrefix

// KeyID names a key in URLs: eight hexadecimal digits.
type KeyID string

// firstKey is the key with which a cluster of release 0.4 or older began. It has no setting.
const firstKey KeyID = "00000000"

const localKey KeyID = "ffffffff"

func (id KeyID) valid() bool { return len(id) == len(firstKey) && isHex(string(id)) }

func isHex(text string) bool { return strings.Trim(text, "0123456789abcdef") == "" }

func (id KeyID) purpose() string { return "URL signing key " + string(id) }

// Key signs URLs.
type Key struct {
	ID      KeyID
	Secret  []byte    // nil if this node can't derive it
	Retires time.Time // when its URLs stop working; zero for a current key

	rotation rotation // that brought it in
}

// revoked is the time of retirement that no clock has a say in.
var revoked = time.Unix(0, 0).UTC()

func (k Key) retired(now time.Time) bool { return hasEnded(k.Retires, now) }

// retirement is when a grace that begins now ends.
func retirement(now time.Time, grace time.Duration) time.Time {
	if grace == 0 {
		return revoked
	}
	return now.Add(grace).UTC()
}

// hasEnded takes the zero time for no end.
func hasEnded(end, now time.Time) bool {
	expired := !end.IsZero() && !now.Before(end)
	return end.Equal(revoked) || expired
}

// rotation is a key's setting. Each
// rotation writes a setting of its own, so two at once can't undo each other. None is ever
// deleted, so a key's retirement can only come sooner.
type rotation struct {
	Version      int       `json:"version"`
	Serial       uint64    `json:"serial"`
	RetiresOlder time.Time `json:"retires_older"`
	// Made is absent up to 0.3. A rotation that has it is none of those that the first release deleted.
	Made time.Time `json:"made,omitzero"`
	// Secret is random. It is absent up to 0.4, whose keys derive from the cluster's secret.
	Secret []byte `json:"secret,omitempty"`
	// Inherited has the secrets of the derived keys that were still good, for nodes that can't derive them.
	Inherited map[KeyID][]byte `json:"inherited,omitempty"`
	// Others has the same for each Other that was still honoured.
	Others []inheritedOther `json:"others,omitempty"`
}

const rotationVersion = 1

// Keyring is the cluster's keys at one moment, newest first.
type Keyring []Key

// NewKeyring reads the settings under SettingPrefix. derive gives the secrets of keys from release 0.4
// or older. It is nil unless the node's cluster file is that old too.
func NewKeyring(settings []ledger.Setting, derive func(purpose string) []byte) (Keyring, error) {
	ring := Keyring{{ID: firstKey}}
	secrets := map[KeyID][]byte{}
	for _, s := range settings {
		key := Key{ID: KeyID(strings.TrimPrefix(s.Name, SettingPrefix))}
		if err := json.Unmarshal(s.Value, &key.rotation); err != nil || key.rotation.Version != rotationVersion {
			return nil, fmt.Errorf("setting %s is in a format that this version of wick can't read", s.Name)
		}
		ring = append(ring, key)
		maps.Copy(secrets, key.rotation.Inherited)
		if !key.isDerived() {
			secrets[key.ID] = key.rotation.Secret
		}
	}
	slices.SortFunc(ring, func(a, b Key) int {
		return cmp.Or(cmp.Compare(b.rotation.Serial, a.rotation.Serial), cmp.Compare(a.ID, b.ID))
	})
	// A key retires at the earliest time that a later rotation names.
	var earliest time.Time
	for i := range ring {
		key := &ring[i]
		key.Secret = secrets[key.ID]
		if key.Secret == nil && derive != nil {
			key.Secret = derive(key.ID.purpose())
		}
		if i > 0 {
			switch newer := ring[i-1]; newer.rotation.Serial - key.rotation.Serial {
			case 0: // two rotations at once
				key.Retires = newer.Retires
			case 1:
				key.Retires = earliest
			default: // the rotation that retired it was deleted, as the first release did
				key.Retires, earliest = revoked, revoked
			}
		}
		if earliest.IsZero() || key.rotation.RetiresOlder.Before(earliest) {
			earliest = key.rotation.RetiresOlder
		}
	}
	return ring, nil
}

func (k Key) isDerived() bool { return k.rotation.Secret == nil }

// CanSign reports whether the newest key has a secret. A new cluster has none until its first Rotate.
func (ring Keyring) CanSign() bool { return ring[0].Secret != nil }

// NeedsSharedSecret reports whether a key that works can be had only from a shared cluster file.
func (ring Keyring) NeedsSharedSecret(now time.Time, others ...Other) bool {
	return ring[0].isDerived() || len(ring.toInherit(now, others)) > 0
}

// Live leaves out the keys that have retired, or have no secret.
func (ring Keyring) Live(now time.Time) Keyring {
	return slices.DeleteFunc(slices.Clone(ring), func(k Key) bool { return k.retired(now) || k.Secret == nil })
}

// Local is a key that only one node honours, and only until it hears of a rotation.
func (ring Keyring) Local(node member.ID) Key {
	mac := hmac.New(sha256.New, ring[0].Secret)
	mac.Write([]byte("local key of " + node.String()))
	return Key{ID: localKey, Secret: mac.Sum(nil)}
}

// Sign gives the signed path of a title's master playlist.
func (ring Keyring) Sign(title media.TitleID, expires time.Time) string {
	return ring.SignWith(Terms{}, title, expires)
}

func (k Key) signed(grant Grant, prefix string) bool {
	return k.ID == grant.Key && k.Secret != nil && subtle.ConstantTimeCompare([]byte(prefix), []byte(grant.prefix(k.Secret))) == 1
}

// Check returns the file that a signed path names, and the time until which it may be served.
func (ring Keyring) Check(path string, now time.Time) (hls.File, time.Time, error) {
	grant, prefix, file, ok := parse(path)
	if !ok {
		return hls.File{}, time.Time{}, ErrInvalid
	}
	if !now.Before(grant.Expires) {
		return hls.File{}, time.Time{}, ErrExpired
	}
	err := ErrUnknownKey
	for _, key := range ring { // an id has a key under each of the cluster's secrets
		switch {
		case key.ID != grant.Key || key.retired(now) || key.Secret == nil:
		case !key.signed(grant, prefix):
			err = ErrInvalid
		case key.retired(grant.Expires):
			return file, key.Retires, nil
		default:
			return file, grant.Expires, nil
		}
	}
	return hls.File{}, time.Time{}, err
}
