package ledger

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
)

// stage sends each part as one piece, and gives the seal.
func (f fixture) stage(name string, c Command) Step {
	parts, err := f.Parts(c)
	require.NoError(f.t, err)
	for i, part := range parts {
		f.run(Command{Piece: &Piece{Change: name, Part: uint32(i), Data: part}})
	}
	return Step{Change: name, Parts: uint32(len(parts)), Pieces: uint32(len(parts))}
}

func TestAChangeThatIsDroppedLeavesNothing(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		before := f.content()
		seal := f.stage("import", Command{Titles: catalogue(2 * partTitles)})
		f.run(Command{Drop: "import"})
		require.Equal(t, before, f.content())

		f.run(Command{Piece: &Piece{Change: "import", Data: Command{Titles: catalogue(1)}.Encode()}}) // a late copy
		require.Equal(t, NotStaged, f.run(seal.Command()).Refused)
		require.Equal(t, 1, f.TitleCount())
	})
}

func TestASealedChangeIsFinishedByAReplicaThatHasOnlyASnapshot(t *testing.T) {
	onBothStores(t, func(t *testing.T, f fixture) {
		seal := f.stage("import", Command{Titles: catalogue(3 * partTitles)})
		require.Equal(t, partTitles, f.run(seal.Command()).Added)
		f.run(Command{Drop: "import"})

		replica := fixture{OpenMemory(), t}
		_, err := replica.Restore(bytes.NewReader(f.snapshot()))
		require.NoError(t, err)
		require.Equal(t, []StagedChange{{Name: "import", Pieces: 3, Parts: 3, Next: 1}}, replica.StagedChanges())
		require.Equal(t, NotStaged, replica.run(Step{Change: "import", Part: 2}.Command()).Refused, "parts go in order")
		for _, part := range []uint32{1, 1, 2, 1} {
			require.Equal(t, partTitles, replica.run(Step{Change: "import", Part: part}.Command()).Added)
		}
		require.Equal(t, 3*partTitles+1, replica.TitleCount())
		require.Empty(t, replica.StagedChanges())
	})
}

func TestABackupHasNoPieceOfAStagedChange(t *testing.T) {
	f := fixture{OpenMemory(), t}.seeded()
	f.stage("import", Command{Edits: []Edit{{ID: "film", Name: new("https://user:password@masters")}}})
	backup, err := f.Backup(Origin{}, func(_ media.TitleID, location string) (string, []byte) { return location, nil }, nil)
	require.NoError(t, err)
	defer backup.Close()
	data, err := io.ReadAll(backup)
	require.NoError(t, err)
	require.NotContains(t, string(data), "password")
}

func TestASealedChangeKeepsItsRoomInTheCatalogue(t *testing.T) {
	const limit = 3*partTitles + 1
	first := fixture{OpenMemory(), t}
	seal := first.stage("large", Command{Titles: catalogue(limit - 1), Growth: &Growth{Adds: limit - 1, Limit: limit}})
	require.Empty(t, first.run(seal.Command()).Refused)
	f := fixture{OpenMemory(), t}
	_, err := f.Restore(bytes.NewReader(first.snapshot()))
	require.NoError(t, err)

	add := func(id media.TitleID) string {
		return f.run(Command{Titles: []media.Title{*named(id, "/a.mp4")}, Growth: &Growth{Adds: 1, Limit: limit}}).Refused
	}
	require.Empty(t, add("last"))
	require.Contains(t, add("extra"), "limit")
}
