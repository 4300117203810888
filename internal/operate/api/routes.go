package api

// Each group below is a section of docs/openapi.yaml, and each comment on a route or a type goes into that file.
// After a change, run: go test ./test/docs -run OpenAPI -update

// Titles
var (
	// ListTitles lists titles, most popular first.
	ListTitles = route[None, TitlePage]("listTitles", "GET /titles", Options{Role: RoleTitles, Query: []Parameter{
		{"after", "string", "The previous page's `next`.", nil},
		{"limit", "integer", "From 1 to 50,000. The default is 100.", nil},
		{"state", "string", "List only the titles in this state.", States},
		{"health", "string", "List only the revisions whose segments can't be made, all on one page.", []string{Broken}},
		{"sort", "string", "With `disk`, list the titles that take the most of the disks, on one page. That reads every segment's record.", []string{"popularity", ByDisk}},
		{"usage", "integer", "Add each title's source and `usage`, for which every node is asked.", one},
		stale,
	}})
	// SearchTitles finds the 50 most popular titles whose name or id holds every word.
	SearchTitles = route[None, Found]("searchTitles", "GET /search", Options{Role: RoleTitles, Query: []Parameter{
		{"q", "string", "Up to 400 characters.", nil},
		{"state", "string", "Find only the titles in this state.", States},
		stale,
	}})
	// GetTitle gives a title's source, tracks, revisions, size and health. In the API's paths, a title's id stands
	// for its newest revision, even a staged one, and one such as `film~1` names a revision.
	GetTitle = route[None, Title]("getTitle", "GET /titles/{id}", Options{Role: RoleTitles, Query: []Parameter{
		stale,
		{"down", "string", "Nodes such as `n2,n3`, for `out_of_reach`.", nil},
		{"usage", "integer", "Add `usage`, for which every node is asked.", one},
	}})
	// PutTitle adds or changes a title. It needs `source`, and answers once that has been read, with 201 if the
	// title is new. With `duration` alone, the admin token makes a stand-in.
	PutTitle = route[TitleChange, ChangedTitle]("putTitle", "PUT /titles/{id}", Options{Role: RoleTitles, Decides: true, Statuses: []int{200, 201}})
	// PatchTitle changes a title that exists. During an upgrade it can only take the title down.
	PatchTitle = route[TitleChange, ChangedTitle]("patchTitle", "PATCH /titles/{id}", Options{Role: RoleTitles, Decides: true, WhileUpgrading: true})
	// DeleteTitle deletes a title for good, or one revision that has been replaced. It needs `Wick-Place`.
	DeleteTitle = route[None, IDs]("deleteTitle", "DELETE /titles/{id}", takesTitlesDown)
	// ListJobs lists a title's segments that are queued or being encoded.
	ListJobs = route[None, Jobs]("listJobs", "GET /titles/{id}/jobs", Options{Role: RoleTitles})
	// GetSegment says whether a segment is saved, without starting an encode. The rendition is like `720p`, and the
	// index counts from 0.
	GetSegment = route[None, Segment]("getSegment", "GET /segments/{id}/{rendition}/{index}", Options{Role: RoleTitles})
	// TakePlace gives what the header `Wick-Place` of a read would have.
	TakePlace = route[None, Place]("takePlace", "POST /place", Options{Role: RoleTitles, WhileUpgrading: true})
)

