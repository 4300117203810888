package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/catalog"
	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// importHandler runs the imports of catalogues, and answers for those of other nodes.
type importHandler struct {
	*decider
	contentKeys *contentKeys
	ladders     *profileHandler
	takedowns   *takedowns
	importer    *importer.Importer
	imports     imports
}

// importCatalog answers with the result, or, if the caller accepts it, with a stream of progress
// that ends in the result. Probing a library's files can take longer than a proxy waits for a byte.
func (h *importHandler) importCatalog(w http.ResponseWriter, r *http.Request) {
	streams, streaming := r.Header.Get("Accept") == api.ProgressType, false
	send := func(event api.ImportEvent) {
		if !streaming {
			w.Header().Set("Content-Type", api.ProgressType)
			streaming = true
		}
		// An outcome is the end of the answer, which is left unflushed so that an Idempotency-Key keeps it.
		isOutcome := event.Result != nil || api.HasStatus(event.Failure(), http.StatusPreconditionFailed)
		if json.NewEncoder(w).Encode(event) == nil && !isOutcome {
			_ = http.NewResponseController(w).Flush() // if the caller has gone, the context ends
		}
	}
	result, err := h.importWhileCallerWaits(w, r, func(progress api.ImportProgress) {
		if streams {
			send(api.ImportEvent{ImportProgress: progress})
		}
	})
	switch {
	case err != nil && streaming:
		send(api.ImportEvent{Error: h.explain(r, err)})
	case err != nil:
		h.refuse(w, r, err)
	case streams:
		send(api.ImportEvent{Result: &result})
	default:
		writeJSON(w, http.StatusOK, result)
	}
}

func (h *importHandler) importWhileCallerWaits(w http.ResponseWriter, r *http.Request, progress func(api.ImportProgress)) (api.ImportResult, error) {
	im, err := h.readImport(w, r)
	if err != nil {
		return api.ImportResult{}, err
	}
	ctx, j, err := h.newJob(r.Context(), im, false)
	if err != nil {
		return api.ImportResult{}, err
	}
	return h.runJob(ctx, j, im, progress)
}

// beginImport gives an import that keeps to the caller's place, and to what its token allows.
// A bare one is placed where the ledger is now, and so yields to whatever is decided while it runs.
func (h *importHandler) beginImport(r *http.Request) *importer.Import {
	im := h.importer.Begin(cmp.Or(callerOf(r.Context()).place, h.Ledger.Applied()))
	im.Confined = h.confinementOf(r)
	if callerOf(r.Context()).keyed != nil {
		im.WasMade = func(ctx context.Context, subject []byte) (bool, error) {
			made, err := h.wasMade(ctx, subject)
			return made, forImporter(err)
		}
	}
	return im
}

// readImport begins an import of the request's body, or of the prefix of a bucket that it names.
func (h *importHandler) readImport(w http.ResponseWriter, r *http.Request) (*importer.Import, error) {
	if r.ContentLength > catalog.MaxBytes {
		return nil, tooLarge(catalog.MaxBytes)
	}
	im := h.beginImport(r)
	if err := h.readRows(r, newUpload(w, r.Body), im); err != nil {
		im.End()
		_, _ = io.CopyN(io.Discard, r.Body, catalog.MaxBytes) // or the caller may see a broken connection, and not why
		return nil, err
	}
	if err := h.resume(r.Context(), im); err != nil {
		im.End()
		return nil, err
	}
	return im, nil
}

// resume gives all attempts at an import that has a key, and no place, the place of the first. A repeat may commit
// the same rows in other groups, which the ledger takes for new commands. They must undo nothing that came between.
func (h *importHandler) resume(ctx context.Context, im *importer.Import) error {
	if im.DryRun {
		return nil
	}
	place, err := h.firstPlace(ctx, im.Place())
	im.Resume(place)
	return err
}

