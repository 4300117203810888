package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestABackupGivesAnUndeletedTitleNotTheNameOfTheDeletedOne(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration,name,popularity\nfilm,10,Old Film,900\n")
	backup := lost.backUp(t)
	require.Equal(t, http.StatusOK, lost.sendAt(t, lost.place(t), "DELETE /titles/film", "").Code)

	disk, recovered := lost.takeNote(t), lost.successor(t, 1)
	recovered.returnsWith(t, disk)
	recovered.restores(t, backup)
	reply := recovered.sendAt(t, recovered.place(t), "POST /catalog?undelete=true", "id,duration\nfilm,20\n")
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	want := recovered.mustTitle(t, "film")
	require.Empty(t, want.Name)

	fresh, again := recovered.backUp(t), recovered.successor(t, 1)
	for _, restored := range []api.Content{fresh, backup} {
		again.restores(t, restored)
		got := again.mustTitle(t, "film")
		require.Equal(t, []any{want.Duration, want.Name, want.Popularity}, []any{got.Duration, got.Name, got.Popularity})
	}
}

func TestALateRestoreGivesAnUndeletedTitleNotTheNameOfTheDeletedOne(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, "id,duration,name,popularity\nfilm,10,Old Film,900\n")
	backup := lost.backUp(t)
	require.Equal(t, http.StatusOK, lost.sendAt(t, lost.place(t), "DELETE /titles/film", "").Code)

	disk, recovered := lost.takeNote(t), lost.successor(t, 1)
	recovered.returnsWith(t, disk)
	reply := recovered.sendAt(t, recovered.place(t), "POST /catalog?undelete=true", "id,duration\nfilm,20\n")
	require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
	require.Empty(t, recovered.mustTitle(t, "film").Name)

	recovered.restores(t, backup)
	got := recovered.mustTitle(t, "film")
	known.Bug(t, "Old Film", func(t require.TestingT) { require.Empty(t, got.Name) })
}