// Many titles at once
var (
	// WithdrawTitles stops titles from playing.
	WithdrawTitles = route[IDs, IDs]("withdrawTitles", "POST /catalog/withdraw", Options{Role: RoleTitles, Decides: true, TakesDown: true, WhileUpgrading: true})
	// ReleaseTitles lets withdrawn titles play again. It needs `Wick-Place`.
	ReleaseTitles = route[IDs, IDs]("releaseTitles", "POST /catalog/release", changesTitles)
	// ProtectTitles serves titles only encrypted. Every other URL of theirs stops working. A key server that fails
	// gives 424, and nothing is changed. To replace a title's keys needs `Wick-Place`.
	ProtectTitles = route[ProtectRequest, Protected]("protectTitles", "POST /catalog/protect", takesTitlesDown)
	// UnprotectTitles serves protected titles in clear again. Their encrypted URLs stop working. It needs `Wick-Place`.
	UnprotectTitles = route[IDs, IDs]("unprotectTitles", "POST /catalog/unprotect", swapsWhatPlays)
	// PromoteTitles gives new viewers the staged revisions of up to 500 titles, and deletes those that
	// were staged before. It needs `Wick-Place`.
	PromoteTitles = route[IDs, IDs]("promoteTitles", "POST /catalog/promote", swapsWhatPlays)
	// DiscardStaged deletes the staged revisions of up to 500 titles. It needs `Wick-Place`.
	DiscardStaged = route[IDs, IDs]("discardStaged", "POST /catalog/discard", takesTitlesDown)
	// DeleteTitles deletes titles, or revisions that have been replaced, for good. It needs `Wick-Place`.
	// Every id is checked first, and a failure leaves all of them deleted or none.
	DeleteTitles = route[IDs, IDs]("deleteTitles", "POST /catalog/delete", takesTitlesDown)
	// GetDeletions says what is left of deleted titles. The last copy and record are gone when `revisions` is 0.
	// That leaves out any `lost_folders`, which no wait would clear.
	GetDeletions = route[None, Deleting]("getDeletions", "GET /catalog/deletions", Options{Role: RoleTitles, Query: []Parameter{
		{"title", "string", "A title whose `lost_revisions_at` to look for.", nil},
	}})
	// PruneTitles drops the copies of up to 2,000 titles, in all their revisions, and keeps their hashes. It answers
	// after some seconds, and says how far it has come. With `idle`, a member that does not answer gives 409.
	PruneTitles = route[PruneRequest, Pruned]("pruneTitles", "POST /catalog/prune", Options{})
	// WarmTitles pins up to 10,000 titles at the head of prewarm, in this order.
	WarmTitles = route[IDs, IDs]("warmTitles", "POST /warm", changesTitles)
	// PrepareTitles does the same for the ladders that the titles' profiles prepare.
	PrepareTitles = route[IDs, IDs]("prepareTitles", "POST /warm/prepared", changesTitles)
	// UnpinTitles takes titles off the head of prewarm.
	UnpinTitles = route[IDs, IDs]("unpinTitles", "POST /warm/cancel", changesTitles)
)

// Tracks and ladders
var (
	// AddTrack adds subtitles or audio from a file, as a new revision that keeps the other tracks. It answers once the file
	// has been read. Adding the same file again only sets its labels and its place. A file that can't be read just now gets 424.
	AddTrack = route[NewTrack, TrackResult]("addTrack", "POST /titles/{id}/tracks", changesTitles)
	// SetTrack changes a track's labels, as a new revision. The track is a rendition such as `audio2`, or a
	// language that only one track has.
	SetTrack = route[TrackLabels, TrackResult]("setTrack", "PATCH /titles/{id}/tracks/{track}", changesTitles)
	// RemoveTrack takes a track out of a title, as a new revision. It needs `Wick-Place`. The track's bytes go
	// with the last revision that lists it.
	RemoveTrack = route[None, TrackResult]("removeTrack", "DELETE /titles/{id}/tracks/{track}", swapsWhatPlays)
	// ListProfiles lists the named ladders.
	ListProfiles = route[None, Profiles]("listProfiles", "GET /profiles", Options{Role: RoleTitles})
	// SetProfile defines a ladder. It changes no title until that is imported again.
	SetProfile = route[ProfileDefinition, NamedProfile]("setProfile", "PUT /profiles/{name}", Options{Decides: true})
	// DeleteProfile forgets a ladder. Its titles keep their tracks.
	DeleteProfile = route[None, None]("deleteProfile", "DELETE /profiles/{name}", Options{Decides: true})
)