// readRows holds the most memory that each step could take before it takes it.
func (h *importHandler) readRows(r *http.Request, body io.Reader, im *importer.Import) (err error) {
	switches := map[string]*bool{
		"replace": &im.Replace, "undelete": &im.Undelete, "skip_bad": &im.SkipBad, "reencode": &im.Reencode, "dry_run": &im.DryRun,
		"defaults": &im.Defaults, "stage": &im.Stage,
	}
	for name, set := range switches {
		*set, _ = strconv.ParseBool(r.URL.Query().Get(name)) // one that is left out is false
	}
	im.Answers.Take, im.Answers.Leave = r.URL.Query()["take"], r.URL.Query()["leave"]
	im.Protect, err = h.contentKeys.readProtectHeader(r)
	if err != nil {
		return err
	}
	if im.Defaults && im.Protect != nil {
		return refusal(http.StatusBadRequest, "protecting a title is a decision, so an import of defaults can't do it")
	}
	if r.URL.Query().Has("profile") {
		return h.ladders.readOutdated(r, im)
	}
	prefix, size := r.URL.Query().Get("prefix"), max(0, int(r.ContentLength))
	im.Base, im.Confirm = r.URL.Query().Get("base"), r.URL.Query().Get("confirm")
	if prefix != "" {
		size = catalog.MaxBytes
	}
	if prefix != "" && im.Confined != nil {
		if err := im.Confined.Allow(strings.TrimSuffix(prefix, "/") + "/"); err != nil {
			return refusal(http.StatusForbidden, "%v", err)
		}
	}
	if err := fromImporter(im.Hold(0, size)); err != nil {
		return err
	}
	var listing catalog.Listing
	if prefix != "" {
		listing, err = h.listPrefix(r.Context(), prefix)
	} else {
		listing.CSV, err = io.ReadAll(&heldBody{Reader: io.LimitReader(body, catalog.MaxBytes+1), im: im, stated: size})
	}
	if api.HasStatus(err, http.StatusTooManyRequests) {
		return err
	} else if err != nil {
		return refusal(http.StatusBadRequest, "%v", err)
	}
	text := listing.CSV
	if len(text) > catalog.MaxBytes {
		return tooLarge(catalog.MaxBytes)
	}
	if err := fromImporter(im.Hold(catalog.MostRows(text), len(text))); err != nil {
		return err
	}
	im.Catalogue, err = catalog.Read(bytes.NewReader(text), r.URL.Query()["ignore_column"]...)
	if err != nil {
		return refusal(http.StatusBadRequest, "%v", err)
	}
	for i := 0; prefix != "" && i < len(im.Rows); i++ {
		im.Rows[i].Line = 0 // nobody has the file
	}
	im.Bad, im.Notes = append(listing.Bad, im.Bad...), append(listing.Notes, im.Notes...)
	return fromImporter(im.Hold(len(im.Rows)+len(im.Bad), len(text)))
}

// heldBody holds memory for a body of no stated length as that arrives.
type heldBody struct {
	io.Reader
	im           *importer.Import
	stated, read int
}

func (b *heldBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.read += n
	return n, cmp.Or(fromImporter(b.im.Hold(0, max(b.stated, b.read))), err)
}

func (h *importHandler) listPrefix(ctx context.Context, prefix string) (catalog.Listing, error) {
	prefix = strings.TrimSuffix(prefix, "/") + "/"
	if _, _, err := bucket.Parse(prefix); err != nil {
		return catalog.Listing{}, err
	}
	locations, err := h.List(ctx, prefix)
	if err != nil {
		return catalog.Listing{}, err
	}
	return catalog.FromPrefix(prefix, locations, func(location string) ([]byte, error) {
		return h.ReadStart(ctx, location, catalog.MaxPlaylistBytes)
	})
}

// runImport runs an import and ends it. It probes no further once the caller has gone, or its token is revoked.
func (h *importHandler) runImport(ctx context.Context, im *importer.Import, progress func(api.ImportProgress)) (api.ImportResult, error) {
	defer im.End()
	if c := callerOf(ctx); c.keyed != nil && im.Reencode {
		im.Salt = fmt.Sprintf("%.8x", c.keyed.derive("salt", c.keyed.content.Sum(nil), im.Place()))
	}
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	result, err := im.Run(running, func(state api.ImportProgress) {
		if err := cmp.Or(checkClient(ctx), h.checkCaller(callerOf(ctx))); err != nil {
			stop(err)
		}
		progress(state)
	})
	err = fromImporter(err)
	if im.DryRun {
		return result, err
	}
	if endsAccess := mayTakeDown(im, result) || callerOf(ctx).hasDeleted.Load(); err == nil && endsAccess {
		err = h.takedowns.awaitTakedown(ctx)
	}
	if went := result.Added + result.Updated + result.Replaced; err != nil && went > 0 {
		refused := *h.explain(callerOf(ctx).Request, err)
		refused.Message += whatWentIn(went, result.Taken)
		err = &refused
	}
	if result.Added+result.Updated+result.Replaced+result.Skipped > 0 {
		h.Log.Info("catalogue imported", "added", result.Added, "updated", result.Updated, "replaced", result.Replaced,
			"unchanged", result.Unchanged, "left_out", result.Skipped)
	}
	if err == nil && callerOf(ctx).place != 0 {
		err = refuseLosses(result)
	}
	if err == nil && !im.Defaults {
		err = h.takedowns.checkDoubles(ctx, restrictedBy(im)...)
	}
	return result, err
}

// refuseLosses fails an import that left a value as somebody else had set it: the title may play when its row says not.
func refuseLosses(result api.ImportResult) error {
	if len(result.Overtaken) == 0 {
		return nil
	}
	lost := api.Overtaken(result.Overtaken)
	lost.Result = &result
	return lost
}

// whatWentIn ends the message of an import that failed after it had committed some titles.
func whatWentIn(count int, taken []api.Taken) string {
	const named = 10
	var ids []string
	for _, t := range taken[:min(len(taken), named)] {
		ids = append(ids, t.ID)
	}
	text := fmt.Sprintf("\n%d of its titles had gone in by then, and they stay", count)
	switch {
	case len(ids) == count:
		text += ": " + strings.Join(ids, ", ")
	case len(ids) > 0:
		text += ", such as " + strings.Join(ids, ", ")
	}
	return text + ". A repeat of the import takes them as unchanged"
}
