package origin

// An origin guesses which segments a new viewer is about to ask for, so that they are made while its playlists travel:
//
//   - At the multivariant playlist or the manifest: the audio, and the rung with which most players begin.
//     The coordinator learns which apps begin with another.
//   - At a rung's playlist: the same position in that rung.
//   - With the first segment: the second in the top rung, to which web players leap if their line is fast.

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/dispatch/wire"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/serve/hls"
	"github.com/wick-cluster/wick/internal/serve/offer"
)

const (
	// positionParameter has the second at which a viewer will begin, in the query of a multivariant playlist or a manifest.
	positionParameter = "t"
	// firstDASHBitrate is the most that dash.js begins with, before it has measured its line.
	firstDASHBitrate = 1_000_000
)

// nativePlayers are how the User-Agents of the usual players outside browsers begin.
var nativePlayers = []string{"AppleCoreMedia/", "Dalvik/", "Roku/"}

// fromPlayer tells a player from a monitor or a script, which reads playlists and may fetch nothing.
func fromPlayer(r *http.Request) bool {
	return fromBrowser(r) || slices.ContainsFunc(nativePlayers, func(name string) bool { return strings.HasPrefix(r.UserAgent(), name) })
}

// guessFirstSegments is for a viewer who was just admitted.
func (x *exchange) guessFirstSegments(o offer.Offer) {
	index, known := x.firstIndex()
	tooDearToMiss := x.title.Plan.StartsSlowly() && !x.r.URL.Query().Has(positionParameter)
	if !known || tooDearToMiss {
		return
	}
	video := wire.Guess{Key: x.title.Key(x.firstRung(o).Rendition, index)}
	if !o.LowestFirst {
		video.Player = x.playerHash()
	}
	x.guess(video)
	for _, t := range o.Sound {
		if t.Default {
			x.guess(wire.Guess{Key: x.title.Key(t.Rendition, index)})
		}
	}
}

// firstIndex is that of the segment at the position that the viewer's app has given. Without one, most players begin at 0.
func (x *exchange) firstIndex() (index uint32, known bool) {
	query, plan := x.r.URL.Query(), &x.title.Plan
	if !query.Has(positionParameter) {
		return 0, fromPlayer(x.r)
	}
	seconds, err := strconv.ParseFloat(query.Get(positionParameter), 64)
	inTitle := err == nil && seconds >= 0 && seconds < plan.Length().Seconds()
	if !inTitle {
		return 0, false
	}
	return uint32(seconds / plan.Time(plan.SegmentFrames).Seconds()), true
}

// startsSlowly reports whether a viewer's first segment would have to be made from a master that is dear to decode.
func (x *exchange) startsSlowly(o offer.Offer) bool {
	index, known := x.firstIndex()
	if !known || !x.title.Plan.StartsSlowly() {
		return false
	}
	_, saved, err := x.cfg.Ledger.Record(x.title.Key(x.firstRung(o).Rendition, index))
	return err == nil && !saved
}

func (x *exchange) firstRung(o offer.Offer) offer.Track {
	if x.file.Kind != hls.Manifest {
		return o.Video[hls.FirstListed(o)]
	}
	first := o.Video[0]
	for _, rung := range o.Video {
		if rung.Bandwidth <= firstDASHBitrate {
			first = rung
		}
	}
	return first
}

// guessChosenRung is for the request for a viewer's own media playlist.
func (x *exchange) guessChosenRung() {
	if x.file.Key.Rendition.Kind() == media.Video && fromPlayer(x.r) {
		x.guess(wire.Guess{Key: x.file.Key, RungOnly: true})
	}
}

// guessSecondSegment is for the reply that starts a viewer's playback. Lookahead makes the next segment in that
// reply's own rung.
func (x *exchange) guessSecondSegment(first media.Key) {
	if first.Rendition.Kind() != media.Video || first.Rendition.IsPrepared() || !fromBrowser(x.r) || !x.isNewViewer() {
		return
	}
	tracks, err := x.offer(0)
	if err != nil || x.title.Plan.Shortens(x.ticket.Tiers) || first.Index+1 == x.title.Plan.Segments() {
		return
	}
	top := tracks.Video[len(tracks.Video)-1].Rendition
	if top != first.Rendition {
		x.guess(wire.Guess{Key: x.title.Key(top, first.Index+1)})
	}
}

func (x *exchange) guess(g wire.Guess) {
	if x.isNewViewer() {
		g.Viewer = x.ticket.Viewer
		x.cfg.Demand.Guess(x.title.Plan.Whole(), g)
	}
}

func (x *exchange) isNewViewer() bool {
	return x.r.Method == http.MethodGet && demand.IsFresh(x.arrived, x.ticket.Issued)
}

// playerHash is alike for the viewers of one app, in one browser and one format.
func (x *exchange) playerHash() uint32 {
	return crc32.ChecksumIEEE(fmt.Append(nil, x.r.UserAgent(), x.r.Header["Origin"], x.file.Kind))
}
