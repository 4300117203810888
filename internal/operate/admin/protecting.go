package admin

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/admin/importer"
	"github.com/wick-cluster/wick/internal/operate/admin/protect"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/catalog"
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

var unprotecting = bulkChange{verb: "unprotect", maxTitles: catalog.MaxTitles, needsPlace: true}

func (h *Handler) protectTitles(r *http.Request) (any, error) {
	ctx := r.Context()
	var asked api.ProtectTitles
	if err := readJSONUpTo(catalog.MaxBytes, r, &asked); err != nil {
		return nil, err
	}
	request, err := h.readProtect(r, &asked.Protect)
	if err != nil {
		return nil, err
	}
	if len(asked.IDs) == 0 {
		return nil, refusal(http.StatusBadRequest, "name at least one title")
	}
	var edits []ledger.Edit
	for _, id := range asked.IDs {
		if _, err := h.findWholeTitle(ctx, id); err != nil {
			return nil, err
		}
		edits = append(edits, ledger.Edit{ID: media.TitleID(id)})
	}
	if err := h.editWithKeys(ctx, request, edits...); err != nil {
		return nil, err
	}
	h.Log.Info("titles changed", "change", "protect", "count", len(edits), "first", asked.IDs[:min(len(edits), 20)])
	return api.IDs{IDs: asked.IDs}, nil
}

// editWithKeys makes edits, and in the same step protects their titles, unless the request is nil.
func (h *Handler) editWithKeys(ctx context.Context, request *protect.Request, edits ...ledger.Edit) error {
	if request == nil {
		return h.editTitles(ctx, edits...)
	}
	var ids []media.TitleID
	for _, edit := range edits {
		ids = append(ids, edit.ID)
	}
	keys, err := h.keysFor(ctx, request, ids, false)
	if err != nil {
		return err
	}
	for i, id := range ids {
		edits[i].Protection = keys[id]
	}
	return h.editTitles(ctx, edits...)
}

func (h *Handler) unprotect(ctx context.Context, id string, cmd *ledger.Command) error {
	title, err := h.findWholeTitle(ctx, id)
	if err != nil {
		return err
	}
	cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Protection: new(media.Protection)})
	return nil
}

// readProtect checks how a caller wants titles encrypted. It gives nil if the caller did not ask for that.
func (h *Handler) readProtect(r *http.Request, asked *api.Protect) (*protect.Request, error) {
	if asked == nil {
		return nil, nil
	}
	request, err := protect.Read(*asked)
	if err != nil {
		return nil, refusal(http.StatusBadRequest, "%v", err)
	}
	confined := h.confinementOf(r)
	if confined != nil && asked.CPIX != nil && confined.Allow(asked.CPIX.URL) != nil {
		return nil, refusal(http.StatusForbidden, "a token for titles may name only a key server that is under a node's --source-prefix")
	}
	return request, nil
}

// readProtectHeader is readProtect for an import.
func (h *Handler) readProtectHeader(r *http.Request) (*protect.Request, error) {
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
	return h.readProtect(r, &asked)
}

// keysFor gives each title the wrapped keys that it should have. The titles need not exist yet.
func (h *Handler) keysFor(ctx context.Context, request *protect.Request, ids []media.TitleID, dryRun bool) (importer.Keys, error) {
	if len(ids) > maxProtected {
		return nil, refusal(http.StatusBadRequest, "one request protects %d titles at most", maxProtected)
	}
	standings, err := h.Ledger.Standings(ids)
	if err == nil && !dryRun {
		err = h.ensureWrappingKey(ctx)
	}
	if err != nil {
		return nil, err
	}
	wrapped := make([]media.Protection, len(ids))
	fetching, ctx := errgroup.WithContext(ctx)
	fetching.SetLimit(keyFetchers)
	for i, id := range ids {
		wrapped[i] = standings[i].Availability.Protection
		present, unreadable := h.vault.Unwrap(wrapped[i])
		switch {
		case unreadable == nil && request.IsMetBy(id, present):
		case dryRun:
			wrapped[i] = pendingKeys
		default:
			fetching.Go(func() (err error) {
				wrapped[i], err = h.newKeys(ctx, request, id)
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

func (h *Handler) newKeys(ctx context.Context, request *protect.Request, id media.TitleID) (media.Protection, error) {
	keys, err := request.KeysFor(ctx, id)
	if err != nil {
		return "", refusal(http.StatusFailedDependency, "nothing was changed: %v", err)
	}
	return h.vault.Wrap(keys)
}

// ensureWrappingKey draws one when the first title is protected. If two requests each do, both keys stay and work.
func (h *Handler) ensureWrappingKey(ctx context.Context) error {
	if len(h.Ledger.Settings(ledger.WrappingPrefix)) > 0 {
		return nil
	}
	if err := h.Ledger.AwaitVersion(ctx, member.Version5); err != nil { // the last release would not seal it in a backup
		return refusal(http.StatusConflict, "%v", err)
	}
	return h.set(ctx, drm.NewWrappingKey())
}

// describeKeys gives what is public about a title's keys. It gives nothing if they can't be read.
func (h *Handler) describeKeys(title *media.Title) (described []api.KeyInUse) {
	keys, err := h.vault.Unwrap(title.Protection)
	if err != nil {
		return nil
	}
	for _, set := range keys.Sets {
		for _, class := range drm.Classes {
			key := set.Keys[class]
			inUse := api.KeyInUse{Scheme: string(set.Scheme), Tracks: string(class), KID: hex.EncodeToString(key.Content.ID[:])}
			if set.Scheme == cenc.CBCS {
				inUse.IV = hex.EncodeToString(key.Content.IV[:])
			}
			for _, signal := range key.Signals {
				inUse.Systems = append(inUse.Systems, string(signal.System))
			}
			described = append(described, inUse)
		}
	}
	return described
}
