package node

import (
	"github.com/wick-cluster/wick/internal/bucket"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/storage/archive"
)

func (n *node) openArchive() *archive.Archive {
	return archive.New(archive.Config{
		Location: n.Archive, Connect: bucket.FromEnvironment,
		Mark: n.Cluster.Identity().ArchiveMark, History: func() member.History { return n.consensus.History() },
		Ledger: n.ledger, Store: n.store, Net: n.net, Log: n.Log, Metrics: n.metrics,
	})
}
