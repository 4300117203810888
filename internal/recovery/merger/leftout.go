package merger

import (
	"context"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/sleep"
)

// A node that a recovery left out of the members may have the only record of a takedown. It has lost its
// certificate, and may have been stolen, so its file is read once and may only restrict: see backup.Restrictions.

const (
	// readLeftOutDiskPath, unlike readDiskPath, is answered in any history.
	readLeftOutDiskPath = "/v10/read-left-out-disk"
	leftOutAtOnce       = 16
)

// keepReadingLeftOutDisks has the coordinator call the nodes whose disks are unread, until ctx ends.
func (m *Merger) keepReadingLeftOutDisks(ctx context.Context) {
	for sleep.UntilTick(ctx, givenUpPoll) {
		if leader, _ := m.Consensus.Leader(); leader == m.Self {
			m.ReadLeftOutDisks(ctx)
		}
	}
}

// ReadLeftOutDisks tries each unread disk once. The status names those that are left.
func (m *Merger) ReadLeftOutDisks(ctx context.Context) {
	var unread []member.Member
	for _, node := range m.Ledger.Doubts().Absent {
		if node.Unread {
			unread = append(unread, member.Member{ID: node.ID, PeerAddr: node.PeerAddr})
		}
	}
	m.Net.IntroduceFormer(unread)
	var reads errgroup.Group
	reads.SetLimit(leftOutAtOnce)
	for _, node := range unread {
		reads.Go(func() error { return m.readLeftOutDisk(ctx, node.ID) })
	}
	_ = reads.Wait() // most such nodes never answer again
}

func (m *Merger) readLeftOutDisk(ctx context.Context, node member.ID) error {
	file, err := m.openRemoteDisk(ctx, node, readLeftOutDiskPath)
	if err != nil {
		return err
	}
	if err := m.Current(ctx); err != nil || !slices.Contains(m.Ledger.Doubts().Unread(), node.String()) {
		return err
	}
	err = file.MergeInto(m.Ledger, func(source merge.Source, _ bool) error {
		return m.takeRestrictions(ctx, node, source)
	})
	if err != nil {
		return err
	}
	return m.ChangeDoubts(ctx, func(doubts *ledger.Doubts) { doubts.SettleFolders(node) })
}

func (m *Merger) takeRestrictions(ctx context.Context, node member.ID, source merge.Source) error {
	unordered := merge.TermID(rand.Uint64())
	restrictions, err := backup.Restrictions(m.Ledger, source, unordered)
	if err != nil {
		return err
	}
	restrictions.Credentials, err = m.revokedTokens(source, unordered)
	if err != nil {
		return err
	}
	plan, err := backup.Compare(m.Ledger, restrictions)
	if err != nil {
		return err
	}
	if !plan.ChangesTitles() && len(restrictions.Credentials) == 0 {
		return nil
	}
	var result api.RestoreResult
	if err := m.Merge(ctx, Incoming{Source: restrictions}, plan, &result); err != nil {
		return err
	}
	m.Log.Warn("took over the takedowns that only a left-out node's disk had", "node", node, "restricted", result.Restricted, "revoked", result.Revoked)
	return nil
}

// revokedTokens revokes the named tokens that still work, and that a disk has seen and then revoked or replaced.
func (m *Merger) revokedTokens(disk merge.Source, unordered merge.TermID) (merge.Credentials, error) {
	own, err := m.Ledger.Credentials()
	revoked, order := merge.Credentials{}, merge.NewOrder(disk.Trail)
	for name, value := range own {
		_, _, isNamed := ledger.ParseNamedToken(name)
		if isNamed && !value.Has("") && !value.Join(disk.Credentials[name], order).Has(value[0].Value) {
			revoked[name] = merge.Decided(merge.Stamp{TermID: unordered, Index: 1}, merge.Secret(""))
		}
	}
	return revoked, err
}
