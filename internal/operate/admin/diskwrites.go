package admin

import (
	"context"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A takedown that has returned must survive the loss of every ledger, and of the disk of the node that answered.
// So it waits until the file of every member that is up has it. A disk may hang, so after diskPatience two
// files are enough. The takedown acts whatever the disks do, so in the end it returns without them.

const (
	writeDiskPath    = "/v7/write-disk"
	diskPatience     = time.Second
	enoughDisks      = 2
	writeDiskTimeout = 5 * time.Second
)

// writeDisks has the members put all decisions so far in their files.
func (m *merger) writeDisks(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, writeDiskTimeout)
	defer cancel()
	members, up := m.Consensus.Members(), m.Coordinator.View().Up
	answers := make(chan error, len(members))
	waiting, written := 0, 0
	for _, node := range members {
		if node.ID == m.Self || up.Has(node.ID) {
			waiting++
			go func() { answers <- m.writeDiskOf(ctx, node.ID) }()
		}
	}
	patience := time.After(diskPatience)
	for waiting > 0 && ctx.Err() == nil {
		select {
		case err := <-answers:
			waiting--
			if err == nil {
				written++
			}
		case <-patience:
			patience = nil
		case <-ctx.Done():
		}
		if patience == nil && written >= enoughDisks {
			return
		}
	}
	if written < enoughDisks && m.Ledger.Has(member.Version7) { // older programs write theirs unasked
		m.Log.Warn("a takedown is in the ledger, but fewer than two disks have confirmed it", "disks", written)
	}
}

func (m *merger) writeDiskOf(ctx context.Context, node member.ID) error {
	if node == m.Self {
		return m.writeOwnDisk(ctx)
	}
	return m.callPeer(ctx, node, writeDiskPath, struct{}{}, new(struct{}))
}

func (m *merger) writeOwnDisk(ctx context.Context) error {
	if err := m.Consensus.Barrier(ctx); err != nil {
		return err
	}
	return m.Decisions.Update(m.Ledger) // if that fails, keepDecisions tries again
}