// Imports
var (
	// ImportCatalog imports a catalogue, and waits for it. With `Accept: application/x-ndjson`, the answer is
	// lines of progress, and then a line with `result` or `failure`.
	ImportCatalog = route[CSV, ImportResult]("importCatalog", "POST /catalog", Options{Role: RoleTitles, Decides: true, Query: importQuery})
	// StartImport imports a catalogue in the background. Whatever is decided about a title after this request
	// stands. The import fails if its token is revoked meanwhile.
	StartImport = route[CSV, Import]("startImport", "POST /imports", Options{Role: RoleTitles, Decides: true, Query: importQuery, Statuses: []int{202}})
	// ListImports lists the imports that any node is running.
	ListImports = route[None, Imports]("listImports", "GET /imports", Options{})
	// GetImport follows an import through any node. After a 404, its node has restarted: start it again, and other nodes
	// keep what they have read. A node forgets an import that has ended only once later ones, and the titles that their
	// results list, number 1,000,000.
	GetImport = route[None, Import]("getImport", "GET /imports/{id}", Options{Role: RoleTitles})
	// CancelImport stops an import. The titles that have gone in stay. The state is still `running` if the import is
	// committing some, and it ends after that.
	CancelImport = route[None, Import]("cancelImport", "DELETE /imports/{id}", Options{Role: RoleTitles})
	// GetImportTitles says how far an import has come with each row that has a source.
	GetImportTitles = route[None, ImportTitles]("getImportTitles", "GET /imports/{id}/titles", Options{Role: RoleTitles, Query: []Parameter{
		{"offset", "integer", "How many to skip.", nil},
		{"limit", "integer", "From 1 to 10,000. The default is 1,000.", nil},
	}})
)

// Signed URLs
var (
	// SignTitle gives the signed path of a title.
	SignTitle = route[SignRequest, Signed]("signTitle", "POST /sign", Options{Role: RoleSign, WhileUpgrading: true})
	// SignForThisNode gives a path that works for 15 minutes, on this node alone. It needs no majority.
	SignForThisNode = route[None, Signed]("signForThisNode", "GET /titles/{id}/preview", Options{})
	// RevokeSubjects ends the URLs that were signed for up to 1,000 accounts so far. Later ones work.
	RevokeSubjects = route[Subjects, RevokedSubjects]("revokeSubjects", "POST /subjects/revoke", Options{Role: RoleSign, Decides: true, TakesDown: true, WhileUpgrading: true})
	// ListKeys lists the signing keys.
	ListKeys = route[None, Keys]("listKeys", "GET /keys", Options{Query: []Parameter{{"secrets", "integer", "Give their secrets too.", one}}})
	// RotateKeys brings in a new signing key. It needs `Wick-Place`.
	RotateKeys = route[RotateRequest, Keys]("rotateKeys", "POST /keys/rotate", revokes)
)

// Webhooks
var (
	// ListWebhooks lists the webhooks, and says why any fails.
	ListWebhooks = route[None, Webhooks]("listWebhooks", "GET /webhooks", Options{})
	// AddWebhook has a URL told of changes to titles. Only this answer has the secret that signs its events.
	AddWebhook = route[WebhookRequest, Webhook]("addWebhook", "POST /webhooks/{name}", Options{Decides: true})
	// RemoveWebhook ends a webhook, and its undelivered events.
	RemoveWebhook = route[None, None]("removeWebhook", "DELETE /webhooks/{name}", Options{Decides: true})
)

// Tokens and the secret
var (
	// ListTokens lists every token but the admin's.
	ListTokens = route[None, NamedTokens]("listTokens", "GET /tokens", Options{})
	// CreateToken makes a token that has one role. It needs `Wick-Place`.
	CreateToken = route[None, Token]("createToken", "POST /tokens/{name}", Options{Decides: true, Query: []Parameter{
		{"role", "string", "The default is `titles`.", []string{string(RoleTitles), string(RoleSign), string(RoleWorker), string(RoleEdge)}},
	}})
	// RevokeToken ends a named token and the URLs that it has signed, and lists the other tokens.
	RevokeToken = route[None, NamedTokens]("revokeToken", "DELETE /tokens/{name}", Options{Decides: true, TakesDown: true, WhileUpgrading: true, Query: []Parameter{
		{"grace", "integer", "Seconds for which its URLs still play. The token itself ends at once.", nil},
	}})
	// RotateToken gives a new admin token.
	RotateToken = route[RotateRequest, Token]("rotateToken", "POST /token/rotate", revokes)
	// BeginRotation stores what nodes on new cluster files can't derive. It is the first step of
	// `wick secret rotate`, and needs the operator's cluster file too.
	BeginRotation = route[AuthorityRequest, None]("beginRotation", "POST /authorities", Options{Decides: true, TakesDown: true})
	// FinishRotation ends all other authorities, and rotates the admin token and the signing keys. It is
	// `wick secret rotate --finish`, and needs the operator's cluster file too.
	FinishRotation = route[AuthorityRequest, RotationResult]("finishRotation", "PUT /authorities", Options{Decides: true, TakesDown: true})
)

