package admin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/operate/api"
)

func TestAChangeRefusesAHeaderThatItWouldIgnore(t *testing.T) {
	for _, request := range []struct {
		route, body, header string
		status              int
	}{
		{"PUT /titles/new", `{"source": "/library/new.mp4"}`, api.ProtectHeader, http.StatusBadRequest},
		{"PATCH /titles/film", `{"name": "New"}`, api.ProtectHeader, http.StatusBadRequest},
		{"POST /catalog/release", `{"ids": ["film"]}`, api.ProtectHeader, http.StatusBadRequest},
		{"POST /catalog?base=/library", "id,source\nnew,new.mp4\n", "Wick-Protection", http.StatusBadRequest},
		{"POST /catalog?base=/library", "id,source\nnew,new.mp4\n", "X-Wick-Protect", http.StatusBadRequest},
		// A client may send one set of headers with all its requests.
		{"GET /titles", "", api.ProtectHeader, http.StatusOK},
		{"POST /place", "", api.ProtectHeader, http.StatusOK},
		{"POST /catalog/withdraw", `{"ids": ["film"]}`, api.ProtectHeader, http.StatusOK},
		// The shipped front adds this one.
		{"PATCH /titles/film", `{"name": "New"}`, "X-Wick-Arrived", http.StatusOK},
	} {
		f := newFollower(t)
		f.mustImport(t, oneFilm)
		reply := f.sendWith(t, request.route, request.body, request.header, `{"keys": []}`, api.PlaceHeader, f.place(t))
		assert.Equal(t, request.status, reply.Code, request)
		assert.Equal(t, 1, f.leader.TitleCount(), request)
	}
}
