package admin

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
