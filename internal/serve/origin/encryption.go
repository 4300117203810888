package origin

import (
	"errors"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

// One rule keeps a protected title from being served in clear: a path must have the tag of one of the title's sets
// of keys, or no tag if the title has none. The only exceptions are entrances such as master.m3u8, which no cache
// keeps. So protecting a title, or changing its keys, ends every URL that it had, in every revision.

var errKeysUnreadable = newRefusal("no_keys", drm.ErrNoWrappingKey.Error(), "")

// keysIn gives the keys that the request's path names in a title, which are nil if it is clear, or fails with errNoTitle.
func (x *exchange) keysIn(title *media.Title, file hls.File) (*drm.Set, error) {
	tag := file.KeyTag
	if title.Protection == "" && tag == "" {
		return nil, nil
	}
	if title.Protection == "" {
		return nil, errNoTitle
	}
	protection, err := x.cfg.Vault.Unwrap(title.Protection)
	if errors.Is(err, drm.ErrNoWrappingKey) {
		return nil, errKeysUnreadable
	}
	if err != nil {
		return nil, err
	}
	keys := protection.Tagged(tag)
	switch {
	case keys != nil:
		return keys, nil
	case tag != "" || !file.IsEntrance():
		return nil, errNoTitle
	case file.Kind == hls.Manifest:
		return protection.Preferring(cenc.CENC), nil
	}
	return protection.Preferring(cenc.CBCS), nil
}

// isEncrypted reports whether the request is for a file of a track that has a key.
func (x *exchange) isEncrypted() bool {
	return x.keys != nil && x.file.Key.Rendition.Kind() != media.Subtitles
}

// contentKey is the key of the request's track, or nil if that is clear.
func (x *exchange) contentKey() (*drm.Key, error) {
	if !x.isEncrypted() {
		return nil, nil
	}
	variant, err := x.cfg.Encoder.Variant(&x.title.Plan, x.file.Key.Rendition)
	return x.keys.KeyOf(x.file.Key.Rendition, variant), err
}

// encrypter is for a request that isEncrypted.
func (x *exchange) encrypter() (*cenc.Encrypter, error) {
	track := x.file.Key
	name := string(track.Title) + "/" + track.Rendition.String()
	if x.file.Kind == hls.IFrame { // they have the same key and indexes as the rung's segments, and need other IVs
		name += "/I-frames"
	}
	e, known := x.encrypters.Get(name + x.keys.Tag)
	if known {
		return e, nil
	}
	clearInit, err := x.cfg.Encoder.Init(&x.title.Plan, track.Rendition)
	if err != nil {
		return nil, fmt.Errorf("write the init segment: %w", err)
	}
	key, err := x.contentKey()
	if err != nil {
		return nil, err
	}
	e, err = cenc.New(x.keys.Scheme, key.Content, name, clearInit, key.PSSH())
	if err == nil {
		x.encrypters.Add(name+x.keys.Tag, e)
	}
	return e, err
}

// encryptersKept bounds their cache. Each takes about 4 kB.
const encryptersKept = 4096

type encrypters = lru.Cache[string, *cenc.Encrypter]

func newEncrypters() *encrypters {
	cache, _ := lru.New[string, *cenc.Encrypter](encryptersKept) // fails only for a size below 1
	return cache
}

func (x *exchange) serveEncryptedInit() error {
	e, err := x.encrypter()
	if err != nil {
		return err
	}
	x.send(newFile(mp4Types[x.file.Key.Rendition.Kind()], immutable, e.Init()))
	return nil
}

// sentDigest stands for the bytes that the request gets of a saved segment: in its ETag, and in the outbox, where
// replies share them. To hash the encrypted bytes would cost more than to encrypt them.
func (x *exchange) sentDigest(saved media.Digest) media.Digest {
	if !x.isEncrypted() {
		return saved
	}
	return media.Sum(fmt.Appendf(saved[:], "%s %s", x.file.Key, x.keys.Tag))
}

// encrypt takes over a saved segment's bytes, and gives those that the request gets.
func (x *exchange) encrypt(saved *buffer.Buffer) (*buffer.Buffer, error) {
	if !x.isEncrypted() {
		return saved, nil
	}
	defer saved.Release()
	e, err := x.encrypter()
	if err != nil {
		return nil, err
	}
	segment, err := e.Read(saved.Bytes(), x.file.Key.Index)
	if err != nil {
		return nil, fmt.Errorf("encrypt %s: %w", x.file.Key, err)
	}
	encrypted := buffer.New(segment.Size())
	segment.Encrypt(encrypted.Bytes())
	return encrypted, nil
}