// Monitoring
var (
	// GetStatus gives the coordinator, its epoch and a few counts. It needs no majority while the node's read lease lasts.
	GetStatus = route[None, Status]("getStatus", "GET /status", Options{Role: RoleTitles})
	// GetCluster gives what `wick status` shows.
	GetCluster = route[None, Cluster]("getCluster", "GET /cluster", Options{Query: []Parameter{
		{"health", "integer", "Ask every node, for `setbacks`, `unreached` and `attention`.", one},
	}})
	// GetNode describes the node that answers.
	GetNode = route[None, Process]("getNode", "GET /node", Options{})
	// ListWorkers lists the workers that are up.
	ListWorkers = route[None, Workers]("listWorkers", "GET /workers", Options{})
	// GetStarts gives the start times of the last five minutes.
	GetStarts = route[None, Starts]("getStarts", "GET /starts", Options{})
	// GetTraffic gives the viewers, the bytes sent and the bytes read from sources, now and by the hour.
	GetTraffic = route[None, Traffic]("getTraffic", "GET /traffic", Options{Query: []Parameter{
		{"hours", "integer", "From 1 to 1,488. The default is 24.", nil},
	}})
	// GetStory gathers one viewer's requests from all nodes, and says why it waited.
	GetStory = route[None, Story]("getStory", "GET /story", Options{Query: []Parameter{
		{"viewer", "string", "Its ticket, a URL with that, the id in that, its subject, its CMCD session id, or its IP address.", nil},
	}})
	// ListTroubledViewers lists the last 100 viewers who were late, stalled or refused.
	ListTroubledViewers = route[None, TroubledViewers]("listTroubledViewers", "GET /troubled-viewers", Options{})
)

// Nodes
var (
	// AddNode adds a member. Leave its id out, since the cluster gives that.
	AddNode = route[Member, Member]("addNode", "POST /nodes", Options{Decides: true})
	// RemoveNode removes a member that has been drained.
	RemoveNode = route[None, None]("removeNode", "DELETE /nodes/{id}", Options{Decides: true, WhileUpgrading: true, Query: []Parameter{
		{"force", "integer", "Remove a node that is down, whatever it holds.", one},
	}})
	// SetZones puts hosts in zones. Repair then moves the copies that share one.
	SetZones = route[ZonesRequest, None]("setZones", "PATCH /zones", Options{Decides: true})
	// DrainNode begins to move a node's copies to others.
	DrainNode = route[None, None]("drainNode", "PUT /nodes/{id}/drain", Options{Decides: true, WhileUpgrading: true})
	// UndrainNode puts a node back in service.
	UndrainNode = route[None, None]("undrainNode", "DELETE /nodes/{id}/drain", Options{Decides: true, WhileUpgrading: true})
	// ForgetLostFolders takes the operator's word that a node's lost folders are gone for good.
	ForgetLostFolders = route[None, None]("forgetLostFolders", "DELETE /nodes/{id}/lost-folders", Options{WhileUpgrading: true})
	// RestartNode restarts the node that answers, and describes the process that ends. It gives 409 if the others
	// could not commit without it, and 503 if there is no coordinator.
	RestartNode = route[None, Process]("restartNode", "POST /node/restart", Options{WhileUpgrading: true})
	// PausePrewarm stops background prewarm.
	PausePrewarm = route[None, None]("pausePrewarm", "POST /prewarm/pause", Options{Decides: true})
	// ResumePrewarm resumes background prewarm.
	ResumePrewarm = route[None, None]("resumePrewarm", "POST /prewarm/resume", Options{Decides: true})
	// GetReadLease gives the length of the read lease.
	GetReadLease = route[None, ReadLease]("getReadLease", "GET /read-lease", Options{})
	// SetReadLease sets the length of the read lease. It answers once no node holds a longer one.
	SetReadLease = route[ReadLease, ReadLease]("setReadLease", "PUT /read-lease", Options{Decides: true})
)

// Settings
var (
	// ListSettings gives what `wick config` shows.
	ListSettings = route[None, Settings]("listSettings", "GET /config", Options{})
	// SetSetting gives a setting a value for the whole cluster, and lists them all. It needs `Wick-Place`, unless the
	// value only takes access away.
	SetSetting = route[SettingRequest, Settings]("setSetting", "PUT /config/{name}", Options{Decides: true, TakesDown: true})
	// UnsetSetting has the nodes go by their flags again. It needs `Wick-Place`.
	UnsetSetting = route[None, Settings]("unsetSetting", "DELETE /config/{name}", Options{Decides: true, TakesDown: true})
)

