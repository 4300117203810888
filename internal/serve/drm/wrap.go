package drm

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/fxamacker/cbor/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wick-cluster/wick/internal/codec"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// Protecting a title is a takedown, so the decision is copied wherever takedowns are: the log, backups, and a file on
// every disk. None of those may show a content key. So a title's Protection is encrypted under the cluster's wrapping
// key, and all other packages handle it as opaque text: "v1.<the wrapping key's id>.<base64>".
//
// The wrapping key is random, and is a credential in the ledger, which backups seal. It never changes and is never
// deleted. Two ledgers that each drew one keep both when they are merged.

const (
	wrapVersion = "v1"
	// openKept is how many titles' keys stay unwrapped in memory.
	openKept = 4096
)

// ErrNoWrappingKey says that a title's keys can't be read, as after a restore of another cluster's backup.
var ErrNoWrappingKey = errors.New(`this cluster can't read the title's keys: give them again with "wick catalog protect"`)

// Ledger holds the wrapping keys.
type Ledger interface {
	Setting(name string) ([]byte, bool)
	Settings(prefix string) []ledger.Setting
}

// Vault wraps and unwraps titles' keys.
type Vault struct {
	ledger Ledger
	opened *lru.Cache[media.Protection, *Protection]
}

// NewVault works with the ledger's wrapping keys, as they are at each call.
func NewVault(l Ledger) *Vault {
	opened, _ := lru.New[media.Protection, *Protection](openKept) // fails only for a size below 1
	return &Vault{ledger: l, opened: opened}
}

// NewWrappingKey draws the setting that a ledger must have before Wrap can work.
func NewWrappingKey() ledger.Setting {
	key := make([]byte, 32)
	_, _ = rand.Read(key) // never fails
	return ledger.Setting{Name: ledger.WrappingPrefix + rand.Text()[:10], Value: key}
}

func newAEAD(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, ErrNoWrappingKey
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Wrap gives the text that the ledger stores. It is compressed, since key systems repeat themselves at length.
func (v *Vault) Wrap(p *Protection) (media.Protection, error) {
	keys := v.ledger.Settings(ledger.WrappingPrefix)
	if len(keys) == 0 {
		return "", errors.New("the cluster has no wrapping key")
	}
	aead, err := newAEAD(keys[0].Value)
	if err != nil {
		return "", err
	}
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.DefaultCompression) // fails only for an unknown level
	if err := errors.Join(cbor.NewEncoder(packer).Encode(p), packer.Close()); err != nil {
		return "", err
	}
	id := strings.TrimPrefix(keys[0].Name, ledger.WrappingPrefix)
	sealed := aead.Seal(nil, nil, packed.Bytes(), nil)
	return media.Protection(wrapVersion + "." + id + "." + base64.RawStdEncoding.EncodeToString(sealed)), nil
}

// Unwrap undoes Wrap. The result is shared and must not be changed.
func (v *Vault) Unwrap(wrapped media.Protection) (*Protection, error) {
	p, known := v.opened.Get(wrapped)
	if known {
		return p, nil
	}
	p, err := v.open(wrapped)
	if err == nil {
		v.opened.Add(wrapped, p)
	}
	return p, err
}

func (v *Vault) open(wrapped media.Protection) (*Protection, error) {
	fields := strings.Split(string(wrapped), ".")
	if len(fields) != 3 || fields[0] != wrapVersion {
		return nil, errors.New("the title's keys are in a format that this version of wick can't read")
	}
	key, _ := v.ledger.Setting(ledger.WrappingPrefix + fields[1])
	aead, err := newAEAD(key)
	if err != nil {
		return nil, err
	}
	sealed, _ := base64.RawStdEncoding.DecodeString(fields[2]) // damaged text fails to open
	packed, err := aead.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, ErrNoWrappingKey
	}
	var p Protection
	if err := codec.NewDecoder(flate.NewReader(bytes.NewReader(packed))).Decode(&p); err != nil {
		return nil, fmt.Errorf("read the title's keys: %w", err)
	}
	return &p, nil
}
