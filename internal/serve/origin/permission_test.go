package origin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

func (w *world) restrict(a media.Availability) {
	film := *w.titles["film"]
	film.Availability = a
	w.titles["film"] = &film
}

func TestARequestThatWaitedIsAnsweredAsAFreshOne(t *testing.T) {
	inAMinute := func() time.Time { return time.Now().Add(time.Minute) }
	takedowns := map[string]func(*world){
		"a withdrawal":   func(w *world) { w.restrict(media.Availability{Withdrawn: true}) },
		"an embargo":     func(w *world) { w.restrict(media.Availability{From: media.DateOf(inAMinute())}) },
		"an expiry":      func(w *world) { w.restrict(media.Availability{Until: media.DateOf(inAMinute())}) },
		"a deletion":     func(w *world) { delete(w.titles, "film") },
		"a revoked key":  func(w *world) { w.ring = signing.Keyring{{ID: "0000000b", Secret: []byte("b")}} },
		"a retiring key": func(w *world) { w.ring[0].Retires = inAMinute() },
	}
	waits := map[string]func(w *world, meanwhile func()){
		"720p/3.m4s":  func(w *world, meanwhile func()) { w.onFetch = meanwhile },
		"master.m3u8": func(w *world, meanwhile func()) { w.onAdmit = meanwhile },
		"720p/index.m3u8": func(w *world, meanwhile func()) { // at a node that has yet to hear of the title
			delete(w.titles, "film")
			w.onBarrier = func() { w.addTitle("film"); meanwhile() }
		},
	}
	for name, takeDown := range takedowns {
		for file, wait := range waits {
			t.Run(name+" "+file, func(t *testing.T) {
				inWorld(t, func(t *testing.T, w *world) {
					path := strings.Replace(w.ring.Sign("film", time.Now().Add(time.Hour)), "master.m3u8", file, 1)
					wait(w, func() { takeDown(w) })
					held := w.get(path)
					fresh := w.get(path)
					require.Equal(t, fresh.Code, held.Code)
					require.Equal(t, fresh.Header()["Cache-Control"], held.Header()["Cache-Control"])
				})
			})
		}
	}
}

func TestADistantExpiryLengthensNoCaching(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.restrict(media.Availability{Until: media.DateOf(time.Now().AddDate(8, 0, 0))})
		header := w.get(third).Header()
		require.Contains(t, header.Get("Cache-Control"), "max-age=31536000,")
		require.Equal(t, time.Now().Add(365*24*time.Hour).UTC().Format(http.TimeFormat), header.Get("Expires"))
	})
}
