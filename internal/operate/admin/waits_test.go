package admin

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// takingAway has a request for each way to take something from a viewer or a caller. They start from a film with
// subtitles, keys and two staged revisions, and a token named shop.
var takingAway = []struct {
	operation   *api.Operation
	route, body string
}{
	{api.WithdrawTitles.Operation, "POST /catalog/withdraw", `{"ids": ["film"]}`},
	{api.DeleteTitles.Operation, "POST /catalog/delete", `{"ids": ["film"]}`},
	{api.DeleteTitle.Operation, "DELETE /titles/film~1", ""},
	{api.ProtectTitles.Operation, "POST /catalog/protect", `{"ids": ["film"], "keys": [{"kid": "cccccccccccccccccccccccccccccccc", "key": "dddddddddddddddddddddddddddddddd"}]}`},
	{api.UnprotectTitles.Operation, "POST /catalog/unprotect", `{"ids": ["film"]}`},
	{api.PromoteTitles.Operation, "POST /catalog/promote", `{"ids": ["film"]}`},
	{api.DiscardStaged.Operation, "POST /catalog/discard", `{"ids": ["film"]}`},
	{api.RemoveTrack.Operation, "DELETE /titles/film/tracks/de", ""},
	{api.PatchTitle.Operation, "PATCH /titles/film", `{"available_from": "2200-01-01"}`},
	{api.PutTitle.Operation, "PUT /titles/film", `{"source": "/library/film.mp4", "withdrawn": true}`},
	{api.ImportCatalog.Operation, "POST /catalog?base=/library", "id,source,available_until\nfilm,film.mp4,2001-01-01\n"},
	{api.RevokeSubjects.Operation, "POST /subjects/revoke", `{"subjects": ["account"]}`},
	{api.RotateKeys.Operation, "POST /keys/rotate", `{"grace": 0}`},
	{api.RevokeToken.Operation, "DELETE /tokens/shop", ""},
	{api.RotateToken.Operation, "POST /token/rotate", `{"grace": 0}`},
	{api.SetSetting.Operation, "PUT /config/signed", `{"value": ["on"]}`},
	{api.UnsetSetting.Operation, "DELETE /config/public", ""},
	{api.SetReadLease.Operation, "PUT /read-lease", `{"length": 5}`},
}

func TestWhateverTakesSomethingAwayWaitsForEveryNode(t *testing.T) {
	for _, request := range takingAway {
		t.Run(request.operation.ID, func(t *testing.T) {
			f := newFollower(t)
			f.mustImport(t, oneFilm)
			f.addSubtitles(t, "/library/de.srt", "de")
			f.stage(t, "still wrong")
			f.stage(t, "corrected")
			f.addSubtitles(t, "/library/de.srt", "de")
			f.withToken(t, "shop", api.RoleSign)
			require.NoError(t, f.client.Protect(t.Context(), theFilm, firstKey))

			waits := f.takedowns.Load()
			reply := f.sendAt(t, f.place(t), request.route, request.body)
			require.Equal(t, http.StatusOK, reply.Code, reply.Body.String())
			require.Greater(t, f.takedowns.Load(), waits)
		})
	}
}

// The first try may have been cut short while it waited.
func TestARepeatThatFindsNothingStagedWaitsForEveryNode(t *testing.T) {
	for _, route := range []string{"POST /catalog/promote", "POST /catalog/discard"} {
		f := newFollower(t)
		f.mustImport(t, oneFilm)
		f.stage(t, "corrected")
		for _, status := range []int{http.StatusOK, http.StatusConflict} {
			waits := f.takedowns.Load()
			require.Equal(t, status, f.sendAt(t, f.place(t), route, `{"ids": ["film"]}`).Code, route)
			require.Greater(t, f.takedowns.Load(), waits, route)
		}
	}
}

// A new route fails this test until somebody has decided whether it takes anything away.
func TestEveryChangeIsKnownToWaitOrToEndNoAccess(t *testing.T) {
	judged := []*api.Operation{
		// These only give.
		api.ReleaseTitles.Operation, api.AddTrack.Operation, api.SetTrack.Operation, api.CreateToken.Operation, api.AddWebhook.Operation, api.AddNode.Operation,
		// These change no answer that a viewer or a token gets.
		api.PruneTitles.Operation, api.WarmTitles.Operation, api.PrepareTitles.Operation, api.UnpinTitles.Operation,
		api.SetProfile.Operation, api.DeleteProfile.Operation, api.RemoveWebhook.Operation, api.PausePrewarm.Operation, api.ResumePrewarm.Operation,
		api.SetZones.Operation, api.DrainNode.Operation, api.UndrainNode.Operation, api.RemoveNode.Operation,
		// It runs the same import as ImportCatalog.
		api.StartImport.Operation,
	}
	for _, request := range takingAway {
		judged = append(judged, request.operation)
	}
	for _, operation := range api.Operations {
		if operation.Decides && !operation.TakesDown {
			assert.True(t, slices.Contains(judged, operation), operation.ID)
		}
	}
}

func TestAnImportThatDeletesAStagedRevisionWaitsForEveryNode(t *testing.T) {
	f := newFollower(t)
	f.setProfile(t, "240,720")
	f.mustImport(t, profiledFilm)
	for _, master := range []string{"still wrong", "corrected"} {
		f.change(func() { f.fingerprint = master })
		f.importWith(t, api.Catalog{Stage: true}, "id,source,profile\nfilm,second.mp4,standard\n")
	}
	f.setProfile(t, "240")
	f.change(func() { f.fingerprint = "first" })
	f.importWith(t, api.Catalog{Profile: "mine"}, "")
	require.True(t, f.leader.Deleted("film~2"))
	require.EqualValues(t, 1, f.takedowns.Load())
}
