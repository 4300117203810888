package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// A merge adds what the cluster lacks, and takes the later decision about all else. Only a backup
// that is shown to be the cluster's own deletes anything.

const (
	// So many records, or titles, go in one log entry: few enough not to delay a viewer's record.
	batch, titleBatch = 2000, 500
	maxListed         = 1000
)

// Cluster is what a backup is merged into.
type Cluster struct {
	Ledger *ledger.Ledger // which must be current
	Origin ledger.Origin
	Key    Key
	// Commit returns once Ledger shows the change.
	Commit func(ledger.Command) (*ledger.Result, error)
}

// Merge is one backup on its way into a cluster.
type Merge struct {
	ledger.Kinship
	// Own says that the backup is this cluster's. While a recovery waits for its backup, Trusted holds also
	// for one that names no cluster, or is from before the cluster file was replaced: its revocations then count.
	Own, Trusted bool

	order     order
	extension extension
	into      Cluster
	live      *ledger.Ledger
	backup    *Backup
	clashes   []*media.Title // the cluster's, under ids that have other media in the backup
	total     api.RestoreResult
}

// ErrNotAwaited keeps another cluster's backup from opening what only this one's has taken down.
var ErrNotAwaited = errors.New(`the cluster waits for its own backup, and this is another cluster's: restore its own first, or run "wick recover --no-backup"`)

// ClashError means that another cluster's backup has other media under one of this one's ids.
type ClashError struct{ Title media.TitleID }

func (e *ClashError) Error() string {
	return fmt.Sprintf("title %s has other media in the backup than in the cluster, and the backup is not known to be this cluster's, so nothing was restored: restore it before any import", e.Title)
}

// Into prepares a merge, and changes nothing.
func (b *Backup) Into(c Cluster) (*Merge, error) {
	origin, named, originErr := b.Origin()
	kinship, err := c.Ledger.KinshipWith(b.Ledger)
	if err := errors.Join(originErr, err); err != nil {
		return nil, err
	}
	draft := c.Ledger.AwaitsRestore(c.Origin.History)
	m := &Merge{Kinship: kinship, Own: origin.Cluster == c.Origin.Cluster || !named && kinship.Related, into: c, live: c.Ledger, backup: b}
	if m.Trusted = m.Own || draft && (!named || kinship.Related); !m.Trusted {
		if m.Kinship = (ledger.Kinship{}); draft {
			return nil, ErrNotAwaited
		}
	}
	m.order = order{m.Kinship, draft}
	err = b.each(func(title *media.Title) error {
		live, present, err := m.live.Title(title.ID)
		if present && live.Plan.Difference(&title.Plan) != "" {
			if m.clashes = append(m.clashes, live); !m.Own {
				return &ClashError{title.ID}
			}
		}
		return err
	})
	if err == nil && !m.Trusted {
		err = b.eachSaved(m.checkReplacement)
	}
	return m, err
}

// checkReplacement lets another cluster's backup replace a title's media only if it has that media as an earlier revision.
func (m *Merge) checkReplacement(s *saved) error {
	current, listed, err := m.live.Current(s.last().ID)
	if listed && current.ID.Revision() < s.last().ID.Revision() &&
		!slices.ContainsFunc(s.revisions, func(t *media.Title) bool { return t.Plan.Difference(&current.Plan) == "" }) {
		return &ClashError{current.ID.Base()}
	}
	return err
}

// Run is safe to repeat.
func (m *Merge) Run() (api.RestoreResult, error) {
	for _, step := range []func() error{m.spent, m.titles, m.deletions, m.awaited, m.renumber, m.archives, m.records} {
		if err := step(); err != nil {
			return m.total, err
		}
	}
	slices.Sort(m.total.Restricted)
	return m.total, nil
}

func note(list *[]string, ids ...media.TitleID) {
	for _, id := range ids {
		if name := string(id.Base()); len(*list) < maxListed && !slices.Contains(*list, name) {
			*list = append(*list, name)
		}
	}
}

// commitAll commits a list, in as many commands as it takes.
func commitAll[T any](m *Merge, list []T, command func(some []T) ledger.Command) error {
	for some := range slices.Chunk(list, batch) {
		if _, err := m.into.Commit(command(some)); err != nil {
			return err
		}
	}
	return nil
}

// deletions passes on the backup's marks, once the revisions that follow theirs are in.
func (m *Merge) deletions() error {
	if m.Seen {
		return nil
	}
	sure, doubted, err := m.marks()
	if err != nil {
		return err
	}
	deletions, sureErr := m.live.LackedDeletions(sure)
	withdrawals, harmless, err := m.doubtedDeletions(doubted)
	if err := errors.Join(sureErr, err); err != nil {
		return err
	}
	deletions = append(deletions, harmless...)
	for _, e := range withdrawals {
		note(&m.total.Restricted, e.ID)
	}
	for _, d := range deletions {
		if d.Whole || d.Alone {
			note(&m.total.Restricted, d.ID)
		}
	}
	if err := commitAll(m, withdrawals, func(some []ledger.Edit) ledger.Command { return ledger.Command{Edits: some} }); err != nil {
		return err
	}
	return commitAll(m, deletions, func(some []ledger.Deletion) ledger.Command { return ledger.Command{Delete: some} })
}

