package admin

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/protect"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// A request gets every title's keys before it changes anything, so a key server that fails leaves all as it was.

const (
	// maxProtected bounds the keys that one request holds in memory, at a few kilobytes a title.
	maxProtected = 50_000
	// keyFetchers is how many titles' keys are asked for at once.
	keyFetchers = 8
	// pendingKeys stands for those that a dry run would get.
	pendingKeys media.Protection = "pending"
)

var errTooManyProtected = refusal(http.StatusBadRequest, "one request protects %d titles at most", maxProtected)

// contentKeys gets the keys with which titles are encrypted.
type contentKeys struct {
	*decider
	vault *drm.Vault
}

// readProtect checks how a caller wants titles encrypted. It gives nil if the caller did not ask for that.
func (k *contentKeys) readProtect(r *http.Request, asked *api.Protect) (*protect.Request, error) {
	if asked == nil {
		return nil, nil
	}
	request, err := protect.Read(*asked)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	confined := k.confinementOf(r)
	if confined != nil && asked.CPIX != nil && confined.Allow(asked.CPIX.URL) != nil {
		return nil, refusal(http.StatusForbidden, "a token for titles may name only a key server that is under a node's --source-prefix")
	}
	return request, nil
}

// readProtectHeader is readProtect for an import.
func (k *contentKeys) readProtectHeader(r *http.Request) (*protect.Request, error) {
	values := r.Header.Values(api.ProtectHeader)
	if len(values) == 0 {
		return nil, nil
	}
	var asked api.Protect
	decoder := json.NewDecoder(strings.NewReader(values[0]))
	decoder.DisallowUnknownFields()
	if len(values) > 1 || decoder.Decode(&asked) != nil {
		return nil, refusal(http.StatusBadRequest, `%s must be one JSON object, with "keys" or "cpix", and perhaps "scheme" and "systems"`, api.ProtectHeader)
	}
	return k.readProtect(r, &asked)
}

// keysFor gives each title the wrapped keys that it should have. The titles need not exist yet.
func (k *contentKeys) keysFor(ctx context.Context, request *protect.Request, ids []media.TitleID, dryRun bool) (importer.Keys, error) {
	if len(ids) > maxProtected {
		return nil, errTooManyProtected
	}
	titleStates, err := k.Ledger.TitleStates(ids)
	if err == nil && !dryRun {
		err = k.ensureWrappingKey(ctx)
	}
	if err != nil {
		return nil, err
	}
	wrapped := make([]media.Protection, len(ids))
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(keyFetchers)
	for i, id := range ids {
		wrapped[i] = titleStates[i].Availability.Protection
		present, unreadable := k.vault.Unwrap(wrapped[i])
		switch {
		case unreadable == nil && request.IsMetBy(id, present):
			if !dryRun {
				fetching.Go(func() error { return keyServerFault(request.ConfirmAccount(ctx, id, present)) })
			}
		case dryRun:
			wrapped[i] = pendingKeys
		default:
			fetching.Go(func() (err error) {
				wrapped[i], err = k.newKeys(ctx, request, id)
				return err
			})
		}
	}
	if err := fetching.Wait(); err != nil {
		return nil, err
	}
	keys := make(importer.Keys, len(ids))
	for i, id := range ids {
		keys[id] = &wrapped[i]
	}
	return keys, nil
}

func (k *contentKeys) hasKeys(request *protect.Request, id media.TitleID, wrapped media.Protection) bool {
	present, unreadable := k.vault.Unwrap(wrapped)
	return unreadable == nil && request.IsMetBy(id, present)
}

func keyServerFault(err error) error {
	if err == nil {
		return nil
	}
	return refusal(http.StatusFailedDependency, "nothing was changed: %v", err)
}

func (k *contentKeys) newKeys(ctx context.Context, request *protect.Request, id media.TitleID) (media.Protection, error) {
	if request.HasUHD() { // a node of version 9 would encrypt the same URLs with the key of HD
		if err := k.Ledger.AwaitUpgrade(ctx); err != nil {
			return "", refusal(http.StatusConflict, "no title can get a key for UHD, or new keys from a key server, yet: %v", err)
		}
	}
	keys, err := request.KeysFor(ctx, id)
	if err != nil {
		return "", keyServerFault(err)
	}
	for i, set := range keys.Sets {
		keys.Sets[i] = set.ClassedBySize()
	}
	return k.vault.Wrap(keys)
}

// ensureWrappingKey draws one when the first title is protected. If two requests each do, both keys stay and work.
func (k *contentKeys) ensureWrappingKey(ctx context.Context) error {
	if len(k.Ledger.Settings(ledger.WrappingPrefix)) > 0 {
		return nil
	}
	return k.set(ctx, drm.NewWrappingKey())
}
