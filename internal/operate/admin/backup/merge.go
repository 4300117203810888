package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// A merge adds what the cluster lacks. Where the two differ on what may be played, the restriction
// wins, unless the cluster is known to have been through all that the backup has: then it is the
// later word. Only the cluster's own backup deletes anything.

const (
	// So many records, or titles, go in one log entry: few enough not to delay a viewer's record.
	batch, titleBatch = 2000, 500
	maxListed         = 1000
)

// Cluster is what a backup is merged into.
type Cluster struct {
	Ledger *ledger.Ledger // which must be current
	Origin ledger.Origin
	// Parent is the history that the present one was recovered from, and Fork the last entry that they share.
	Parent member.History
	Fork   member.LogIndex
	Key    Key
	// Commit returns once Ledger shows the change.
	Commit func(ledger.Command) (*ledger.Result, error)
}

// Known is what the cluster has of earlier histories.
func (c Cluster) Known() ledger.Known {
	known := c.Ledger.Known()
	known.Add(c.Parent, c.Fork)
	return known
}

// Merge is one backup on its way into a cluster.
type Merge struct {
	// Own says that the backup is this cluster's, and News that it may hold decisions which the cluster has not seen.
	Own, News bool
	// Known is what the cluster has of earlier histories once the merge is done.
	Known ledger.Known

	into    Cluster
	live    *ledger.Ledger
	backup  *Backup
	clashes []*media.Title // the cluster's, under ids that have other media in the backup
	total   api.RestoreResult
}

// ClashError means that another cluster's backup has other media under one of this one's ids.
type ClashError struct{ Title media.TitleID }

func (e *ClashError) Error() string {
	return fmt.Sprintf("title %s has other media in the backup than in the cluster, and the backup is not known to be this cluster's, so nothing was restored: restore it before any import", e.Title)
}

// Into prepares a merge, and changes nothing.
func (b *Backup) Into(c Cluster) (*Merge, error) {
	origin, named, err := b.Origin()
	if err != nil {
		return nil, err
	}
	if !named && c.Origin.History.Recovered() { // it is from before backups said whose they are
		origin = ledger.Origin{Cluster: c.Origin.Cluster, History: c.Parent}
	}
	m := &Merge{Own: origin.Cluster == c.Origin.Cluster, News: true, Known: c.Known(), into: c, live: c.Ledger, backup: b}
	if m.Own && origin.History == c.Origin.History {
		m.News = b.Applied() > c.Ledger.Applied()
	} else if m.Own {
		m.News = b.Applied() > m.Known[origin.History]
		m.Known.Add(origin.History, b.Applied())
		for history, through := range b.Known() {
			m.Known.Add(history, through)
		}
	}
	err = b.each(func(title *media.Title) error {
		live, present, err := m.live.Title(title.ID)
		if present && live.Plan.Difference(&title.Plan) != "" {
			if m.clashes = append(m.clashes, live); !m.Own {
				return &ClashError{title.ID}
			}
		}
		return err
	})
	return m, err
}

func (b *Backup) each(visit func(*media.Title) error) (err error) {
	walkErr := b.EachTitle(func(title *media.Title) bool {
		err = visit(title)
		return err == nil
	})
	return cmp.Or(err, walkErr)
}

// Run is safe to repeat.
func (m *Merge) Run() (api.RestoreResult, error) {
	for _, step := range []func() error{m.deletions, m.spent, m.titles, m.renumber, m.archives, m.records} {
		if err := step(); err != nil {
			return m.total, err
		}
	}
	return m.total, nil
}

