package origin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

const (
	// anyBitrate, in kbit/s, lifts a cap. Shaka keeps the last one that it was given until it gets another.
	anyBitrate = 1_000_000
	// withoutTicket is how long a player that can't be steered waits before it polls again.
	withoutTicket = time.Hour
)

var jsonType = []string{"application/json"}

// fromBrowser reports whether a request seems to come from a player in a web page.
func fromBrowser(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "Mozilla/") }

// maySteer reports whether an opening should ask its player to poll. Android's
// player would then drop the variants with surround, so only browsers are steered in such titles.
func (x *exchange) maySteer(o offer.Offer) bool {
	if x.ticket.text == "" || len(x.title.Plan.Rungs()) < 2 {
		return false
	}
	surround := slices.ContainsFunc(o.Sound, func(t offer.Track) bool { return t.Channels > 2 })
	return !surround || fromBrowser(x.r)
}

// capsToList gives every cap below an offer's top rung, if its player would lose its subtitles in a cloned pathway.
func capsToList(o offer.Offer) (caps []media.Rendition) {
	if !o.Steered || len(o.Subtitles) == 0 || !o.ForBrowser {
		return nil
	}
	top := o.Video[len(o.Video)-1].Rendition.Quick()
	for _, rung := range o.Plan.Rungs() {
		if rung.Rendition != top && rung.Rendition.Height() <= top.Height() {
			caps = append(caps, rung.Rendition)
		}
	}
	return caps
}

// capIn is the cap that a parameter of the request names. It is not signed, since a player could as well ignore it.
func (x *exchange) capIn(parameter string) wire.Cap {
	top, err := media.ParseRendition(x.r.URL.Query().Get(parameter))
	if err != nil || top.Kind() != media.Video {
		return wire.Cap{Viewer: x.ticket.Viewer}
	}
	return wire.Cap{Viewer: x.ticket.Viewer, Capped: true, Top: top.Quick()}
}

// serveSteering gives a player its cap in two ways: hls.js reads the body, and Shaka the CMSD header.
func (x *exchange) serveSteering() error {
	var next wire.Cap
	top, kilobits, ttl := "", anyBitrate, withoutTicket
	if x.ticket.text != "" {
		next = x.cfg.Demand.Steer(x.r.Context(), x.title.ID, x.withRank(x.capIn(hls.PathwayParameter)), x.ticket.Issued)
		ttl = x.cfg.Demand.PollEvery(x.title, next)
		if !next.Capped && x.r.URL.Query().Has(hls.PreparedParameter) {
			ttl = demand.SavedPollEvery
		}
	}
	if next.Capped {
		x.metrics.capped.Inc()
		tracks, err := offer.Of(x.title, x.cfg.Encoder, 0)
		if err == nil {
			err = tracks.Prepare(x.title, x.cfg.Encoder, x.steeredLadders())
		}
		if err != nil {
			return err
		}
		top, kilobits = next.Top.String(), peakUpTo(tracks, next.Top)/1000
	}
	advice := fmt.Sprintf(`"wick";mb=%d`, kilobits)
	if next.Throughput > 0 { // Shaka takes the mean of this and its own estimate, in which wick's waits count
		advice += fmt.Sprintf(";etp=%d", next.Throughput/1000)
	}
	x.w.Header().Set("CMSD-Dynamic", advice)
	listed := x.r.URL.Query().Has(hls.ListedParameter)
	x.send(newFile(jsonType, revalidate, hls.SteeringManifest(top, listed, ttl)))
	return nil
}

// peakUpTo is a bandwidth that allows the rungs up to a cap, or else the lowest, with stereo.
func peakUpTo(o offer.Offer, top media.Rendition) int {
	video, audio := o.Video[0].Bandwidth, 0
	for _, rung := range o.Video {
		if rung.Rendition.Height() <= top.Height() {
			video = max(video, rung.Bandwidth)
		}
	}
	for _, t := range o.Sound {
		if t.Channels <= 2 {
			audio = max(audio, t.Bandwidth)
		}
	}
	return (video + audio) * 21 / 20 // encryption adds a little
}

// applyCap turns the request for a rung's playlist into one for its viewer's cap, if that is lower.
// It gives the URL of that rung's folder, relative to the playlist.
func (x *exchange) applyCap() (folder string) {
	asked, limit := x.title.Plan.Track(x.file.Key.Rendition), x.capIn(hls.TopParameter)
	top := x.title.Plan.Whole().Track(limit.Top)
	if form := asked.Rendition.Form(); top != nil && form != media.Quick { // a viewer keeps to its form
		top = cmp.Or(x.title.Plan.Whole().Track(limit.Top.In(form)), x.title.Plan.CheapestIn(form))
	}
	if !limit.Capped || top == nil || asked.Rendition.Kind() != media.Video {
		return hls.SegmentFolder(asked.Rendition)
	}
	if asked.Copied || asked.Rendition.Height() <= top.Rendition.Height() {
		return hls.SegmentFolder(asked.Rendition)
	}
	x.title = x.title.OfTrack(top.Rendition)
	x.file.Key = x.title.Key(top.Rendition, 0)
	return "../../" + offer.Tagged(offer.FolderOf(x.file.Key.Title), x.keys) + top.Rendition.String() + "/"
}
