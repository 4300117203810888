package backup

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// So many records go in one log entry: few enough not to delay a viewer's record.
const batch = 2000

// Cluster is what a backup is merged into.
type Cluster struct {
	Ledger *ledger.Ledger // which must be current
	Origin ledger.Origin
	Key    Key
	// Commit returns once Ledger shows the change.
	Commit func(ledger.Command) (*ledger.Result, error)
}

// Restore is one backup on its way into a cluster. Its titles and credentials are merged first, as one
// change. Its records follow in batches: they only ever add, so any part of them is safe.
type Restore struct {
	// Source has the titles and credentials.
	Source merge.Source
	// Trusted says that the backup is this cluster's. While a recovery waits for its backup, that holds also for
	// one that names no cluster, or is from before the cluster file was replaced: its revocations then count.
	Trusted bool
	// Unstamped says that the backup is from before release 0.4, and has decisions that the ledger may lack.
	Unstamped bool
	// Made is when the backup was, or zero if it does not say.
	Made time.Time
	// Result grows with each step.
	Result api.RestoreResult

	into   Cluster
	backup *Backup
	// sawLostTitle says that the archive has a track which the ledger still lacks.
	sawLostTitle bool
	// searchBefore is the setting that lookBeforeSaves has replaced, if it has.
	searchBefore *ledger.Setting
}

// ErrNotAwaited keeps another cluster's backup from opening what only this one's has taken down.
var ErrNotAwaited = errors.New(`the cluster waits for its own backup, and this is another cluster's: restore its own first, or run "wick recover --no-backup"`)

// Into prepares a restore, and changes nothing.
func (b *Backup) Into(c Cluster) (*Restore, error) {
	if err := b.PartFrom(c.Ledger); err != nil {
		return nil, err
	}
	origin, named, originErr := b.Origin()
	related, relatedErr := c.Ledger.SharesLogWith(b.Ledger)
	stamped, stampedErr := b.HasTerms()
	applied, err := c.Ledger.HasApplied(b.Ledger)
	if err := errors.Join(originErr, relatedErr, stampedErr, err); err != nil {
		return nil, err
	}
	own := origin.Cluster == c.Origin.Cluster
	if !named {
		own = related
	}
	recovering := c.Ledger.AwaitsRestore(c.Origin.History)
	r := &Restore{into: c, backup: b, Trusted: own, Unstamped: !stamped && !applied}
	if origin.Made != 0 {
		r.Made = time.Unix(origin.Made, 0).UTC()
	}
	if recovering && !own {
		if named && !related {
			return nil, ErrNotAwaited
		}
		r.Trusted = true
	}
	r.Source, err = b.source(c.Key, applied, &r.Result.Sealed)
	if err != nil {
		return nil, err
	}
	c.Key.openSettings(r.Source.Credentials)
	r.Source.Foreign, r.Source.Awaited = !own, recovering
	if named && !r.Trusted {
		// It may have begun as a copy of this cluster, by a restore or from its folders. Without the links of its
		// merges, and those into this log, none of its decisions passes for later than ours.
		r.Source.Stranger = true
		r.Source.Trail = slices.DeleteFunc(r.Source.Trail, func(link merge.Link) bool {
			shared, err := c.Ledger.Reached(link.After)
			return link.From.Index != 0 || shared != 0 || err != nil
		})
	}
	trusted := related || recovering
	r.Source.Unstamped, r.Source.Vouched = !stamped, !stamped && trusted
	if !own { // its nodes' ids may be those of other machines here, and its authority is not trusted anyway
		maps.DeleteFunc(r.Source.Credentials, func(name string, _ merge.Value[merge.Secret]) bool {
			_, ofID := ledger.RevokedID(name)
			_, ofMachine := ledger.RevokedMachine(name)
			return ofID || ofMachine
		})
	}
	if !r.Trusted {
		r.Source.Credentials, r.Result.Foreign = nil, true
	}
	return r, nil
}

// IsLastRecord reports whether the ledger has yet to come as far as the backup, by its own log or through a disk.
// Nothing has then survived that could know of a later takedown.
func (r *Restore) IsLastRecord() bool {
	decidesNothing := slices.Contains(r.Source.Heads, merge.Stamp{})
	return r.Unstamped || decidesNothing || !r.into.Ledger.Follows(r.Source.Heads...)
}

