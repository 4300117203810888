package protect

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/source"
)

// New keys stop a title's viewers, so a repeat of a request must not draw any, even after the key server's
// password has been rotated. But keys from a trial account are no use once the operator names the live one.
// So a title's keys are kept with a fingerprint of the server and the account, which leaves secrets out.
// A new secret may still be another account's, which only the server can tell.

// secretWords mark the names of parameters and headers that hold a secret, or change with each request.
var secretWords = []string{
	"auth", "cookie", "credential", "jwt", "key", "pass", "pwd", "secret", "session", "sig", "token",
	"date", "expires", "nonce", "request-id", "time", "trace",
}

// fingerprint stands for what a key server is asked, and by whom.
func (r *Request) fingerprint() string {
	if r.server == nil {
		return ""
	}
	asked := sha256.Sum256(fmt.Append(nil, source.Redact(r.server.URL), r.schemes, r.systems))
	account := sha256.Sum256(fmt.Appendf(nil, "%q", r.account()))
	return fmt.Sprintf("%.12x-%.12x", asked, account)
}

// hasFingerprint also knows those from before cluster version 7. They have no account, so any is taken for the same.
func (r *Request) hasFingerprint(stored string) bool {
	own := r.fingerprint()
	return stored == own || strings.HasPrefix(own, stored+"-")
}

// account lists the user's name, the parameters and the headers that the key server is sent, without their secrets.
func (r *Request) account() (fields []string) {
	add := func(name string, values ...string) {
		name = strings.ToLower(name)
		if !slices.ContainsFunc(secretWords, func(word string) bool { return strings.Contains(name, word) }) {
			fields = append(fields, fmt.Sprintf("%s=%q", name, values))
		}
	}
	address, _ := url.Parse(r.server.URL) // checkServer has parsed it
	if address.User != nil {
		add("user", address.User.Username())
	}
	for name, values := range address.Query() {
		add(name, values...)
	}
	sent := http.Request{Header: http.Header{}}
	for name, value := range r.server.Headers {
		sent.Header.Set(name, value)
		add(name, value)
	}
	if user, _, isBasic := sent.BasicAuth(); isBasic {
		add("user", user)
	}
	slices.Sort(fields)
	return fields
}

// login stands for the key server's whole URL and its headers.
func (r *Request) login() string {
	if r.server == nil {
		return ""
	}
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "%q %q", r.server.URL, r.server.Headers)))
}

// ConfirmAccount fails if keys that meet the request came by another login, and this one's account lacks them.
// It draws no new ones, since a server that never repeats a key looks the same, and viewers would stop.
func (r *Request) ConfirmAccount(ctx context.Context, title media.TitleID, present *drm.Protection) error {
	if r.server == nil || present.Login == r.login() {
		return nil
	}
	set := present.Sets[0]
	if err := r.keyServer().Confirm(ctx, title, set, r.systemsFor(set.Scheme)); err != nil {
		return fmt.Errorf("%s has keys that may be another account's: %w. To replace them, add --new-keys", title, err)
	}
	return nil
}
