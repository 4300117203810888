package origin

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

func TestAFloorIsTheLowestRungThatMeetsItOrTheHighestAllowed(t *testing.T) {
	w := newWorld(t)
	w.ticketKey = []byte("key")
	for terms, want := range map[signing.Terms][2]int{ // the tiers, and the height
		{}:                                  {0, 0},
		{MinHeight: 100, LowPriority: true}: {1, 360},
		{MinHeight: 481}:                    {3, 720},
		{MinHeight: 720}:                    {3, 720},
		{MinHeight: 2160}:                   {4, 1080},
		{MinHeight: 500, MaxHeight: 600}:    {2, 480},
	} {
		folder := w.under(terms) + "film/"
		text := w.get(folder + "master.m3u8").Header().Get(ticket.Header)
		visitor := w.visitors[len(w.visitors)-1]
		w.get(folder + "steering.json?v=" + text)
		require.Equal(t, want, [2]int{visitor.LeastRungs, w.polled.Floor}, terms)
		require.Equal(t, []bool{terms.LowPriority, terms.LowPriority}, []bool{visitor.LowPriority, w.polled.LowPriority})
	}
}

func TestNobodyIsAdmittedBelowTheFloor(t *testing.T) {
	w := newWorld(t)
	w.ticketKey, w.rungsCut = []byte("key"), 2
	short := w.get(w.under(signing.Terms{MinHeight: 480}) + "film/master.m3u8")
	require.Equal(t, http.StatusFound, short.Code)

	higher := w.under(signing.Terms{MinHeight: 720}) + "film/manifest.mpd?v=" + short.Header().Get(ticket.Header)
	refused := w.get(higher)
	require.Equal(t, http.StatusServiceUnavailable, refused.Code)
	require.NotEmpty(t, refused.Header().Get("Retry-After"))
	require.Zero(t, w.visitors[1].Had, "the ticket of a shorter ladder would have been honoured")
}