// source reads the backup as a merge takes it. If the ledger has applied all of its decisions, it gives only the media.
func (b *Backup) source(key Key, applied bool, sealed *[]string) (source merge.Source, err error) {
	view, err := b.View()
	if err != nil {
		return source, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	if !applied {
		source.Trail, source.Heads = view.Trail, []merge.Stamp{view.Head}
		source.Credentials, err = view.Credentials()
		if err != nil {
			return source, err
		}
		b.addOldRemovals(source.Credentials, view.Head)
	}
	source.Walk = func(yield func(merge.Title, error) bool) {
		err := b.eachTitle(func(title merge.Title) (more bool, err error) {
			if applied {
				title = undecided(title)
			}
			whole, err := b.unseal(key, &title)
			if !whole {
				note(sealed, title.ID)
			}
			return err == nil && yield(title, nil), err
		})
		if err != nil {
			yield(merge.Title{}, err)
		}
	}
	return source, err
}

// addOldRemovals revokes the nodes that the backup only marks as removed, as ledgers did up to version 5.
// A node that is still being drained had not left yet.
func (b *Backup) addOldRemovals(credentials merge.Credentials, at merge.Stamp) {
	for _, mark := range b.Settings(ledger.RemovedPrefix) {
		id, err := member.ParseID(strings.TrimPrefix(mark.Name, ledger.RemovedPrefix))
		_, draining := b.Setting(ledger.DrainPrefix + id.String())
		revocation := ledger.Revoke(id)
		if err == nil && !draining && credentials[revocation.Name] == nil {
			credentials[revocation.Name] = merge.Decided(at, merge.Secret(revocation.Value))
		}
	}
}

// ReusedIDs lists the members that the backup would take out, though it has removed other machines under their ids.
// A ledger that went back to snapshots gives ids out again, and only addresses tell two machines apart that have no names.
func (r *Restore) ReusedIDs(members []member.Member) (ids []string) {
	for _, m := range members {
		addresses, _ := r.backup.Setting(ledger.RemovedPrefix + m.ID.String())
		peerAddr, _, known := strings.Cut(string(addresses), " ")
		hasName := r.into.Ledger.Machine(m.ID).Join != "" || r.backup.Machine(m.ID).Join != ""
		if known && !hasName && peerAddr != m.PeerAddr && r.Source.Credentials[ledger.Revoke(m.ID).Name] != nil {
			ids = append(ids, m.ID.String())
		}
	}
	return ids
}

// undecided keeps only a title's revisions, which then give way to the ledger's in everything. It keeps what
// says how to take them too: which never aired, and which tombstones they have outlived.
func undecided(title merge.Title) merge.Title {
	for i, revision := range title.Revisions {
		title.Revisions[i].Plan = merge.Decided(merge.Stamp{}, revision.Plan[0].Value)
	}
	outlived := slices.DeleteFunc(title.Tombstones, func(stone merge.Tombstone) bool {
		_, living := title.Living(stone.Content)
		return !living
	})
	return merge.Title{ID: title.ID, Revisions: title.Revisions, Unaired: title.Unaired, Tombstones: outlived}
}

func (b *Backup) eachTitle(visit func(merge.Title) (more bool, err error)) (err error) {
	view, err := b.View()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	for id, err := range view.IDs() {
		if err != nil {
			return err
		}
		title, err := view.Title(id)
		if err != nil {
			return err
		}
		if more, err := visit(title); !more {
			return err
		}
	}
	return nil
}

// Records adds the records that the ledger lacks, once the titles are in. It is safe to repeat.
func (r *Restore) Records() error {
	if err := r.prepareForRecords(); err != nil {
		return err
	}
	return r.adopt(func(visit func(ledger.Adoption) bool) error {
		return r.eachRecord(func(a ledger.Adoption) bool { return r.needsCopy(a.Record) || visit(a) })
	})
}

func (r *Restore) prepareForRecords() error {
	if err := r.addSettings(); err != nil {
		return err
	}
	return errors.Join(r.borrow(r.backup.Archives()...), r.addFolders())
}

func (r *Restore) eachRecord(visit func(ledger.Adoption) bool) error {
	return r.eachOwnRecord(r.backup.eachHash, visit)
}

// eachOwnRecord visits some of the backup's records, but for those of other media than the ledger has under their name.
func (r *Restore) eachOwnRecord(scan func(func(media.Key, ledger.Record) bool) error, visit func(ledger.Adoption) bool) (err error) {
	var name media.TitleID
	var clashes bool
	scanErr := scan(func(key media.Key, record ledger.Record) bool {
		if key.Title != name {
			name = key.Title
			clashes, err = r.clashes(name)
		}
		if err != nil {
			return false
		}
		return clashes || visit(ledger.Adoption{Key: key, Record: record})
	})
	return errors.Join(err, scanErr)
}

// clashes reports whether the ledger has other media under the name of some of the backup's tracks. Only
// those from release 0.4 or older can, since their name is their revision's id.
func (r *Restore) clashes(name media.TitleID) (bool, error) {
	if name.Hashed() {
		return false, nil
	}
	kept, _, keptErr := r.backup.Title(name)
	own, _, err := r.into.Ledger.Title(name)
	return kept != nil && own != nil && kept.Content() != own.Content(), errors.Join(keptErr, err)
}

// addSettings adds what belongs with the backup's titles and records, whosever it is: the profiles that this cluster
// never had, and the list of tracks that may have wrong bytes.
func (r *Restore) addSettings() (err error) {
	var cmd ledger.Command
	for _, setting := range r.backup.SettingsUnder(ledger.ProfilePrefix, ledger.SuspectPrefix) {
		decided, err := r.into.Ledger.Switched(setting.Name)
		if err != nil {
			return err
		}
		if _, defined := r.into.Ledger.Setting(setting.Name); !defined && decided == 0 {
			cmd.Settings = append(cmd.Settings, setting)
		}
	}
	if len(cmd.Settings) > 0 {
		_, err = r.into.Commit(cmd)
	}
	return err
}

// borrow lists folders of the archive, in which the backup's evicted segments lie.
func (r *Restore) borrow(folders ...ledger.Archive) (err error) {
	var cmd ledger.Command
	for _, a := range folders {
		setting := ledger.Archive{Folder: a.Folder, Cleared: ledger.Borrowed}.Setting()
		if _, listed := r.into.Ledger.Setting(setting.Name); !listed {
			cmd.Settings = append(cmd.Settings, setting)
		}
	}
	if len(cmd.Settings) > 0 {
		_, err = r.into.Commit(cmd)
	}
	return err
}

// adopt commits the records that a walk visits.
func (r *Restore) adopt(walk func(visit func(ledger.Adoption) bool) error) (err error) {
	batches := adopter{Restore: r}
	scanErr := walk(func(a ledger.Adoption) bool {
		err = batches.add(a)
		return err == nil
	})
	if err == nil { // what a failed walk has visited is good too
		err = batches.flush()
	}
	return errors.Join(err, scanErr)
}

// adopter commits records in batches, and counts them.
type adopter struct {
	*Restore
	pending []ledger.Adoption
}

func (a *adopter) add(record ledger.Adoption) error {
	// The holders of a pruned segment have dropped their copies, and repair would encode them all again. A node that
	// does have one records it by itself.
	if _, isPruned, err := a.into.Ledger.Pruned(record.Key); err != nil {
		return err
	} else if isPruned {
		record.Record.Holders, record.Record.Facts.Pruned = nil, !record.Record.Facts.Archived
	}
	a.pending = append(a.pending, record)
	if len(a.pending) < batch {
		return nil
	}
	return a.flush()
}

func (a *adopter) flush() error {
	if len(a.pending) == 0 {
		return nil
	}
	result, err := a.into.Commit(ledger.Command{Adopt: a.pending})
	if err != nil {
		return err
	}
	for _, verdict := range result.Adopted {
		switch verdict {
		case ledger.Accepted:
			a.Result.Segments++
		case ledger.Duplicate:
			a.Result.Present++
		case ledger.Unknown: // its title is deleted
		default:
			a.Result.Conflicts++
		}
	}
	a.pending = nil
	return nil
}
