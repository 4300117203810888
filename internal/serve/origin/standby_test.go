package origin

import (
	"net/http"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/media"
)

func TestStandbyRungsAreListedOnlyWhenSlotsAreShort(t *testing.T) {
	w := newWorldWithTickets(t)
	plan := &w.titles["film"].Plan
	plan.Listed = append(slices.Clone(plan.Tracks()),
		media.Track{Rendition: media.RLite, Price: 1, Standby: true},
		media.Track{Rendition: media.RSource, Price: 1, Standby: true, Copied: true})
	offered := func() (rungs []string) {
		reply := w.get(filmsMaster)
		if reply.Code == http.StatusFound {
			reply = w.get(resolve(t, filmsMaster, reply.Header().Get("Location")))
		}
		for _, found := range regexp.MustCompile(`(\w+)/index\.m3u8`).FindAllStringSubmatch(reply.Body.String(), -1) {
			rungs = append(rungs, found[1])
		}
		return rungs
	}
	assert.Equal(t, []string{"720p", "360p", "480p", "1080p"}, offered())
	w.rungsCut = 3
	assert.Equal(t, []string{"360p", "source"}, offered())
	w.lite = true
	assert.Equal(t, []string{"lite", "source"}, offered())
}

func TestAColdStartOfADearMasterHasItsLowestRungListedFirst(t *testing.T) {
	w := newWorldWithTickets(t)
	plan := &w.titles["film"].Plan
	plan.Listed = slices.Clone(plan.Tracks())
	plan.Listed[0].Price = media.SegmentLength
	listedFirst := func(position string) string {
		return regexp.MustCompile(`(\w+)/index\.m3u8`).FindStringSubmatch(w.get(filmsMaster + "?t=" + position).Body.String())[1]
	}
	w.save(segment(10), 1)
	assert.Equal(t, "720p", listedFirst("41"))
	assert.Equal(t, "360p", listedFirst("81"))

	w.begun = nil
	w.get(filmsMaster, "User-Agent", "Mozilla/5.0")
	assert.Empty(t, w.begun, "a viewer who has given no position may resume")
}

func TestAViewerOfDASHIsAdmittedAsUnsteered(t *testing.T) {
	w := newWorldWithTickets(t)
	w.get(filmsMaster)
	w.get("/titles/film/manifest.mpd")
	assert.Equal(t, []bool{false, true}, []bool{w.visitors[0].Unsteered, w.visitors[1].Unsteered})
}
