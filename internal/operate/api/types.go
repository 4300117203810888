// Package api is the operators' HTTP API as its callers see it: its routes, their JSON types and a client.
package api

import (
	"time"

	"github.com/wick-cluster/wick/internal/media"
)

// Status is the cluster as one node knows it.
type Status struct {
	Node            string `json:"node"`
	Coordinator     string `json:"coordinator"` // empty while there is none
	Epoch           uint64 `json:"epoch"`
	NodesUp         int    `json:"nodes_up"`
	Voteless        int    `json:"voteless,omitempty"` // members that answer, but don't count as up
	Nodes           int    `json:"nodes"`
	Workers         int    `json:"workers"` // that are up, and no members
	Leases          int    `json:"leases"`
	UnderReplicated int    `json:"under_replicated"`
}

// Segment is the ledger's word on one segment. An unsaved one has no other field.
type Segment struct {
	Saved   bool     `json:"saved"`
	SHA256  string   `json:"sha256,omitempty"`
	Size    int      `json:"size,omitempty"`
	Epoch   uint64   `json:"epoch,omitempty"`
	Holders []string `json:"holders,omitempty"`
	// Archived says that the archive has the segment, which may then have no holders.
	Archived bool `json:"archived,omitempty"`
	// Pruned says that the segment is not saved, but can be saved again only with this hash.
	Pruned bool `json:"pruned,omitempty"`
}

// Cluster is the full picture: the status, and every node.
type Cluster struct {
	Node            string `json:"node"`
	Coordinator     string `json:"coordinator"`
	Epoch           uint64 `json:"epoch"`
	NodesUp         int    `json:"nodes_up"`
	Leases          int    `json:"leases"`
	UnderReplicated int    `json:"under_replicated"`
	Workers         int    `json:"workers"`
	Fleet           Fleet  `json:"fleet"`
	Titles          int    `json:"titles"`
	SavedSegments   uint64 `json:"saved_segments"`
	PrewarmPaused   bool   `json:"prewarm_paused"`
	Restoring       bool   `json:"restoring"` // a backup is being merged in, or was cut short
	// Recovered says that the cluster went on after a loss, and AwaitsRestore that it serves no media yet.
	Recovered     bool `json:"recovered,omitempty"`
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// ServesRestored comes with AwaitsRestore while a large restore has opened the titles that have their records.
	ServesRestored bool `json:"serves_restored,omitempty"`
	// AwaitsServe comes with AwaitsRestore once the backup is in, and only the operator's word is missing.
	AwaitsServe *AwaitedServe `json:"awaits_serve,omitempty"`
	AbsentNodes
	// Disputed lists up to 1,000 titles that two ledgers decided differently, in an unknown order. The stricter value
	// acts, and the cluster's own media plays, until an operator decides again.
	Disputed []string `json:"disputed,omitempty"`
	// Doubles lists up to 1,000 titles that play a restricted title's film without its restrictions. It comes with Attention.
	Doubles []Double `json:"doubles,omitempty"`
	// HalfRotated says that a rotation of the secret is under way, or was cut short.
	HalfRotated bool `json:"half_rotated,omitempty"`
	// OutdatedFiles lists the hosts whose cluster file still trusts a secret that has ended. It needs `health`.
	OutdatedFiles []string `json:"outdated_files,omitempty"`
	// FailingWebhooks names those that have an event which could not be delivered yet.
	FailingWebhooks []string `json:"failing_webhooks,omitempty"`
	// RemovalInDoubt lists the members that a lost ledger may have removed. They serve no viewers.
	RemovalInDoubt []string `json:"removal_in_doubt,omitempty"`
	// RemovedWithSecret lists the removed nodes whose cluster file still has the secret.
	RemovedWithSecret []string `json:"removed_with_secret,omitempty"`
	// Blank says that this node's ledger is empty.
	Blank bool `json:"blank,omitempty"`
	// Empty lists the nodes that answer and have no log, and so no vote. It comes with Attention, if there is no coordinator.
	Empty []string `json:"empty,omitempty"`
	// Version is that of the formats that the cluster writes. It rises once every node reads a
	// higher one. NewestVersion is the highest that the answering node reads.
	Version       int `json:"version"`
	NewestVersion int `json:"newest_version"`
	// Warming lists the titles that are pinned at the head of prewarm and not yet whole.
	Warming []string `json:"warming"`
	// Prepared lists the prepared forms that viewers are offered.
	Prepared []PreparedShare `json:"prepared,omitempty"`
	// LostFolders lists the nodes with a folder that is out of reach, and may have copies of deleted titles.
	LostFolders []string `json:"lost_folders,omitempty"`
	// Deleting is set until the last copy and record of every deleted title is gone, but for those.
	Deleting *Deleting `json:"deleting,omitempty"`
	Profile  Profile   `json:"profile"`
	Queued   ByClass   `json:"queued"`
	// Need is the share of the live slots that admitted viewers need.
	Need float64 `json:"claimed"`
	Full bool    `json:"door_closed"` // viewers who would add cold work are refused
	// TooCostly counts those in Ladders whose titles' higher renditions even idle slots could not encode at the pace of play.
	TooCostly int `json:"too_costly,omitempty"`
	// Ladders counts the new viewers of about the last minute by the top of their ladder, such as "480p".
	Ladders  map[string]int `json:"ladders"`
	Nodes    []Node         `json:"nodes"`
	Failures []Failure      `json:"failures"`
	// Broken lists the titles whose sources have failed, and are not proved mended.
	Broken []BrokenTitle `json:"broken,omitempty"`
	// Suspect lists the titles that a machine which made wrong bytes worked on, until they are encoded again.
	Suspect []string `json:"suspect,omitempty"`
	// Unready, History and Apart are the answering node's, as in Process.
	Unready string   `json:"unready,omitempty"`
	History string   `json:"history"`
	Apart   []string `json:"apart,omitempty"`
	// Partial says why the coordinator's part (slots, queues, faults, failures) is missing, if it is.
	Partial string `json:"partial,omitempty"`
	Room    Room   `json:"room"`
	// Backups is absent if none are scheduled.
	Backups *Backups `json:"backups,omitempty"`
	// Settings are those of `wick config`.
	Settings []Setting `json:"settings,omitempty"`
	// Shares is absent while the coordinator runs the only queue.
	Shares []Share `json:"shares,omitempty"`
	// Zones is absent if no host has a zone.
	Zones *Zones `json:"zones,omitempty"`

	// Only /api/v1/cluster?health=1 has these, since it asks every node.
	Setbacks  []Setback `json:"setbacks,omitempty"`
	Unreached []string  `json:"unreached,omitempty"` // nodes that the answering one can't reach
	Attention []string  `json:"attention,omitempty"` // all that is wrong, gravest first
	// ReadLeaseLeft is the seconds for which the node that answers would go on serving without a majority.
	ReadLeaseLeft float64 `json:"read_lease_left"`
}

