package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/admin/backup"
)

type archiveAt struct {
	backup.Archive
	clock int64
}

func (a archiveAt) Clock() int64 { return a.clock }

func TestABackupHasTheBucketsTime(t *testing.T) {
	f := newFollower(t)
	f.handler.Archive = archiveAt{clock: 7}
	b, err := backup.Read(f.backUp(t), t.TempDir())
	require.NoError(t, err)
	origin, _, err := b.Origin()
	require.NoError(t, err)
	require.EqualValues(t, 7, origin.After)
	require.NoError(t, b.Close())
}
