package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/http/pprof"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

// handlers are the parts of the API, by what they serve.
type handlers struct {
	catalog   *titleHandler
	changes   *changeHandler
	tracks    *trackHandler
	ladders   *profileHandler
	importing *importHandler
	leftovers *deletionHandler
	signer    *signingHandler
	tokens    *tokenHandler
	secrets   *secretHandler
	webhooks  *webhookHandler
	monitor   *statusHandler
	members   *nodeHandler
	leases    *leaseHandler
	settings  *settingHandler
	backups   *backupHandler
	recovery  *recoveryHandler

	takedowns *takedowns
}

func newHandlers(d *decider) (h handlers) {
	vault := drm.NewVault(d.Ledger)
	keys := &contentKeys{decider: d, vault: vault}
	h.catalog = &titleHandler{view: d.view, vault: vault}
	h.signer = &signingHandler{decider: d, catalog: h.catalog}
	d.merger = d.newMerger(h.signer)
	files := owners.NewIndex(d.Ledger)
	h.takedowns = &takedowns{view: d.view, merger: d.merger, files: files}

	h.ladders = &profileHandler{decider: d}
	h.importing = &importHandler{decider: d, contentKeys: keys, ladders: h.ladders, takedowns: h.takedowns}
	h.importing.importer = &importer.Importer{
		Ledger: d.Ledger, Profile: d.Cluster.Profile, Sources: d.Sources, Owners: files, ProbeTracks: d.ProbeTracks,
		NeedPlace: d.needPlace, KeysFor: keys.keysFor, HasKeys: keys.hasKeys,
		Current: func(ctx context.Context) error { return forImporter(d.mayImport(ctx)) },
		Commit: func(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
			if len(cmd.Delete) > 0 {
				callerOf(ctx).hasDeleted.Store(true)
			}
			result, err := d.commit(ctx, cmd)
			return result, forImporter(err)
		},
	}
	h.changes = &changeHandler{decider: d, catalog: h.catalog, contentKeys: keys, importing: h.importing, takedowns: h.takedowns}
	h.tracks = &trackHandler{decider: d, catalog: h.catalog}
	h.leftovers = &deletionHandler{decider: d}

	h.tokens = &tokenHandler{decider: d, takedowns: h.takedowns}
	machines := &machineFiles{view: d.view, callPeer: d.Net.Call}
	h.secrets = &secretHandler{decider: d, files: machines, signer: h.signer, tokens: h.tokens, takedowns: h.takedowns}
	h.webhooks = &webhookHandler{decider: d}
	h.monitor = &statusHandler{view: d.view, machines: machines, leftovers: h.leftovers, files: files}
	h.members = &nodeHandler{decider: d}
	h.leases = &leaseHandler{decider: d, takedowns: h.takedowns}
	h.settings = &settingHandler{decider: d}
	h.backups = &backupHandler{decider: d, takedowns: h.takedowns, restoring: make(chan struct{}, 1)}
	h.recovery = &recoveryHandler{decider: d}
	return h
}

func (h *Handler) routeTitles() {
	serve(h, api.ListTitles, h.catalog.titles)
	serve(h, api.SearchTitles, (&searcher{ledger: h.Ledger, current: h.currentUnlessStale}).search)
	serve(h, api.GetTitle, h.catalog.title)
	serve(h, api.ListJobs, h.catalog.jobs)
	serve(h, api.GetSegment, h.catalog.segment)
	serve(h, api.TakePlace, h.takePlace)
	serve(h, api.GetDeletions, h.leftovers.deletions)

	changes := h.changes
	h.route(api.PutTitle.Operation, changes.putTitle)
	h.route(api.PatchTitle.Operation, changes.putTitle)
	serve(h, api.DeleteTitle, changes.deleteOne)
	serveBody(h, api.DeleteTitles, h.takedowns.namingDoubles(changes.forEach(deleting, changes.deleteTitle)))
	serveBody(h, api.WithdrawTitles, h.takedowns.namingDoubles(changes.forEach(withdrawing, changes.withdraw(true))))
	serveBody(h, api.ReleaseTitles, changes.forEach(releasing, changes.withdraw(false)))
	serveBody(h, api.ProtectTitles, changes.protectTitles)
	serveBody(h, api.UnprotectTitles, changes.forEach(unprotecting, changes.unprotect))
	serveBody(h, api.PromoteTitles, changes.forEach(promoting, changes.promote))
	serveBody(h, api.DiscardStaged, changes.forEach(discarding, changes.discard))
	serveBody(h, api.PruneTitles, changes.prune)
	serveBody(h, api.WarmTitles, changes.forEach(pinning, changes.pin))
	serveBody(h, api.PrepareTitles, changes.pinPrepared)
	serveBody(h, api.UnpinTitles, changes.forEach(unpinning, changes.unpin))

	serveBody(h, api.AddTrack, h.tracks.addTrack)
	serveBody(h, api.SetTrack, h.tracks.setTrack)
	serve(h, api.RemoveTrack, h.tracks.removeTrack)
	serve(h, api.ListProfiles, h.ladders.profiles)
	serveBody(h, api.SetProfile, h.ladders.setProfile)
	serve(h, api.DeleteProfile, h.ladders.deleteProfile)

	h.route(api.ImportCatalog.Operation, h.importing.importCatalog)
	h.route(api.StartImport.Operation, h.importing.startImport)
	serve(h, api.ListImports, h.importing.runningImports)
	serve(h, api.GetImport, h.importing.importState)
	serve(h, api.CancelImport, h.importing.cancelImport)
	serve(h, api.GetImportTitles, h.importing.importTitles)

	serve(h, api.ListWebhooks, h.webhooks.listWebhooks)
	serveBody(h, api.AddWebhook, h.webhooks.addWebhook)
	serve(h, api.RemoveWebhook, h.webhooks.removeWebhook)
}

