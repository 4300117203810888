package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// sets decides a setting, or removes it if the value is empty.
func (f *follower) sets(t *testing.T, name, value string) {
	setting := ledger.Setting{Name: name}
	if value != "" {
		setting.Value = []byte(value)
	}
	_, err := f.Commit(t.Context(), ledger.Command{Settings: []ledger.Setting{setting}, Since: f.leader.Applied()})
	require.NoError(t, err)
}

func (f *follower) setting(name string) string {
	value, _ := f.leader.Setting(name)
	return string(value)
}

func (f *follower) restores(t *testing.T, backup api.Content) api.RestoreResult {
	result, err := f.holder().Restore(t.Context(), backup)
	require.NoError(t, err)
	return result
}

func TestEveryKindOfSettingIsRestoredByItsRule(t *testing.T) {
	for _, kind := range ledger.SettingKinds {
		if kind.Merge != ledger.RemovalWins && kind.Merge != ledger.Stricter && kind.Merge != ledger.NotMerged {
			continue // tokens, keys and the lease need real values, and have tests of their own
		}
		t.Run(kind.Prefix, func(t *testing.T) {
			changed, removed := kind.Prefix+"changed", kind.Prefix+"removed"
			lost := newFollower(t)
			lost.sets(t, changed, "first")
			lost.sets(t, removed, "first")
			older, snapshot := lost.backUp(t), lost.leader.Applied()
			lost.sets(t, changed, "second")
			lost.sets(t, removed, "")
			newer := lost.backUp(t)
			both := func(f *follower) []string { return []string{f.setting(changed), f.setting(removed)} }

			lost.restores(t, older)
			require.Equal(t, []string{"second", ""}, both(lost), "an old backup changes nothing")
			back := lost.successor(t, snapshot)
			require.Empty(t, back.restores(t, newer).DisputedSettings)
			if kind.Merge == ledger.NotMerged {
				require.Equal(t, []string{"first", "first"}, both(back))
				return
			}
			require.Equal(t, []string{"second", ""}, both(back), "a new one brings its changes back")

			for range 8 { // the order of two logs' stamps is random
				parted := lost.successor(t, snapshot)
				parted.sets(t, changed, "third")
				parted.sets(t, removed, "third")
				require.Len(t, parted.restores(t, newer).DisputedSettings, 2)
				if kind.Merge == ledger.Stricter {
					require.Equal(t, []string{kind.Strictest, kind.Strictest}, both(parted))
					continue
				}
				require.Equal(t, []string{"third", ""}, both(parted))
			}
		})
	}
}

func TestARestoreLeavesAnAdminTokenIfTheBackupsCameFromAnEndedSecret(t *testing.T) {
	lost := newFollower(t)
	lost.sets(t, tokenSetting, string(jsonSetting(tokenSetting, tokenSalts{Current: "salt"}).Value))
	next := lost.successor(t, 1)
	lost.file.Shared, lost.client = true, api.New(lost.url, clusterfile.DerivedToken(lost.file.Secret, "salt"))
	require.True(t, next.restores(t, lost.backUp(t)).NewToken)
	tokens, err := next.handler.adminTokens()
	require.NoError(t, err)
	require.NotEmpty(t, tokens.Sealed)
}

func TestARestoreBringsBackWhichTracksAreSuspect(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, oneFilm)
	suspect := ledger.SuspectPrefix + lost.mustTitle(t, "film").Tracks[0].ID
	lost.sets(t, suspect, "n3")
	for _, next := range []*follower{lost.successor(t, 1), newFollower(t)} {
		next.restores(t, lost.backUp(t))
		require.Equal(t, "n3", next.setting(suspect))
	}
}

func TestARestoreNamesTheTitlesWhoseKeysItCannotRead(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, twoTitles)
	require.NoError(t, lost.client.Protect(t.Context(), []string{"a"}, firstKey))
	require.Empty(t, lost.successor(t, 1).restores(t, lost.backUp(t)).Unkeyed)
	require.Equal(t, []string{"a"}, newFollower(t).restores(t, lost.backUp(t)).Unkeyed)
}