// Backups and recovery
var (
	// GetBackup gives a backup of the ledger.
	GetBackup = route[None, Backup]("getBackup", "GET /ledger", Options{})
	// RestoreBackup merges a backup into the ledger. Only the operator's cluster file opens one.
	RestoreBackup = route[Backup, RestoreResult]("restoreBackup", "POST /ledger", Options{})
	// GetRemains says what the node has of the ledger.
	GetRemains = route[None, Remains]("getRemains", "GET /recovery", Options{ByClusterFile: true})
	// FoundCluster has a new node begin a cluster.
	FoundCluster = route[MembersRequest, None]("foundCluster", "POST /recovery/found", Options{ByClusterFile: true, WhileUpgrading: true})
	// AcceptLoss has the node recover the cluster without a majority of folders.
	AcceptLoss = route[MembersRequest, None]("acceptLoss", "POST /recovery", Options{ByClusterFile: true, WhileUpgrading: true, Query: []Parameter{
		{"others", "integer", "Nodes that are not among the members may still be running.", one},
	}})
	// RevokeOthers ends the certificate of every id up to the given one, unless it is a member's.
	RevokeOthers = route[OthersRequest, None]("revokeOthers", "POST /recovery/revoke", Options{ByClusterFile: true, WhileUpgrading: true})
	// Reopen has a recovered cluster serve media without a backup. It lists the archive and outwaits given-up nodes, however long that takes.
	Reopen = route[None, ReopenResult]("reopen", "POST /recovery/reopen", Options{ByClusterFile: true})
	// ServeAgain has a recovered cluster serve media, once the takedowns since its backup have been repeated.
	ServeAgain = route[None, None]("serveAgain", "POST /recovery/serve", Options{ByClusterFile: true})
	// AccountForNodes tells a recovered cluster of the nodes that may have taken no part, and of what became of them.
	AccountForNodes = route[AbsentNodesRequest, AbsentNodes]("accountForNodes", "POST /recovery/absent", Options{ByClusterFile: true, WhileUpgrading: true})
)

var (
	changesTitles   = Options{Role: RoleTitles, Decides: true}
	takesTitlesDown = Options{Role: RoleTitles, Decides: true, TakesDown: true}
	swapsWhatPlays  = Options{Role: RoleTitles, Decides: true, TakesDown: true, PutsOnAir: true}
	revokes         = Options{Decides: true, TakesDown: true, WhileUpgrading: true} // a revocation can't wait

	one   = []string{"1"}
	stale = Parameter{"stale", "integer", "Answer from this node's ledger as it is, with no need of a majority while its read lease lasts.", one}

	importQuery = []Parameter{
		{"base", "string", "The folder in which relative sources lie.", nil},
		{"prefix", "string", "An s3 URL whose videos are imported in place of a body.", nil},
		{"profile", "string", "In place of a body, the titles that have an earlier definition of this profile. Each gets the present one.", nil},
		{"ignore_column", "array", "A column that wick does not read, as NAME, or as NAME=VALUE to make rows with another value bad. Any other filled one refuses the catalogue.", nil},
		{"confirm", "string", "The code of an earlier refusal. It says that none of the new files which that named is a restricted film.", nil},
		{"replace", "boolean", "Other media under a known id becomes a new revision.", nil},
		{"take", "array", "The code of a new track that goes in. CODE=audio2 gives it the labels of that track.", nil},
		{"leave", "array", "The code of a new track that stays out, as if it had been removed.", nil},
		{"undelete", "boolean", "Deleted ids come back as new revisions.", nil},
		{"skip_bad", "boolean", "Import the good rows and list the rest.", nil},
		{"reencode", "boolean", "With `replace`, the same media becomes a new revision too.", nil},
		{"dry_run", "boolean", "Say what would change, and change nothing.", nil},
		{"stage", "boolean", "Like `replace`, but viewers get no new revision until it is promoted.", nil},
		{"defaults", "boolean", "Import as `wick up --catalog` does. Known titles keep their names, popularity and dates, and get only a date that they never had.", nil},
	}
)
