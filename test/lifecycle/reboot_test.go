//go:build linux

package lifecycle

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/test/rig"
)

func TestARestartWithTheCatalogueUndoesNoDecision(t *testing.T) {
	if rig.Simulates(t, TestARestartWithTheCatalogueUndoesNoDecision) {
		return
	}
	rig.Parallel(t)
	const (
		header    = "id,duration,name,available_until\n"
		catalogue = header + "ended,8,First,2090-01-01\nextended,8,First,2021-01-01\n"
	)
	c := rig.Up(t, rig.Options{Catalog: catalogue})
	c.Wick("catalog", "import", c.WriteFile("later.csv", header+"ended,8,Later,2021-01-01\nextended,8,Later,2090-01-01\n"))
	afterRestart := func(catalogue string) (values []any) {
		m := upAgain(t, c, catalogue)
		m.await()
		for _, id := range []string{"ended", "extended"} {
			title, err := c.Nodes[0].API.Title(t.Context(), id)
			require.NoError(t, err)
			values = append(values, title.Name, title.State)
		}
		require.NoError(t, m.stop(syscall.SIGTERM))
		return values
	}
	require.Equal(t, []any{"Later", api.Expired, "Later", api.Available}, afterRestart(catalogue))
	require.Equal(t, []any{"Later", api.Expired, "Later", api.Available}, afterRestart(header+"ended,8,Edited,2090-01-01\nextended,8,Edited,2022-01-01\n"))
}