// BrokenTitle is a revision, and the lasting fault that a node met in its source.
type BrokenTitle struct {
	ID     string `json:"id"`
	Node   string `json:"node"`
	Reason string `json:"reason"`
}

// Room is what the disks can still take.
type Room struct {
	Bytes        uint64 `json:"bytes"`
	Lasts        int64  `json:"lasts,omitempty"`         // seconds, at the viewers' recent pace
	Burst        bool   `json:"burst,omitempty"`         // that pace has lasted for under 15 minutes
	Refusal      string `json:"refusal,omitempty"`       // why no segment can be saved now
	Closed       bool   `json:"closed,omitempty"`        // new viewers of unsaved titles are refused
	Evicted      uint64 `json:"evicted,omitempty"`       // segments that only the archive holds
	Archive      string `json:"archive,omitempty"`       // where the answering node evicts to
	ArchiveFault string `json:"archive_fault,omitempty"` // why some node can't use the archive
}

// Setback counts the viewers' requests of the last minute that were refused, failed or were late, for one cause.
type Setback struct {
	Cause  string   `json:"cause"`
	Count  int      `json:"count"`
	Titles []string `json:"titles,omitempty"` // the first few
}

// Profile is the stand-in encoder's profile.
type Profile struct {
	Burn       float64 `json:"burn"`
	BytesScale float64 `json:"bytes_scale"`

	Prices media.PriceList `json:"prices,omitzero"`
}

// ByClass is a count for each class of work.
type ByClass struct {
	Playback  int `json:"playback"`
	Lookahead int `json:"lookahead"`
	Prewarm   int `json:"prewarm"`
}

// Member says where a node is.
type Member struct {
	ID       string `json:"id,omitempty"`
	Host     string `json:"host"`
	Zone     string `json:"zone,omitempty"`
	URL      string `json:"url"`
	PeerAddr string `json:"peer_addr"`
}