func TestARestoreRemovesNoOtherMachineUnderAReusedID(t *testing.T) {
	lost := newFollower(t)
	lost.sets(t, ledger.RemovedPrefix+"n3", "earlier.example:8401 http://earlier.example:8400")
	lost.sets(t, ledger.Revoke(3).Name, "\x01")
	back := lost.successor(t, 1)
	_, err := back.holder().Restore(t.Context(), lost.backUp(t))
	requireRefusal(t, err, http.StatusConflict, "n3")
	require.Empty(t, back.setting(ledger.Revoke(3).Name))
}

func TestACopyOfTheClusterDecidesNothingAboutItsTitles(t *testing.T) {
	production, copied := newFollower(t), newFollower(t)
	production.mustImport(t, "id,duration\na,8\nb,8\nc,8\ngone,8\n")
	require.NoError(t, production.client.Protect(t.Context(), []string{"b"}, firstKey))
	require.NoError(t, production.client.Delete(t.Context(), []string{"gone"}))
	production.decides(t, ledger.Edit{ID: "a", Withdrawn: new(true)})
	copied.restores(t, production.backUp(t))
	copied.decides(t, ledger.Edit{ID: "a", Withdrawn: new(false)}, ledger.Edit{ID: "b", Protection: new(media.Protection)}, ledger.Edit{ID: "c", Withdrawn: new(true)})
	copied.importWith(t, api.Catalog{Undelete: true}, "id,duration\nnew,8\ngone,12\n")

	production.restores(t, copied.backUp(t))
	require.True(t, production.availability(t, "a").Withdrawn)
	require.NotEmpty(t, production.availability(t, "b").Protection)
	require.Zero(t, production.availability(t, "c"))
	require.Zero(t, production.availability(t, "new"))
	require.True(t, production.availability(t, "gone").Withdrawn)

	copied.importWith(t, api.Catalog{Replace: true}, "id,duration\nc,12\n")
	_, err := production.holder().Restore(t.Context(), copied.backUp(t))
	requireRefusal(t, err, http.StatusConflict, "other media")
}

func TestATakedownReturnsOnlyOnceTheOtherDisksHaveIt(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, oneFilm)
	var written atomic.Bool
	f.handler.merger.CallPeer = f.handler.Net.Call
	peer.HandleCall(f.peers.Net(1), merger.WriteDiskPath, func(context.Context, member.ID, struct{}) (struct{}, error) {
		written.Store(f.leader.Deleted("film"))
		return struct{}{}, nil
	})
	require.NoError(t, f.client.Delete(t.Context(), theFilm))
	require.True(t, written.Load())
}

func TestAnotherClustersBackupBringsNoSettings(t *testing.T) {
	other, own := newFollower(t), newFollower(t)
	_, err := other.client.SetSetting(t.Context(), "public", "on")
	require.NoError(t, err)
	own.restores(t, other.backUp(t))
	require.False(t, own.handler.Settings().Access.Public)
}

func TestOnlyASettingThatClosesNeedsNoPlace(t *testing.T) {
	f := newFollower(t)
	for route, want := range map[racer]int{
		{"PUT /config/signed", `{"value": ["on"]}`}:          http.StatusOK,
		{"PUT /config/public", `{"value": ["off"]}`}:         http.StatusOK,
		{"PUT /config/source-prefix", `{"value": ["none"]}`}: http.StatusOK,
		{"PUT /config/signed", `{"value": ["off"]}`}:         http.StatusPreconditionRequired,
		{"PUT /config/public", `{"value": ["on"]}`}:          http.StatusPreconditionRequired,
		{"PUT /config/source-prefix", `{"value": ["/"]}`}:    http.StatusPreconditionRequired,
		{"DELETE /config/signed", ""}:                        http.StatusPreconditionRequired,
		{"PUT /config/signed", `{"value": ["maybe"]}`}:       http.StatusBadRequest,
		{"PUT /config/signed", `{}`}:                         http.StatusBadRequest,
		{"PUT /config/slots", `{"value": ["4"]}`}:            http.StatusNotFound,
	} {
		reply, waits := httptest.NewRecorder(), f.takedowns.Load()
		f.handler.ServeHTTP(reply, f.request(t.Context(), route.route, strings.NewReader(route.body)))
		require.Equal(t, want, reply.Code, route)
		require.Equal(t, want == http.StatusOK, f.takedowns.Load() > waits, "whether %v waits for every node", route)
	}
}
