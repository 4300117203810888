package merger

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// A takedown that has returned must survive the loss of every ledger, and of the disk of the node that answered.
// So it waits until the file of every member that is up has it. A disk may hang, so after diskPatience two
// files are enough. With fewer, the takedown acts all the same, but its caller is told to repeat it.

const (
	// WriteDiskPath has a peer bring its file up to date.
	WriteDiskPath    = "/v7/write-disk"
	diskPatience     = time.Second
	enoughDisks      = 2
	writeDiskTimeout = 5 * time.Second
)

// WriteDisks has the members put all decisions so far in their files. It fails if too few have.
func (m *Merger) WriteDisks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, writeDiskTimeout)
	defer cancel()
	type answer struct {
		awaited bool
		err     error
	}
	members, up := m.Consensus.Members(), m.Up()
	answers := make(chan answer, len(members))
	waiting, written, needed := 0, 0, min(enoughDisks, len(members))
	for _, node := range members { // just after an election, some that are up don't seem so yet
		isOwn := node.ID == m.Self
		awaited := isOwn || up.Has(node.ID)
		if awaited {
			waiting++
		}
		go func() { answers <- answer{awaited, m.writeDiskOf(ctx, node.ID, isOwn)} }()
	}
	var failure error
	patience := time.After(diskPatience)
	for unanswered := len(members); unanswered > 0 && ctx.Err() == nil; {
		select {
		case a := <-answers:
			unanswered--
			if a.awaited {
				waiting--
			}
			if a.err == nil {
				written++
			}
			failure = cmp.Or(failure, a.err)
		case <-patience:
			patience = nil
		case <-ctx.Done():
		}
		waitedEnough := waiting == 0 || patience == nil
		if waitedEnough && written >= needed {
			return nil
		}
	}
	return fmt.Errorf("%d of the %d disks that it needs have it: %w", written, needed, cmp.Or(failure, ctx.Err()))
}

func (m *Merger) writeDiskOf(ctx context.Context, node member.ID, isOwn bool) error {
	if isOwn {
		return m.writeOwnDisk(ctx)
	}
	return m.CallPeer(ctx, node, WriteDiskPath, struct{}{}, new(struct{}))
}

func (m *Merger) writeOwnDisk(ctx context.Context) error {
	if err := m.Consensus.Barrier(ctx); err != nil {
		return err
	}
	return m.Decisions.Update(m.Ledger) // if that fails, keepDecisions tries again
}
