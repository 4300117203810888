package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
)

type archiveAt struct {
	backup.Archive
	clock int64
}

func (a archiveAt) Clock() int64 { return a.clock }

func TestABackupHasTheBucketsTimeUnlessAnEarlierReleaseMayReadIt(t *testing.T) {
	for version, want := range map[member.Version]int64{member.Version3: 0, member.Version4: 7} {
		f := newFollowerOf(t, version)
		f.handler.Archive = archiveAt{clock: 7}
		b, err := backup.Read(f.backUp(t), t.TempDir())
		require.NoError(t, err)
		origin, _, err := b.Origin()
		require.NoError(t, err)
		require.Equal(t, want, origin.After)
		require.NoError(t, b.Close())
	}
}
