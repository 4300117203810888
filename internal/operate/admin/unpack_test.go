package admin

import (
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestABodyIsTakenBackOnlyFromAnUnpackingThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lent := &lentReader{body: strings.NewReader("a backup")}
		for range 3 {
			_, err := lent.Read(make([]byte, 1))
			require.NoError(t, err)
			time.Sleep(unpackPause / 2)
			require.False(t, lent.takeBackIfIdle())
		}
		time.Sleep(unpackPause / 2)
		require.True(t, lent.takeBackIfIdle())
		_, err := lent.Read(make([]byte, 1))
		require.ErrorIs(t, err, http.ErrBodyReadAfterClose)
	})
}

func TestOnlyABadBackupIsTheCallersFault(t *testing.T) {
	f := newFollower(t)
	_, err := f.handler.backups.unpack(strings.NewReader("no backup"))
	requireRefusal(t, err, http.StatusBadRequest, "not a whole backup")

	f.handler.Scratch = os.DevNull
	_, err = f.handler.backups.unpack(f.backUp(t))
	require.Error(t, err)
	require.False(t, api.HasStatus(err, http.StatusBadRequest), err)
}
