package origin

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/cenc"
	"github.com/wick-cluster/wick/internal/encode/fmp4"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

var (
	clearSample  = bytes.Repeat([]byte("a clear sample. "), 4000)
	clearSegment = fmp4.Fragment(1, fmp4.Run{Track: fmp4.SoleTrack, Samples: []fmp4.Sample{{Data: clearSample}}})
)

// protectable is a world whose files are real MP4, and whose first segment is saved.
type protectable struct {
	*world
	wrapping ledger.Setting
}

func newProtectable(t *testing.T) *protectable {
	p := &protectable{wrapping: drm.NewWrappingKey()}
	p.world = newWorld(t, func(cfg *Config) { cfg.Vault, cfg.Copies, cfg.Encoder = drm.NewVault(p), p, p })
	p.records[segment(0)] = ledger.Record{Digest: media.Sum(clearSegment), Size: uint32(len(clearSegment)), Holders: []member.ID{1}}
	return p
}

func (p *protectable) Setting(name string) ([]byte, bool) {
	return p.wrapping.Value, name == p.wrapping.Name
}
func (p *protectable) Settings(string) []ledger.Setting { return []ledger.Setting{p.wrapping} }

func (*protectable) Init(*media.Plan, media.Rendition) ([]byte, error) {
	return fmp4.Audio{Rate: 48000}.CMAF(), nil
}

func (p *protectable) Read(context.Context, media.Key, ledger.Record, func()) (*buffer.Buffer, error) {
	p.onFetch()
	return buffer.Of(clearSegment), nil
}

// protect gives "film" a key for HD, one for UHD and one for the rest, and returns its folder under each scheme.
func (p *protectable) protect(t *testing.T, secret byte, schemes ...cenc.Scheme) (folders []string) {
	var protection drm.Protection
	for _, scheme := range schemes {
		key := func(id byte) *drm.Key {
			content := cenc.Key{ID: cenc.KeyID{id}, Secret: cenc.Secret{id, secret}}
			return &drm.Key{Content: content, Signals: []drm.Signal{drm.Widevine.Signal(scheme, content)}}
		}
		set := drm.NewSet(scheme, map[drm.Class]*drm.Key{drm.Audio: key(1), drm.SD: key(1), drm.HD: key(2), drm.UHD: key(3)})
		protection.Sets, folders = append(protection.Sets, set), append(folders, "film~"+set.Tag)
	}
	wrapped, err := p.cfg.Vault.Wrap(&protection)
	require.NoError(t, err)
	title := *p.titles["film"]
	title.Protection = wrapped
	p.titles["film"] = &title
	return folders
}

func TestAProtectedTitleAnswersOnlyUnderItsPresentKeys(t *testing.T) {
	w := newProtectable(t)
	files := []string{"master-360p.m3u8", "based-manifest-360p.mpd", "720p/index.m3u8", "viewer/720p/index.m3u8", "720p/init.mp4", "720p/0.m4s"}
	answers := func(folder string, status int) {
		t.Helper()
		for _, file := range files {
			assert.Equal(t, status, w.get("/titles/"+folder+"/"+file).Code, file)
		}
	}
	answers("film", http.StatusOK)
	first := w.protect(t, 1, cenc.CBCS)[0]
	answers("film", http.StatusNotFound)
	answers(first, http.StatusOK)
	second := w.protect(t, 2, cenc.CBCS)[0]
	answers(first, http.StatusNotFound)
	answers(second, http.StatusOK)
	w.addTitle("film")
	answers(second, http.StatusNotFound)
}

