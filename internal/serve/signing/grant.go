// Package signing makes and checks the expiring URLs through which paid titles are served.
//
// The signature is a prefix of the path, /s/{grant}/titles/{id}/…, and covers the whole title.
// Playlists use relative URLs, so players carry it to every segment and the playlists stay as they
// are. Unless it names a subject, viewers share it, since its expiry is rounded. So a plain cache can work.
package signing

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/hls"
)

// Root starts every signed path.
const Root = "/s/"

const (
	version  = "v1"
	macBytes = 16
)

// The reasons for which a path is refused.
var (
	ErrInvalid    = errors.New("the URL's signature is not valid")
	ErrExpired    = errors.New("the URL has expired")
	ErrUnknownKey = errors.New("the URL's signing key is unknown or retired")
	ErrRevoked    = errors.New("the token that signed the URL was revoked")

	ErrSubjectRevoked = errors.New("the account's URLs were revoked after this one was signed")
)

// Grant is what a signed path says: that a title, in any revision, may be played until some time.
type Grant struct {
	Key     KeyID
	Expires time.Time
	Title   media.TitleID
	Terms   Terms
}

// Expiry is the first multiple of window, counted from the Unix epoch, that is at least ttl from now.
func Expiry(now time.Time, ttl, window time.Duration) time.Time {
	step := max(1, int64(window/time.Second))
	earliest := now.Add(ttl + time.Second - 1).Unix()
	return time.Unix((earliest+step-1)/step*step, 0)
}

// prefix is the part of a path that comes before hls.Root.
func (g Grant) prefix(secret []byte) string {
	terms := g.Terms.field() + "." + string(g.Key) + "." + strconv.FormatInt(g.Expires.Unix(), 10)
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(terms + "/" + string(g.Title.Base())))
	return Root + terms + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:macBytes])
}

// parse reads a signed path without checking it.
func parse(path string) (g Grant, prefix string, file hls.File, ok bool) {
	rest, signed := strings.CutPrefix(path, Root)
	token, _, _ := strings.Cut(rest, "/")
	fields := strings.SplitN(token, ".", 4)
	if !signed || len(fields) != 4 || !KeyID(fields[1]).valid() {
		return g, "", file, false
	}
	prefix = path[:len(Root)+len(token)]
	expires, err := strconv.ParseInt(fields[2], 10, 40)
	file, ok = hls.ParsePath(path[len(prefix):])
	terms, known := parseTerms(fields[0])
	return Grant{KeyID(fields[1]), time.Unix(expires, 0), file.Key.Title, terms}, prefix, file, ok && known && err == nil
}
