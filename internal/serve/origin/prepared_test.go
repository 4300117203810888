package origin

import (
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

// fakeLadders has some forms of every title, at a tenth of a megabit for each rung and less for each later form.
type fakeLadders struct {
	forms     media.Forms
	upgrading bool
}

func (f *fakeLadders) MayExist() bool                   { return !f.upgrading }
func (f *fakeLadders) LookAhead(*media.Plan, media.Key) {}
func (f *fakeLadders) NoteLoss(media.Key)               {}

func (f *fakeLadders) InReach(title *media.Title) (ladders []offer.Prepared) {
	for _, form := range f.forms.List() {
		ladder, _ := f.Recorded(title, form)
		ladders = append(ladders, ladder)
	}
	return ladders
}

func (f *fakeLadders) Recorded(title *media.Title, form media.Form) (offer.Prepared, bool) {
	ladder := offer.Prepared{Form: form}
	for i := range title.Plan.Ladder() {
		peak := 100_000 * (i + 1) / int(form)
		ladder.Rungs = append(ladder.Rungs, offer.Bitrates{Peak: peak, Average: peak / 2})
	}
	return ladder, f.forms.Has(form)
}

func (w *world) prepare(t *testing.T, forms string) {
	var err error
	w.ladders.forms, err = media.ParseForms(forms)
	require.NoError(t, err)
}

func matches(pattern, text string) string {
	var found []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return strings.Join(found, " ")
}

func TestPreparedLaddersInTheOffer(t *testing.T) {
	const quick, slow, av1 = "720p 360p 480p 1080p", "720p-h264 360p-h264 480p-h264 1080p-h264", " 360p-av1 480p-av1 720p-av1 1080p-av1"
	for forms, want := range map[string]struct{ variants, scores, priorities string }{
		"none":     {quick, "", ""},
		"h264":     {slow, "", ""},
		"av1":      {quick + av1, "720.0 360.0 480.0 1080.0 360.2 480.2 720.2 1080.2", "1 2"},
		"h264,av1": {slow + av1, "720.1 360.1 480.1 1080.1 360.2 480.2 720.2 1080.2", "1 2"},
	} {
		w := newWorld(t)
		short := w.get("/titles/film/master-480p.m3u8").Body.String()
		w.prepare(t, forms)
		reply, manifest := w.get("/titles/film/master.m3u8?codec=h264,av1"), w.get("/titles/film/manifest.mpd?codec=h264,av1").Body.String()
		assert.Equal(t, want.variants, matches(`([\w-]+)/index.m3u8`, reply.Body.String()), forms)
		assert.Equal(t, want.scores, matches(`VIDEO-RANGE=SDR,SCORE=([\d.]+)`, reply.Body.String()), forms)
		assert.Contains(t, reply.Header().Get("Cache-Control"), "private", forms)
		assert.ElementsMatch(t, strings.Fields(want.variants), strings.Fields(matches(`Representation id="([\w-]+)"`, manifest)), forms)
		assert.Equal(t, want.priorities, matches(`selectionPriority="(\d)"`, manifest), forms)
		assert.NotContains(t, manifest, "adaptation-set-switching", "a player keeps to its codec")
		assert.Equal(t, short, w.get("/titles/film/master-480p.m3u8").Body.String(), "caches keep that")
		assert.Equal(t, strings.Contains(forms, "h264"), w.visitors[0].Prepared, forms)
	}
}

// Chromium's own player decodes AV1, but moves between the codecs of a playlist and then fails.
func TestAV1ChangesNothingForAPlayerThatDidNotAskForIt(t *testing.T) {
	for without, with := range map[string]string{"none": "av1", "h264": "h264,av1"} {
		for _, file := range []string{"master.m3u8", "manifest.mpd", "master.m3u8?codec=h264", "manifest.mpd?audio=stereo"} {
			w := newWorld(t)
			w.prepare(t, without)
			before := w.get("/titles/film/" + file).Body.String()
			require.Contains(t, before, "avc1")
			w.prepare(t, with)
			assert.Equal(t, before, w.get("/titles/film/"+file).Body.String(), file)
		}
	}
}

func TestAViewerOfAPreparedLadderGetsAllOfItWhenSlotsAreShort(t *testing.T) {
	w := newWorld(t)
	w.rungsCut = 2
	w.prepare(t, "av1")
	assert.Equal(t, http.StatusFound, w.get("/titles/film/master.m3u8").Code, "its H.264 needs slots")
	w.prepare(t, "h264")
	assert.Equal(t, "300000 100000 200000 400000", matches(`:BANDWIDTH=(\d+)`, w.get("/titles/film/master.m3u8").Body.String()))
}

func TestACapKeepsAViewerInItsForm(t *testing.T) {
	w := newWorld(t)
	w.ticketKey = []byte("key")
	prices := media.PriceList{Video: [media.Tiers]time.Duration{1, 2, 3, 4}, Lite: 1}
	w.titles["film"].Plan = media.StandInPlan(time.Minute, media.StandIn{Prices: prices})
	w.prepare(t, "h264,av1")
	for asked, want := range map[string]string{
		"1080p-h264/index.m3u8?top=480p": "480p-h264", "1080p-av1/index.m3u8?top=480p": "480p-av1", "360p-av1/index.m3u8?top=480p": "360p-av1",
		"720p-h264/index.m3u8?top=lite": "360p-h264", "720p/index.m3u8?top=360p-av1": "360p",
	} {
		assert.Equal(t, want, matches(`([\w-]+)/init.mp4`, w.get("/titles/film/viewer/"+asked).Body.String()), asked)
	}
	poll := matches(`SERVER-URI="([^"]+)"`, w.get("/titles/film/master.m3u8").Body.String())
	w.cap = wire.Cap{Capped: true, Top: media.R480}
	assert.Equal(t, `"wick";mb=210`, w.get("/titles/film/"+poll).Header().Get("CMSD-Dynamic"))
}

func TestNoPreparedTrackExistsDuringAnUpgrade(t *testing.T) {
	w := newWorld(t)
	assert.Equal(t, http.StatusOK, w.get("/titles/film/720p-h264/init.mp4").Code)
	w.ladders.upgrading = true
	assert.Equal(t, http.StatusNotFound, w.get("/titles/film/720p-h264/0.m4s").Code)
	assert.Zero(t, w.orders)
}
