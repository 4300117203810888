package admin

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/catalog/cpix"
	"github.com/wick-cluster/wick/internal/catalog/cpix/cpixtest"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/drm"
)

const twoTitles = "id,duration\na,8\nb,8\n"

// keyNamed takes 16 letters.
func keyNamed(secret string) api.GivenKey {
	return api.GivenKey{KID: hex.EncodeToString(bytes.ToUpper([]byte(secret))), Key: hex.EncodeToString([]byte(secret))}
}

var (
	firstKey  = api.Protect{Keys: []api.GivenKey{keyNamed("the first secret")}}
	secondKey = api.Protect{Keys: []api.GivenKey{keyNamed("a further secret")}}
	withUHD   = api.Protect{Keys: []api.GivenKey{firstKey.Keys[0], forTracks("uhd", keyNamed("secret of 2160p!"))}}
)

func forTracks(tracks string, key api.GivenKey) api.GivenKey {
	key.Tracks = tracks
	return key
}

// secretOf is empty for a clear title.
func (f *follower) secretOf(t *testing.T, id media.TitleID) string {
	wrapped := f.availability(t, id).Protection
	if wrapped == "" {
		return ""
	}
	keys, err := drm.NewVault(f.leader).Unwrap(wrapped)
	require.NoError(t, err)
	return string(keys.Sets[0].Keys[drm.HD].Content.Secret[:])
}

func keyServer(t *testing.T, server *cpixtest.Server) api.Protect {
	listening := httptest.NewServer(server)
	t.Cleanup(listening.Close)
	return api.Protect{CPIX: &api.KeyServer{URL: listening.URL}}
}

func TestOnlyTheFirstKeysNeedNoPlace(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, twoTitles)
	bare := func(how api.Protect) error {
		return f.client.Call(t.Context(), http.MethodPost, "/api/v1/catalog/protect", api.ProtectRequest{IDs: []string{"a"}, Protect: how}, nil)
	}
	require.NoError(t, bare(firstKey))
	require.NoError(t, bare(firstKey), "a repeat")
	requireRefusal(t, bare(secondKey), http.StatusPreconditionRequired, "replace the keys")
	err := f.client.Call(t.Context(), http.MethodPost, "/api/v1/catalog/unprotect", api.IDs{IDs: []string{"a"}}, nil)
	requireRefusal(t, err, http.StatusPreconditionRequired, "unprotect")
	assert.Equal(t, firstKey.Keys[0].KID, f.mustTitle(t, "a").Keys[0].KID)

	late, err := f.client.Placed(t.Context())
	require.NoError(t, err)
	require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, secondKey))
	requireRefusal(t, late.Unprotect(t.Context(), []string{"a"}), http.StatusPreconditionFailed, "later decision")
	assert.Equal(t, "a further secret", f.secretOf(t, "a"))
	require.NoError(t, f.client.Unprotect(t.Context(), []string{"a"}))
	assert.False(t, f.mustTitle(t, "a").Protected)
}

func TestAnImportWithKeysIsNeverClear(t *testing.T) {
	f := newFollower(t)
	f.leader.Watch(func(ledger.Change) {
		for _, id := range []media.TitleID{"film", "put"} {
			title, known, _ := f.leader.Newest(id)
			assert.False(t, known && title.Protection == "", id)
		}
	})
	assert.Equal(t, 1, f.importWith(t, api.Catalog{Protect: &firstKey, DryRun: true}, oneFilm).Added)
	assert.Empty(t, f.leader.Settings(ledger.WrappingPrefix))
	assert.Equal(t, 1, f.importWith(t, api.Catalog{Protect: &firstKey}, oneFilm).Added)
	assert.Equal(t, 1, f.importWith(t, api.Catalog{Protect: &firstKey}, oneFilm).Unchanged)
	_, err := f.client.PutTitle(t.Context(), "put", api.TitleChange{Duration: new(8.0), Protect: &secondKey})
	require.NoError(t, err)
	assert.Equal(t, "a further secret", f.secretOf(t, "put"))

	f.importWith(t, api.Catalog{Replace: true, Reencode: true}, oneFilm)
	require.NoError(t, f.client.Delete(t.Context(), []string{"film"}))
	f.importWith(t, api.Catalog{Undelete: true}, oneFilm)
	assert.Equal(t, "the first secret", f.secretOf(t, "film"))
}