func note(list *[]string, id media.TitleID) {
	if name := string(id.Base()); len(*list) < maxListed && !slices.Contains(*list, name) {
		*list = append(*list, name)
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

// deletions passes on the backup's marks. Another cluster's only withdraw a title, since its id may be all that they share.
func (m *Merge) deletions() error {
	ids, err := m.backup.AllDeleted()
	if err != nil {
		return err
	}
	deletions, err := m.live.LackedDeletions(ids)
	if err != nil {
		return err
	}
	var withdrawals []ledger.Edit
	for _, d := range deletions {
		if !d.Whole {
			continue
		}
		_, goesOn, err := m.backup.Current(d.ID)
		if err != nil {
			return err
		} else if !goesOn {
			note(&m.total.Restricted, d.ID)
			withdrawals = append(withdrawals, ledger.Edit{ID: d.ID.Base(), Withdrawn: new(true)})
		}
	}
	if !m.Own {
		if err := commitAll(m, withdrawals, func(some []ledger.Edit) ledger.Command { return ledger.Command{Edits: some} }); err != nil {
			return err
		}
		if deletions, err = m.live.LackedMarks(ids); err != nil {
			return err
		}
	}
	return commitAll(m, deletions, func(some []ledger.Deletion) ledger.Command { return ledger.Command{Delete: some} })
}

func (m *Merge) spent() error {
	spent, err := m.backup.AllSpent()
	if err == nil {
		spent, err = m.live.LackedSpent(spent)
	}
	return cmp.Or(err, commitAll(m, spent, func(some []ledger.Spent) ledger.Command { return ledger.Command{Spent: some} }))
}

func (m *Merge) titles() error {
	var cmd ledger.Command
	flush := func() (err error) {
		if len(cmd.Titles)+len(cmd.Edits) > 0 {
			_, err = m.into.Commit(cmd)
			m.total.Titles, cmd = m.total.Titles+len(cmd.Titles), ledger.Command{}
		}
		return err
	}
	err := m.backup.each(func(title *media.Title) error {
		if err := m.addTitle(title, &cmd); err != nil || max(len(cmd.Titles), len(cmd.Edits)) < titleBatch {
			return err
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// addTitle leaves alone the media that the cluster has, or has deleted. A revision comes with its
// title's restrictions in the same step, so that it never plays when it may not.
func (m *Merge) addTitle(title *media.Title, cmd *ledger.Command) error {
	current, listed, currentErr := m.live.Current(title.ID)
	_, present, err := m.live.Title(title.ID)
	if err := errors.Join(currentErr, err); err != nil {
		return err
	}
	// If its successor was deleted, it would not be the current revision, and only that can carry a withdrawal.
	adds := !present && !m.live.Deleted(title.ID) && (listed || title.Replaced || !m.live.Deleted(title.ID.At(title.ID.Revision()+1)))
	if adds {
		if whole, err := m.backup.unseal(m.into.Key, title); err != nil {
			return err
		} else if !whole {
			note(&m.total.Sealed, title.ID)
		}
		cmd.Titles = append(cmd.Titles, *title)
	}
	var was media.Availability
	if listed {
		was = current.Availability
	}
	if now := stricter(was, title.Availability); now != was && (adds || listed && m.News) {
		cmd.Edits = append(cmd.Edits, ledger.Edit{ID: title.ID.Base(), Withdrawn: &now.Withdrawn, From: &now.From, Until: &now.Until})
		if listed {
			note(&m.total.Restricted, title.ID)
		}
	}
	return nil
}

// stricter lets a title play only when both do.
func stricter(a, b media.Availability) media.Availability {
	return media.Availability{Withdrawn: a.Withdrawn || b.Withdrawn, From: max(a.From, b.From), Until: min(cmp.Or(a.Until, b.Until), cmp.Or(b.Until, a.Until))}
}

// renumber deletes the revisions whose ids have had two contents, so that their URLs give neither.
// A title whose current media was under such an id goes on with it under a new one.
func (m *Merge) renumber() error {
	for some := range slices.Chunk(m.clashes, titleBatch) {
		var cmd ledger.Command
		for _, title := range some {
			standings, err := m.live.Standings([]media.TitleID{title.ID.Base()})
			if err != nil {
				return err
			}
			current := standings[0].Current
			if current == nil || m.live.Deleted(title.ID) {
				continue
			}
			note(&m.total.Renumbered, title.ID)
			cmd.Delete = append(cmd.Delete, ledger.Deletion{ID: title.ID})
			if current.ID == title.ID || !title.Replaced && current.Plan.Difference(&title.Plan) != "" {
				cmd.Titles = append(cmd.Titles, media.Title{ID: standings[0].IDFor(&title.Plan), Name: current.Name, Popularity: current.Popularity, Plan: title.Plan})
			}
		}
		if _, err := m.into.Commit(cmd); err != nil {
			return err
		}
	}
	return nil
}

// archives lists the folders in which the backup's evicted segments lie.
func (m *Merge) archives() (err error) {
	var cmd ledger.Command
	for _, a := range m.backup.Archives() {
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

func (m *Merge) records() (err error) {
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
	scanErr := m.backup.Scan(nil, func(key media.Key, record ledger.Record) bool {
		if pending = append(pending, ledger.Adoption{Key: key, Record: record}); len(pending) == batch {
			err = flush()
		}
		return err == nil
	})
	if err = errors.Join(err, scanErr); err == nil {
		err = flush()
	}
	return err
}
