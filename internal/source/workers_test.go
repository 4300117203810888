package source_test

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/source"
)

// metered is a file that adds up what is read of it.
type metered struct {
	*os.File
	bytes *atomic.Int64
}

func (m metered) ReadAt(p []byte, at int64) (int, error) {
	m.bytes.Add(int64(len(p)))
	return m.File.ReadAt(p, at)
}

func TestAWorkerGetsHashesThroughAMemberThatLacksThem(t *testing.T) {
	p, c := newPath(t), peertest.New(t, 2)
	require.NoError(t, os.Truncate(p.name, 520*mib))
	importer := libraryWith(t, source.Config{Sums: t.TempDir(), Nodes: &rendezvous.Nodes{Net: c.Net(1), Up: only(1)}})
	libraryWith(t, source.Config{Sums: t.TempDir(), Nodes: &rendezvous.Nodes{Net: c.Net(2), Up: only(1)}}).AwaitOwners()
	imported, err := importer.Examine(t.Context(), p.name)
	require.NoError(t, err)
	defer imported.Close()

	costOfOneByte := func(members *rendezvous.Nodes) int64 {
		var bytes atomic.Int64
		worker := libraryWith(t, source.Config{Members: members, OpenFile: func(name string) (source.File, error) {
			file, err := os.Open(name)
			return metered{file, &bytes}, err
		}})
		worker.AwaitOwners()
		_, err := open(t, worker, imported.Record()).ReadAt(make([]byte, 1), 100*mib)
		require.NoError(t, err)
		return bytes.Load()
	}
	require.Less(t, costOfOneByte(&rendezvous.Nodes{Net: c.AddWorker("evening"), Up: only(2)}), costOfOneByte(nil))
}

func only(up member.ID) func(member.ID) bool { return func(id member.ID) bool { return id == up } }
