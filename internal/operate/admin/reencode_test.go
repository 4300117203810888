package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestTheRepeatOfAReencodeIsNotOvertakenByItsFirstAttempt(t *testing.T) {
	for _, rows := range []string{oneFilm, "id,duration\nfilm,10\n"} {
		f := newFollower(t)
		f.mustSend(t, "POST /catalog?base=/library", rows)
		f.handler.Commit = diesBeforeItAnswers{f}
		place := f.place(t)
		reencode := func(key string) int {
			return f.sendWith(t, "POST /catalog?base=/library&replace=true&reencode=true", rows, api.IdempotencyHeader, key, api.PlaceHeader, place).Code
		}
		require.Equal(t, http.StatusOK, reencode("one"))
		repeat := reencode("one")
		require.Equal(t, http.StatusOK, repeat)
		require.Equal(t, http.StatusPreconditionFailed, reencode("another"))
		require.Equal(t, 2, f.mustTitle(t, "film").Revision)
	}
}
