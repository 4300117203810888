package webhook

import (
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAFewRefusedEventsHoldUpNoOthers(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		const titles, refused = 2000, 200
		w.answerBy(func(e api.Event) int {
			if strings.HasSuffix(string(e.Data.ID), "0") {
				return http.StatusNotFound
			}
			return http.StatusOK
		})
		var ids []media.TitleID
		for n := range titles {
			ids = append(ids, media.TitleID("t"+strconv.Itoa(n)))
		}
		w.add(ids...)
		heard, _ := w.after(5 * time.Second)
		require.NotEmpty(t, heard)
		known.Bug(t, "Not equal", func(t require.TestingT) { require.Equal(t, titles-refused, len(heard)) })
	})
}