func TestAKeyServerIsAskedOnceUnlessNewKeysAreWanted(t *testing.T) {
	f, server := newFollower(t), new(cpixtest.Server)
	f.mustImport(t, twoTitles)
	how := keyServer(t, server)
	for range 2 {
		require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, how))
	}
	require.Len(t, server.Keys(), 4)
	how.CPIX.NewKeys = true
	require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, how))
	assert.Equal(t, string(server.Keys()[6].Secret[:]), f.secretOf(t, "a"))
}

func TestAKeyServerIsAskedAgainForAnotherAccountButNotForAnotherPassword(t *testing.T) {
	f, server := newFollower(t), new(cpixtest.Server)
	f.mustImport(t, twoTitles)
	open := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Authorization")
		r.Header.Del("X-Api-Key")
		server.ServeHTTP(w, r)
	}))
	defer open.Close()
	address := strings.TrimPrefix(open.URL, "http://")
	for _, next := range []struct {
		user, query, header, value string
		asks                       bool
	}{
		{query: "?account=trial", asks: true},
		{query: "?account=live&token=1", asks: true},
		{query: "?token=2&account=live"},
		{user: "trial:1@", asks: true},
		{user: "live:1@", asks: true},
		{user: "live:2@"},
		{header: "X-Tenant-Id", value: "trial", asks: true},
		{header: "X-Tenant-Id", value: "live", asks: true},
		{header: "x-tenant-id", value: "live"},
		{header: "X-Api-Key", value: "1", asks: true},
		{header: "X-Api-Key", value: "2"},
		{header: "Authorization", value: "Basic YTox", asks: true}, // a:1
		{header: "Authorization", value: "Basic YToy"},             // a:2
		{header: "Authorization", value: "Basic Yjoy", asks: true}, // b:2
	} {
		how := api.Protect{CPIX: &api.KeyServer{URL: "http://" + next.user + address + next.query}}
		if next.header != "" {
			how.CPIX.Headers = map[string]string{next.header: next.value}
		}
		before := len(server.Keys())
		require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, how))
		assert.Equal(t, next.asks, len(server.Keys()) > before, next)
	}
}

func TestABadRequestToProtectChangesNothing(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, twoTitles)
	good := firstKey.Keys[0]
	keys := func(list ...api.GivenKey) api.Protect { return api.Protect{Keys: list} }
	failsForB := keyServer(t, &cpixtest.Server{Spoil: func(d *cpix.Document) {
		if d.ContentID == "b" {
			d.Systems = nil
		}
	}})
	for cause, how := range map[string]api.Protect{
		"either keys or":       {},
		"a key must have 32":   keys(api.GivenKey{KID: good.KID, Key: good.Key + "0"}),
		"a key id must have":   keys(api.GivenKey{KID: "x" + good.Key, Key: good.Key}),
		"an IV must":           keys(api.GivenKey{KID: good.KID, Key: good.Key, IV: "00"}),
		"differ from its id":   keys(api.GivenKey{KID: good.Key, Key: good.Key}),
		"two keys for all":     keys(good, secondKey.Keys[0]),
		"have one key id":      keys(good, api.GivenKey{Tracks: "hd", KID: good.KID, Key: secondKey.Keys[0].Key}),
		"no key for audio":     keys(api.GivenKey{Tracks: "hd", KID: good.KID, Key: good.Key}),
		"sd, hd or uhd":        keys(api.GivenKey{Tracks: good.Key}),
		"cbcs, cenc or both":   {Keys: firstKey.Keys, Scheme: "cens"},
		"fairplay can't play":  {Keys: firstKey.Keys, Scheme: "cenc", Systems: []string{"fairplay"}},
		"a key system must be": {Keys: firstKey.Keys, Systems: []string{"marlin"}},
		"an http or https URL": {CPIX: &api.KeyServer{URL: "keys.example"}},
		"audio key of b":       failsForB,
	} {
		_, importErr := f.client.Import(t.Context(), api.Catalog{CSV: []byte(twoTitles + "c,8\n"), Protect: &how}, nil)
		for _, err := range []error{importErr, f.client.Protect(t.Context(), []string{"a", "b"}, how)} {
			require.ErrorContains(t, err, cause)
			assert.NotContains(t, err.Error(), good.Key)
		}
	}
	requireRefusal(t, f.client.Protect(t.Context(), []string{"a", "unknown"}, firstKey), http.StatusNotFound, "unknown")
	assert.Empty(t, f.secretOf(t, "a"))
	assert.Equal(t, 2, f.leader.TitleCount())
}

