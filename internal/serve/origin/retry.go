package origin

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/serve/demand"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Players ignore Retry-After. Those in browsers give up within 3 s of their first 503, and ffmpeg skips the
// segment. But all of them follow a redirect. So when load would refuse a request, it is held until the promised
// time is nearly over, and then gets a 307 to its own URL. It gets the 503 only after several of those.

const (
	// turnParameter counts the redirects that led to a request.
	turnParameter = "turn"
	// browserTurns end before the 10 s after which hls.js and Shaka abandon a request.
	browserTurns = 2
	// ffmpegTurns stay below the 8 redirects that it follows.
	ffmpegTurns = 6
)

// turn is the number of redirects that led to the request.
func (x *exchange) turn() int {
	turn, _ := strconv.Atoi(x.r.URL.Query().Get(turnParameter))
	return max(0, turn)
}

// retriesByRedirect reports whether the request should get a redirect to itself in place of a refusal.
func (x *exchange) retriesByRedirect() bool {
	switch {
	case fromFFmpeg(x.r):
		return x.turn() < ffmpegTurns
	case fromBrowser(x.r):
		return x.turn() < browserTurns
	}
	return false
}

// skipsRefused reports whether the player would go on without a segment that it was refused now.
func (x *exchange) skipsRefused() bool { return fromFFmpeg(x.r) && !x.retriesByRedirect() }

// redirectToRetry redirects a request that was refused for load or a restart to itself, if it should be.
func (x *exchange) redirectToRetry(refused *refusal) (sent bool) {
	forLoad := refused == errNoSlots || refused == errEncoding || refused == errTimeout
	passesSoon := forLoad || refused == errRestarting
	if !passesSoon || !x.retriesByRedirect() {
		return false
	}
	if forLoad {
		sleep.For(x.r.Context(), time.Until(x.arrived.Add(demand.RefuseAfter)))
	}
	query := x.r.URL.Query()
	query.Set(turnParameter, strconv.Itoa(x.turn()+1))
	x.redirectWith(http.StatusTemporaryRedirect, x.file.Name()+"?"+query.Encode())
	return true
}

// fromFFmpeg knows ffmpeg's libraries under whatever name a player such as mpv gives them: they ask for a radio
// stream's titles.
func fromFFmpeg(r *http.Request) bool {
	return strings.HasPrefix(r.UserAgent(), "Lavf/") || r.Header["Icy-Metadata"] != nil
}