func (h *Handler) routeCredentials() {
	serveBody(h, api.SignTitle, h.signer.sign)
	serve(h, api.SignForThisNode, h.signer.preview)
	serveBody(h, api.RevokeSubjects, h.signer.revokeSubjects)
	serve(h, api.ListKeys, h.signer.keys)
	serveBody(h, api.RotateKeys, h.signer.rotateKeys)

	serve(h, api.ListTokens, h.tokens.listTokens)
	serve(h, api.CreateToken, h.tokens.createToken)
	serve(h, api.RevokeToken, h.tokens.revokeToken)
	serveBody(h, api.RotateToken, h.tokens.rotateToken)
	serveBody(h, api.BeginRotation, h.secrets.beginRotation)
	serveBody(h, api.FinishRotation, h.secrets.finishRotation)
}

func (h *Handler) routeCluster() {
	serve(h, api.GetStatus, h.monitor.status)
	serve(h, api.GetCluster, h.monitor.cluster)
	serve(h, api.GetNode, func(*http.Request) (api.Process, error) { return h.Process(), nil })
	serve(h, api.ListWorkers, h.monitor.workers)
	serve(h, api.GetStarts, h.monitor.starts)
	serve(h, api.GetTraffic, h.monitor.traffic)
	serve(h, api.GetStory, h.monitor.story)
	serve(h, api.ListTroubledViewers, h.monitor.troubledViewers)

	serveBody(h, api.AddNode, h.members.addNode)
	serve(h, api.RemoveNode, h.members.removeNode)
	serveBody(h, api.SetZones, h.members.setZones)
	serve(h, api.DrainNode, h.members.changeNode(Roster.Drain))
	serve(h, api.UndrainNode, h.members.changeNode(Roster.Undrain))
	serve(h, api.ForgetLostFolders, h.leftovers.forgetLostFolders)
	serve(h, api.RestartNode, h.members.restart)
	serve(h, api.PausePrewarm, h.members.pausePrewarm(true))
	serve(h, api.ResumePrewarm, h.members.pausePrewarm(false))
	serve(h, api.GetReadLease, h.leases.readLeaseLength)
	serveBody(h, api.SetReadLease, h.leases.setReadLeaseLength)
	serve(h, api.ListSettings, h.settings.list)
	serveBody(h, api.SetSetting, h.settings.set)
	serve(h, api.UnsetSetting, h.settings.unset)

	h.route(api.GetBackup.Operation, h.backups.sendBackup)
	h.route(api.RestoreBackup.Operation, h.backups.restoreBackup)
	serve(h, api.GetRemains, h.recovery.recoveryState)
	serveBody(h, api.FoundCluster, h.recovery.found)
	serveBody(h, api.AcceptLoss, h.recovery.acceptLoss)
	serveBody(h, api.RevokeOthers, h.recovery.revokeOthers)
	serveBody(h, api.AccountForNodes, h.recovery.accountForNodes)
	serve(h, api.Reopen, h.recovery.reopen)
	serve(h, api.ServeAgain, h.recovery.serveAgain)

	h.mux.Handle("GET /api/debug/pprof/", http.StripPrefix("/api", http.HandlerFunc(pprof.Index)))
	h.mux.HandleFunc("GET /api/debug/pprof/profile", pprof.Profile)
	h.mux.HandleFunc("GET /api/debug/pprof/trace", pprof.Trace)
}

// route has a function answer an operation's requests, unless they have a parameter or a header that it does not take.
func (h *Handler) route(operation *api.Operation, answer http.HandlerFunc) {
	h.operations[operation.Pattern()] = operation
	h.mux.HandleFunc(operation.Pattern(), func(w http.ResponseWriter, r *http.Request) {
		if err := cmp.Or(checkQuery(r, operation.Query), checkHeaders(r, operation), h.checkRetiring(r)); err != nil {
			h.refuse(w, r, err)
			return
		}
		answer(w, r)
	})
}

// serve is serveBody for a request that has no body.
func serve[Reply any](h *Handler, route api.Route[api.None, Reply], answer func(*http.Request) (Reply, error)) {
	serveBody(h, route, func(r *http.Request, _ api.None) (Reply, error) { return answer(r) })
}

// serveBody routes a request in JSON to a function that takes and gives the route's types.
func serveBody[Request, Reply any](h *Handler, route api.Route[Request, Reply], answer func(*http.Request, Request) (Reply, error)) {
	h.routeJSON(route.Operation, func(r *http.Request) (any, error) {
		var request Request
		if err := readJSON(r, &request); err != nil {
			return nil, err
		}
		return answer(r, request)
	})
}

// routeJSON routes an operation whose answer is JSON. An error that is not an *api.Error is a 500.
func (h *Handler) routeJSON(operation *api.Operation, answer func(*http.Request) (any, error)) {
	if operation.TakesDown {
		answer = h.takedowns.restricts(answer)
	}
	h.route(operation, func(w http.ResponseWriter, r *http.Request) {
		body := &bodyInTurn{ReadCloser: r.Body, ctx: r.Context(), conn: http.NewResponseController(w), turns: h.largeBodies}
		defer body.endTurn()
		r.Body = body
		reply, err := answer(r)
		r.Body = body.ReadCloser
		if err == nil && operation.Reads() { // the node may have caught up with a revocation meanwhile
			err = h.checkCaller(callerOf(r.Context()))
		}
		if err != nil {
			h.refuse(w, r, err)
			return
		}
		writeJSON(w, http.StatusOK, reply)
	})
}