func TestNoRestoreLiftsProtection(t *testing.T) {
	lost := newFollower(t)
	lost.mustImport(t, twoTitles)
	require.NoError(t, lost.client.Unprotect(t.Context(), []string{"a"}))
	older := lost.backUp(t)
	require.NoError(t, lost.client.Protect(t.Context(), []string{"a"}, withUHD))
	keys := lost.mustTitle(t, "a").Keys
	require.Len(t, keys, 4)
	newer, note := lost.backUp(t), lost.takeNote(t)
	restore := func(backup api.Content) func(*follower) {
		return func(f *follower) {
			_, err := f.client.Restore(t.Context(), backup)
			require.NoError(t, err)
		}
	}
	disk := func(f *follower) { f.returnsWith(t, note) }

	restore(older)(lost)
	assert.Equal(t, "the first secret", lost.secretOf(t, "a"))
	for name, steps := range map[string][]func(*follower){
		"the disk, then an older backup": {disk, restore(older)},
		"an older backup, then the disk": {restore(older), disk},
		"a backup, then an older one":    {restore(newer), restore(older)},
	} {
		next := lost.successor(t, 1)
		for _, step := range steps {
			step(next)
		}
		assert.Equal(t, "the first secret", next.secretOf(t, "a"), name)
		assert.Equal(t, keys, next.mustTitle(t, "a").Keys, name)
		assert.Empty(t, next.secretOf(t, "b"), name)
	}

	parted := lost.successor(t, 1)
	restore(older)(parted)
	require.NoError(t, parted.client.Unprotect(t.Context(), []string{"a"}))
	disk(parted)
	assert.Equal(t, "the first secret", parted.secretOf(t, "a"), "of two decisions in an unknown order, the stricter acts")
	disputed, err := parted.leader.Disputed(10)
	require.NoError(t, err)
	assert.Equal(t, []media.TitleID{"a"}, disputed)
}

func TestNeitherTheLogNorABackupShowsAKey(t *testing.T) {
	f := newFollower(t)
	f.importWith(t, api.Catalog{Protect: &firstKey}, twoTitles)
	note := f.takeNote(t)
	merged := f.successor(t, 1)
	merged.returnsWith(t, note)

	secret := []byte("the first secret")
	for _, cluster := range []*follower{f, merged} {
		content := cluster.backUp(t)
		backup, err := io.ReadAll(io.NewSectionReader(content, 0, content.Size()))
		require.NoError(t, err)
		require.Contains(t, string(backup), string(f.availability(t, "a").Protection), "a backup can be searched as it is")
		assert.False(t, bytes.Contains(backup, f.leader.Settings(ledger.WrappingPrefix)[0].Value), "the wrapping key")
		for _, spelling := range []string{string(secret), hex.EncodeToString(secret), base64.RawStdEncoding.EncodeToString(secret)} {
			assert.False(t, bytes.Contains(append(backup, slices.Concat(cluster.log...)...), []byte(spelling)))
		}
	}
}

func TestNewKeysClassARungByItsPicture(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, twoTitles)
	hd := forTracks("hd", secondKey.Keys[0])
	protect := func() media.Protection {
		require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, api.Protect{Keys: []api.GivenKey{firstKey.Keys[0], hd}}))
		return f.availability(t, "a").Protection
	}
	wrapped := protect()
	assert.Equal(t, wrapped, protect(), "a repeat changes nothing")
	keys, err := drm.NewVault(f.leader).Unwrap(wrapped)
	require.NoError(t, err)

	set, pal := keys.Sets[0], media.Variant{Width: 1024, Height: 576}
	assert.Same(t, set.Keys[drm.SD], set.KeyOf(media.R1080, pal))
	assert.Same(t, set.Keys[drm.HD], set.KeyOf(media.R720, media.Variant{Width: 1280, Height: 534}))

	older := drm.NewSet(set.Scheme, set.Keys)
	assert.Same(t, set.Keys[drm.HD], older.KeyOf(media.R1080, pal), "its URLs keep their bytes")
	assert.NotEqual(t, older.Tag, set.Tag)
}