// Node is a member and its state.
type Node struct {
	Member
	// Join tells it from any other machine that has had its id. A founder has none.
	Join string `json:"join,omitempty"`

	Up       bool    `json:"up"`
	Slots    int     `json:"slots"`
	Busy     ByClass `json:"busy"`   // slots in use
	Copies   uint64  `json:"copies"` // saved segments that it holds
	Reads    int     `json:"reads_version"`
	Draining bool    `json:"draining,omitempty"`
	Joining  bool    `json:"joining,omitempty"` // has no vote until it has caught up
	// Voteless says that its log takes no writes. It answers, but is not counted among the nodes that are up.
	Voteless bool `json:"voteless,omitempty"`
	// NoRepair says that its disk takes no copies from a repair or a drain.
	NoRepair bool `json:"no_repair,omitempty"`
	// Unrecorded says that a drain would also move copies of revisions that a recovery lost, which are not counted.
	Unrecorded bool    `json:"unrecorded,omitempty"`
	Leases     int     `json:"leases"`
	Cost       float64 `json:"cost"`                   // time that its encodes take, over their list price
	Fault      string  `json:"fault,omitempty"`        // why it gets no work
	Notice     string  `json:"notice,omitempty"`       // why it lacks an encoder
	DiskTight  bool    `json:"disk_tight,omitempty"`   // too full for prewarm
	Stored     uint64  `json:"stored_bytes,omitempty"` // of its copies, spare ones too
}

// Failure is a segment that could not be made.
type Failure struct {
	Segment string  `json:"segment"`
	Reason  string  `json:"reason"`
	RetryIn float64 `json:"retry_in"` // seconds
}

// RotateRequest asks for a new admin token, or a new signing key.
type RotateRequest struct {
	// Grace is the seconds for which the present one stays good. The default is none for the token, and a day for keys.
	Grace *float64 `json:"grace,omitempty"`
}

// GraceOr gives the grace in seconds.
func (r RotateRequest) GraceOr(usual time.Duration) float64 {
	if r.Grace == nil {
		return usual.Seconds()
	}
	return *r.Grace
}

// Token carries a new token.
type Token struct {
	Token string `json:"token"`
}

// Process describes the node that answers.
type Process struct {
	Node    string    `json:"node"`
	Version string    `json:"version"`
	Started time.Time `json:"started"`
	Ready   bool      `json:"ready"`
	Unready string    `json:"unready,omitempty"` // why it is not ready
	// History changes at a founding and at a recovery that accepts a loss.
	History string `json:"history"`
	// Authority has signed the certificate that it runs with, and AuthorityOnDisk the one that it would restart with.
	Authority       string `json:"authority"`
	AuthorityOnDisk string `json:"authority_on_disk"`
	// Apart lists the nodes that were lately heard to follow another history.
	Apart []string `json:"apart,omitempty"`
}

// Remains is what one node has of the ledger.
type Remains struct {
	Process
	LogIndex      uint64   `json:"log_index"`
	Titles        int      `json:"titles"`
	SavedSegments uint64   `json:"saved_segments"`
	Members       []Member `json:"members"` // the newest list that it has heard of
	// MembersVersion orders the lists of one history. It is zero if the node knows no cluster.
	MembersVersion uint64   `json:"members_version,omitempty"`
	Listed         []Member `json:"listed,omitempty"`  // in its cluster file
	Removed        []string `json:"removed,omitempty"` // as its ledger knows
	Revoked        []string `json:"revoked,omitempty"` // as its ledger or its disk knows
	// Joins names the machine that it means by an id, since a recovery can give an id out again.
	Joins map[string]string `json:"joins,omitempty"`
	// RevokedMachines has the removals of earlier machines too.
	RevokedMachines []Machine `json:"revoked_machines,omitempty"`
	// Its history shares the entries of Parent through Fork.
	Parent string `json:"parent,omitempty"`
	Fork   uint64 `json:"fork,omitempty"`
	// Listening says that the node has just started, and may yet hear of more members.
	Listening bool `json:"listening,omitempty"`
	// Recovering says that it has accepted a loss, and Led that it has a leader.
	Recovering bool `json:"recovering,omitempty"`
	Led        bool `json:"led,omitempty"`
	// DiskStalled says that its disk is known to hang, so that it could not begin a history.
	DiskStalled bool `json:"disk_stalled,omitempty"`
	// DiskFull says that its disk seems to have no room for the ledger, so that it would refuse to begin one.
	DiskFull bool `json:"disk_full,omitempty"`
	// New says that the node shows no trace of any cluster.
	New           bool `json:"new,omitempty"`
	AwaitsRestore bool `json:"awaits_restore,omitempty"`
	// AwaitsServe is as in Cluster.
	AwaitsServe *AwaitedServe `json:"awaits_serve,omitempty"`
}

