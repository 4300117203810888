package node

import (
	"context"

	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/archive"
	"github.com/wick-cluster/wick/internal/storage/copies"
)

func (n *node) openArchive() *archive.Archive {
	return archive.New(archive.Config{
		Location: n.archiveLocation, Connect: bucket.FromEnvironment,
		Mark: n.Cluster.Identity().ArchiveMark, History: func() member.History { return n.consensus.History() },
		Ledger: n.ledger, Store: n.store, Net: n.net, Log: n.Log, Metrics: n.metrics,
	})
}

// disksFirst is the archive as a recovery sees it: listed only once the disks have given what they have.
type disksFirst struct {
	*archive.Archive
	copies *copies.Service
}

// List implements backup.Archive.
func (a disksFirst) List(ctx context.Context, folder ledger.Archive, wanted func(media.Key) bool, visit func(ledger.Object) bool) error {
	a.copies.AwaitRecorders(ctx)
	return a.Archive.List(ctx, folder, wanted, visit)
}
