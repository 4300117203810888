package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAURLGetsAFloorAndAPriority(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	signed, err := f.client.Sign(t.Context(), api.SignRequest{ID: "film", MinHeight: 720, Priority: api.PriorityLow})
	require.NoError(t, err)
	require.Contains(t, signed.Path, "/s/v1-min720-low.")

	for message, request := range map[string]api.SignRequest{
		"normal or low":      {ID: "film", Priority: "high"},
		"a number of lines":  {ID: "film", MinHeight: -1},
		"above the greatest": {ID: "film", MinHeight: 1080, MaxHeight: 720},
	} {
		_, err := f.client.Sign(t.Context(), request)
		requireRefusal(t, err, http.StatusBadRequest, message)
	}
}
