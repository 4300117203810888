package node

import (
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

func TestANodeThatCannotStoreItsLedgerForARecoveryRestartsWithItsLogAsItWas(t *testing.T) {
	members, err := clusterfile.OnLoopback(3, 3, 8400)
	require.NoError(t, err)
	begin := func(closing error) (wroteLog bool, result error) {
		n := &node{Config: Config{Self: 1, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, ledger: ledger.OpenMemory()}
		n.onClose(func() error { return closing })
		n.newHistory.Store(&newHistory{members: members, recovery: true, id: member.NewHistory(true)})
		result = n.beginHistory()
		files, err := os.ReadDir(n.Dir)
		require.NoError(t, err)
		return len(files) > 0, result
	}

	wroteLog, result := begin(nil)
	require.ErrorIs(t, result, ErrRestart)
	require.True(t, wroteLog)

	wroteLog, result = begin(syscall.ENOSPC)
	require.ErrorIs(t, result, ErrRestart)
	require.False(t, wroteLog)
}