func TestGivenKeysHaveOneForUHDOnlyIfItDiffersFromHD(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, twoTitles)
	protect := func(keys ...api.GivenKey) media.Protection {
		require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, api.Protect{Keys: keys}))
		return f.availability(t, "a").Protection
	}
	general, hd := firstKey.Keys[0], forTracks("hd", secondKey.Keys[0])
	shared := protect(general, hd)
	assert.Len(t, f.mustTitle(t, "a").Keys, 3)
	assert.Equal(t, shared, protect(general, hd, forTracks("uhd", hd)))

	own := protect(general, hd, withUHD.Keys[1])
	assert.NotEqual(t, shared, own)
	assert.Equal(t, own, protect(general, hd, withUHD.Keys[1]), "a repeat")
	listed := f.mustTitle(t, "a").Keys[3]
	assert.Equal(t, []string{"uhd", withUHD.Keys[1].KID}, []string{listed.Tracks, listed.KID})
}

func TestThreeKeysFromAKeyServerStayUntilNewOnesAreWanted(t *testing.T) {
	f := newFollower(t)
	f.mustImport(t, twoTitles)
	var asked []cpix.UsageRule
	how := keyServer(t, &cpixtest.Server{Spoil: func(d *cpix.Document) { asked = d.Rules }})
	protect := func() { require.NoError(t, f.client.Protect(t.Context(), []string{"a"}, how)) }
	protect()

	// The last release stored the same, but for the fourth key.
	vault := drm.NewVault(f.leader)
	keys, err := vault.Unwrap(f.availability(t, "a").Protection)
	require.NoError(t, err)
	delete(keys.Sets[0].Keys, drm.UHD)
	keys.Sets[0] = drm.NewSet(keys.Sets[0].Scheme, keys.Sets[0].Keys).ClassedBySize()
	older, err := vault.Wrap(keys)
	require.NoError(t, err)
	_, err = f.Commit(t.Context(), ledger.Command{Since: f.leader.Applied(), Edits: []ledger.Edit{{ID: "a", Protection: &older}}})
	require.NoError(t, err)

	protect()
	how.CPIX.URL += "?token=rotated"
	protect()
	assert.Equal(t, older, f.availability(t, "a").Protection)
	require.Len(t, asked, 3, "the account is confirmed as the keys were asked for")
	assert.Zero(t, asked[2].Video.MaxPixels)

	how.CPIX.NewKeys = true
	protect()
	assert.Len(t, f.mustTitle(t, "a").Keys, 4)
}

// newVendor has two accounts. The secrets "trial" and "rotated" lead to one, and "live" to the other.
func newVendor(t *testing.T) *httptest.Server {
	trial, live := new(cpixtest.Server), new(cpixtest.Server)
	vendor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		account := map[string]*cpixtest.Server{"trial": trial, "rotated": trial, "live": live}[r.Header.Get("X-Api-Key")]
		r.Header.Del("X-Api-Key")
		account.ServeHTTP(w, r)
	}))
	t.Cleanup(vendor.Close)
	return vendor
}

func TestAListingWithAnotherAccountForARenamedFileIsRefused(t *testing.T) {
	s, vendor := newShelf(t, map[string]string{"/library/a.mp4": "film"}), newVendor(t)
	as := func(secret string) api.Catalog {
		return api.Catalog{Protect: &api.Protect{CPIX: &api.KeyServer{URL: vendor.URL, Headers: map[string]string{"X-Api-Key": secret}}}}
	}
	s.must(as("trial"), s.scan("/library/"))
	s.rename("/a.", "/b.")
	for range 2 { // before the title has moved, and after
		_, err := s.try(as("live"), s.scan("/library/"))
		requireRefusal(t, err, http.StatusConflict, "another account's")
		s.must(as("rotated"), s.scan("/library/"))
	}
}

func TestAnAccountThatDiffersOnlyInItsSecretIsNotTakenForTheSame(t *testing.T) {
	f, vendor := newFollower(t), newVendor(t)
	f.mustImport(t, twoTitles)
	protectAs := func(secret string, newKeys bool) error {
		server := &api.KeyServer{URL: vendor.URL, Headers: map[string]string{"X-Api-Key": secret}, NewKeys: newKeys}
		return f.client.Protect(t.Context(), []string{"a"}, api.Protect{CPIX: server})
	}
	require.NoError(t, protectAs("trial", false))
	first := f.mustTitle(t, "a").Keys
	require.NoError(t, protectAs("rotated", false))
	requireRefusal(t, protectAs("live", false), http.StatusFailedDependency, "--new-keys")
	require.Equal(t, first, f.mustTitle(t, "a").Keys)

	require.NoError(t, protectAs("live", true))
	require.NotEqual(t, first, f.mustTitle(t, "a").Keys)
	vendor.Close()
	require.NoError(t, protectAs("live", false), "a plain repeat asks nobody")
}