func TestEachFormatLeadsToItsScheme(t *testing.T) {
	w := newProtectable(t)
	folders := w.protect(t, 1, cenc.CBCS, cenc.CENC)
	master := w.get("/titles/film/master.m3u8").Body.String()
	assert.Contains(t, master, "\n../"+folders[0]+"/720p/index.m3u8")
	assert.Equal(t, 2, bytes.Count([]byte(master), []byte("#EXT-X-SESSION-KEY:METHOD=SAMPLE-AES,")))
	assert.Regexp(t, `#EXT-X-KEY:METHOD=SAMPLE-AES,.*KEYID=0x01.*\n#EXT-X-MAP`, w.get("/titles/"+folders[0]+"/480p/index.m3u8").Body.String())
	assert.Regexp(t, `#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,.*KEYID=0x02`, w.get("/titles/"+folders[1]+"/720p/index.m3u8").Body.String())

	manifest := w.get("/titles/film/manifest.mpd").Body.String()
	for _, part := range []string{
		`xmlns:cenc="urn:mpeg:cenc:2013"`, `value="cenc" cenc:default_KID="01000000-`, `cenc:default_KID="02000000-`,
		`adaptation-set-switching:2016" value="0"`, `initialization="../` + folders[1] + "/",
	} {
		assert.Contains(t, manifest, part)
	}
	w.rungsCut = 3
	assert.Equal(t, "../"+folders[0]+"/master-360p.m3u8", w.get("/titles/film/master.m3u8").Header().Get("Location"))
}

func TestASegmentIsEncryptedAlikeOnEveryNode(t *testing.T) {
	w, other := newProtectable(t), newProtectable(t)
	tags := map[string]bool{w.get("/titles/film/720p/0.m4s").Header().Get("ETag"): true}
	other.protect(t, 1, cenc.CBCS, cenc.CENC)
	for _, folder := range w.protect(t, 1, cenc.CBCS, cenc.CENC) {
		path := "/titles/" + folder + "/720p/0.m4s"
		whole, part := w.get(path), other.get(path, "Range", "bytes=100-")
		require.Equal(t, strconv.Itoa(whole.Body.Len()), whole.Header().Get("Content-Length"))
		require.Greater(t, whole.Body.Len(), len(clearSegment))
		assert.False(t, bytes.Contains(whole.Body.Bytes(), clearSample[:16]))
		assert.True(t, bytes.Equal(whole.Body.Bytes()[100:], part.Body.Bytes()))
		assert.Equal(t, whole.Header().Get("ETag"), part.Header().Get("ETag"))
		tags[whole.Header().Get("ETag")] = true
	}
	assert.Len(t, tags, 3)
	assert.Zero(t, w.orders)
}

func TestARequestThatWaitedGetsNothingClearOnceItsTitleIsProtected(t *testing.T) {
	w := newProtectable(t)
	w.onFetch = func() { w.protect(t, 1, cenc.CBCS) }
	assert.Equal(t, http.StatusNotFound, w.get("/titles/film/720p/0.m4s").Code)
}

func TestATitleWhoseKeysCannotBeReadStaysClosed(t *testing.T) {
	w := newProtectable(t)
	w.protect(t, 1, cenc.CBCS)
	w.wrapping = drm.NewWrappingKey()
	for _, path := range []string{"/titles/film/master.m3u8", "/titles/film/720p/0.m4s"} {
		reply := w.get(path)
		assert.Equal(t, http.StatusInternalServerError, reply.Code)
		assert.Contains(t, reply.Body.String(), "wick catalog protect")
	}
}

func TestEveryFormOfARungAbove1080pHasTheKeyOfUHD(t *testing.T) {
	w := newProtectable(t)
	w.titles["film"].Plan.Listed = []media.Track{{Rendition: media.R1080}, {Rendition: media.R2160}}
	w.prepare(t, "h264,av1")
	folder := "/titles/" + w.protect(t, 1, cenc.CBCS)[0] + "/"
	for rung, id := range map[string]byte{"1080p": 2, "2160p": 3} {
		for _, form := range []string{"", "-h264", "-av1"} {
			playlist, init := w.get(folder+rung+form+"/index.m3u8"), w.get(folder+rung+form+"/init.mp4")
			assert.Contains(t, playlist.Body.String(), fmt.Sprintf("KEYID=0x%02X", id), rung+form)
			assert.True(t, bytes.Contains(init.Body.Bytes(), (&drm.Key{Content: cenc.Key{ID: cenc.KeyID{id}}}).PSSH()), rung+form)
		}
	}
	assert.Contains(t, w.get("/titles/film/master.m3u8").Body.String(), "KEYID=0x03")
	assert.Equal(t, "02 03 02 03", matches(`default_KID="(0[23])`, w.get("/titles/film/manifest.mpd?codec=h264,av1").Body.String()), "a set for each codec and key")
}
