package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/media"
)

func TestAnEditThatWasHeldUpStandsBetweenTheImportsBeforeAndAfterIt(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		place := func() member.LogIndex {
			f.run(Command{})
			return f.Applied()
		}
		rename := func(c Command, name string, revision media.TitleID) Standing {
			c.Edits = []Edit{{ID: "film", Name: &name, Media: revision}}
			require.Empty(t, f.run(c).Refused)
			standings, err := f.Standings([]media.TitleID{"film"})
			require.NoError(t, err)
			return standings[0]
		}
		earlier, later := place(), place()
		edited := rename(Command{Since: earlier}, "edit", "")
		require.Equal(t, "edit", rename(Command{Decided: earlier}, "earlier import", "film").Current.Name)
		require.Equal(t, "edit", rename(Command{Decided: later}, "step of a restore", "").Current.Name)

		imported := rename(Command{Decided: later}, "later import", "film")
		require.Equal(t, "later import", imported.Current.Name)
		require.Greater(t, imported.Decided.Name, edited.Decided.Name, "which orders two backups")
		require.Equal(t, "later import", rename(Command{Decided: earlier}, "earlier import", "film").Current.Name)
		require.Equal(t, "later import", rename(Command{Since: earlier}, "another edit", "").Current.Name)
	})
}