// MembersRequest gives the members with which a cluster is founded or recovered.
type MembersRequest struct {
	Members []Member `json:"members"`
}

// RestoreResult counts what a backup added.
type RestoreResult struct {
	Titles   int `json:"titles"`
	Segments int `json:"segments"`
	Present  int `json:"present"` // segments that the cluster had, with the same hash
	// Conflicts counts segments that the cluster has saved with another hash, which it keeps.
	Conflicts int `json:"conflicts"`
	// Sealed lists the restored titles whose sources need a password or signature that only another
	// cluster file unseals. Restricted lists the cluster's titles that the backup withdrew, released, deleted or
	// dated. LeftOut lists those of which it has a revision that the cluster has replaced, or given other media.
	// Revoked lists the title tokens that the backup had revoked. Each list ends at 1,000.
	Sealed     []string `json:"sealed,omitempty"`
	Restricted []string `json:"restricted,omitempty"`
	LeftOut    []string `json:"left_out,omitempty"`
	Revoked    []string `json:"revoked,omitempty"`
	// StillDeleted lists the titles that stay deleted, though the backup has a revision that the deletion never saw.
	StillDeleted []string `json:"still_deleted,omitempty"`
	// LostTokens lists the title tokens that only the backup has, and which may have been revoked since.
	LostTokens []string `json:"lost_tokens,omitempty"`
	// Unkeyed lists the restored titles whose content keys this cluster can't read, up to 1,000.
	Unkeyed []string `json:"unkeyed,omitempty"`
	// Disputed lists the titles that the status names as disputed after the restore.
	Disputed []string `json:"disputed,omitempty"`
	// DisputedSettings lists the webhooks, profiles, zones and settings that the cluster and the backup had each changed, in an unknown order.
	DisputedSettings []string `json:"disputed_settings,omitempty"`
	// RemovedNodes lists the members that now leave the cluster, since the backup has removed their ids.
	RemovedNodes []string `json:"removed_nodes,omitempty"`
	// Unsearched says why the archive could not be listed for segments that were evicted after the backup, or why
	// another cluster's objects could not be copied.
	Unsearched string `json:"unsearched,omitempty"`
	// NewToken and NewKeys say that the backup had later rotations.
	NewToken bool `json:"new_token,omitempty"`
	NewKeys  bool `json:"new_keys,omitempty"`
	// Foreign says that the backup is not known to be this cluster's, so it deleted and revoked nothing.
	Foreign  bool `json:"foreign,omitempty"`
	Reopened bool `json:"reopened,omitempty"` // the cluster had waited for it
	// AwaitsServe says that the cluster had waited for it, and now waits for the operator's word.
	AwaitsServe *AwaitedServe `json:"awaits_serve,omitempty"`
	AbsentNodes
}

// ReopenResult is the outcome of a recovery with no backup.
type ReopenResult struct {
	// Unsearched says why the archive could not be listed for evicted segments.
	Unsearched string `json:"unsearched,omitempty"`
}

// Error is the body of every refusal.
type Error struct {
	Status    int    `json:"status"`
	Message   string `json:"error"`
	TokenHint        // comes with a 401
	// Titles comes with a 412, and has the first 10,000 that keep what a later decision gave them.
	Titles []string `json:"titles,omitempty"`
	// Result comes with a 412 if all the rest of an import went in.
	Result *ImportResult `json:"result,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Double is a title that a folder's import made of another title's film.
type Double struct {
	ID string `json:"id"`
	Of string `json:"of"`
}

// PreparedShare estimates what one prepared form does, from a sample of the titles by their popularity.
type PreparedShare struct {
	Form    string  `json:"form"`
	Viewers float64 `json:"viewers"` // the share who are offered it
	Saves   float64 `json:"saves"`   // the share of all video's bits that devices which play it are spared
}