// marks doubts those of another cluster, and those whose id may have been given to other media after
// every ledger and disk was lost.
func (m *Merge) marks() (sure, doubted []media.TitleID, err error) {
	ids, err := m.backup.AllDeleted()
	if err != nil || !m.Own {
		return nil, ids, err
	}
	for _, id := range ids {
		if reused, err := m.reused(id); err != nil {
			return nil, nil, err
		} else if reused {
			doubted = append(doubted, id)
		} else {
			sure = append(sure, id)
		}
	}
	return sure, doubted, nil
}

// reused judges the revision that a mark would take away: its own, or the current one if it is a later one's.
func (m *Merge) reused(id media.TitleID) (bool, error) {
	current, listed, err := m.live.Current(id)
	if err != nil {
		return false, err
	} else if listed && current.ID.Revision() < id.Revision() {
		id = current.ID
	}
	own, present, ownErr := m.live.Title(id)
	frames, err := m.backup.DeletedFrames(id)
	if err := errors.Join(ownErr, err); err != nil || !present {
		return false, err
	} else if frames != 0 {
		return frames != own.Plan.Frames, nil
	}
	return !m.Related && !m.order.draft && !own.Replaced, nil
}

// doubtedDeletions spares the titles that only the nodes' disks know, whose copies a mark would erase.
func (m *Merge) doubtedDeletions(ids []media.TitleID) (withdrawals []ledger.Edit, harmless []ledger.Deletion, err error) {
	withdrawals, marks, err := m.live.DoubtedDeletions(ids)
	for _, mark := range marks {
		standing, err := m.live.Standing(mark.ID)
		if err != nil {
			return nil, nil, err
		} else if !standing.Outlived() {
			harmless = append(harmless, mark)
		}
	}
	return withdrawals, harmless, err
}

func (m *Merge) spent() error {
	spent, err := m.backup.AllSpent()
	if err == nil {
		spent, err = m.live.LackedSpent(spent)
	}
	return cmp.Or(err, commitAll(m, spent, func(some []ledger.Spent) ledger.Command { return ledger.Command{Spent: some} }))
}

// renumber deletes the revisions whose ids have had two contents, so that their URLs give neither.
// A title whose current media was under such an id goes on with it under a new one.
func (m *Merge) renumber() error {
	for some := range slices.Chunk(m.clashes, titleBatch) {
		var cmd ledger.Command
		for _, title := range some {
			standing, err := m.live.Standing(title.ID)
			if err != nil {
				return err
			}
			current := standing.Current
			if current == nil || m.live.Deleted(title.ID) {
				continue
			}
			note(&m.total.Renumbered, title.ID)
			cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: title.ID})
			if current.ID == title.ID || !title.Replaced && current.Plan.Difference(&title.Plan) != "" {
				cmd.Titles = append(cmd.Titles, media.Title{ID: standing.IDFor(&title.Plan), Name: current.Name, Popularity: current.Popularity, Plan: title.Plan})
			}
		}
		if _, err := m.into.Commit(cmd); err != nil {
			return err
		}
	}
	return nil
}

// archives lists the folders in which the backup's evicted segments lie.
func (m *Merge) archives() error { return m.borrow(m.backup.Archives()...) }

func (m *Merge) borrow(folders ...ledger.Archive) (err error) {
	var cmd ledger.Command
	for _, a := range folders {
		setting := ledger.Archive{Folder: a.Folder, Cleared: ledger.Borrowed}.Setting()
		if _, listed := m.live.Setting(setting.Name); !listed {
			cmd.Settings = append(cmd.Settings, setting)
		}
	}
	if len(cmd.Settings) > 0 {
		_, err = m.into.Commit(cmd)
	}
	return err
}

func (m *Merge) records() error {
	return m.adopt(func(visit func(ledger.Adoption) bool) error {
		return m.backup.Scan(nil, func(key media.Key, record ledger.Record) bool {
			return visit(ledger.Adoption{Key: key, Record: record})
		})
	})
}

// adopt commits the records that a walk visits.
func (m *Merge) adopt(walk func(visit func(ledger.Adoption) bool) error) (err error) {
	total := &m.total
	var pending []ledger.Adoption
	flush := func() error {
		if len(pending) == 0 {
			return nil
		}
		result, err := m.into.Commit(ledger.Command{Adopt: pending})
		if err != nil {
			return err
		}
		for _, verdict := range result.Adopted {
			switch verdict {
			case ledger.Accepted:
				total.Segments++
			case ledger.Duplicate:
				total.Present++
			case ledger.Unknown: // its title is deleted
			default:
				total.Conflicts++
			}
		}
		pending = nil
		return nil
	}
	scanErr := walk(func(a ledger.Adoption) bool {
		if pending = append(pending, a); len(pending) == batch {
			err = flush()
		}
		return err == nil
	})
	if err = errors.Join(err, scanErr); err == nil {
		err = flush()
	}
	return err
}
