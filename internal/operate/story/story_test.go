package story

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer/peertest"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
	"github.com/wick-cluster/wick/internal/serve/ticket"
)

type entry = accesslog.Entry

// at completes a request for a file of one title, so many seconds into a viewing.
func at(second int, file string, e entry) entry {
	e.Time, e.Node, e.Path = time.Unix(1e9+int64(second), 0).UTC(), "n1", "/titles/film/"+file
	return e
}

func TestExplain(t *testing.T) {
	const notYet = "the segment is still being encoded"
	for name, c := range map[string]struct {
		requests []entry
		want     []string
	}{
		"a wait that the buffer covers is no finding": {
			requests: []entry{at(0, "720p/5.m4s", entry{Start: "cold", Buffer: 20000, Wait: 6000, Queue: 5000, Encode: 1000})},
		},
		"without a stated buffer, a wait counts by when its segment would play": {
			[]entry{
				at(0, "720p/10.m4s", entry{Start: "warm", Begins: true}),
				at(1, "720p/15.m4s", entry{Start: "cold", Wait: 15000, Queue: 14000, Encode: 1000}),
				at(16, "720p/16.m4s", entry{Start: "cold", Wait: 11000, Queue: 10000, Encode: 1000}),
				at(27, "720p/17.m4s", entry{Start: "cold", Wait: 3000, Queue: 2000, Encode: 1000}),
				at(500, "720p/18.m4s", entry{Start: "warm", Wait: 2}),
			},
			[]string{
				"node: A warm start at 720p/10.m4s took 0 ms: it was answered at once.",
				"queue: 720p/16.m4s took 11.0 s: 10.0 s waiting for a free slot. Unless the viewer had paused, it came about 3.0 s too late.",
			},
		},
		"a wait for admission": {
			[]entry{at(0, "master.m3u8", entry{Wait: 1100})},
			[]string{"admission: The viewer waited 1.1 s to be admitted at master.m3u8."},
		},
		"an encode that began earlier counts only from the request": {
			[]entry{at(0, "720p/0.m4s", entry{Start: "cold", Begins: true, Wait: 500, Queue: 9000, Encode: 1000, Copy: 100})},
			[]string{"encode: A cold start at 720p/0.m4s took 500 ms: 400 ms to encode it, 100 ms to store its copies."},
		},
		"a start counts from its first attempt, on any rung": {
			[]entry{
				at(0, "720p/9.m4s", entry{Start: "cold", Begins: true, Wait: 2800, Reason: "encoding", Message: notYet}),
				at(3, "720p/9.m4s", entry{Start: "cold", Begins: true, Wait: 2800, Reason: "encoding", Message: notYet}),
				at(6, "360p/9.m4s", entry{Start: "cold", Begins: true, Wait: 1000, Queue: 6000, Encode: 1000}),
			},
			[]string{
				"encoding: n1 refused 720p/9.m4s, and 1 such refusal followed in 5.8 s: the segment is still being encoded.",
				"queue: A cold start at 360p/9.m4s took 7.0 s, in 3 attempts: 6.0 s waiting for a free slot, 1.0 s to encode it.",
			},
		},
		"a stall is put down to the slow request before it": {
			[]entry{
				at(0, "720p/5.m4s", entry{Start: "warm", Buffer: 2000, Late: true, Wait: 2, Send: 7000}),
				at(7, "360p/6.m4s", entry{Start: "warm", Starved: true, Wait: 2}),
			},
			[]string{
				"send: 720p/5.m4s took 7.0 s, and the player had 2.0 s left: 7.0 s to send it to the player or its CDN.",
				"send: The player stalled, after 720p/5.m4s took 7.0 s: 7.0 s to send it to the player or its CDN.",
			},
		},
		"and not to an old one, or to another viewer's": {
			[]entry{
				at(0, "720p/5.m4s", entry{Start: "warm", Wait: 3000}),
				at(38, "720p/1.m4s", entry{Viewer: "other", Start: "warm", Wait: 1500}),
				at(40, "720p/15.m4s", entry{Start: "warm", Starved: true}),
			},
			[]string{"elsewhere: The player stalled, though no logged request was slow. Look at the CDN, the network or the device."},
		},
	} {
		var got []string
		for _, f := range Explain(c.requests) {
			got = append(got, f.Cause+": "+f.Text)
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestAnyOfAViewersNamesGathersAllItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := peertest.InMemory(t, 3)
		text := ticket.Key("key").Sign(ticket.Ticket{Viewer: 0xabc}, "film")
		const viewer = "000000000abc"
		var logs *Logs
		for i, requests := range [][]entry{
			{at(9, "720p/0.m4s", entry{Viewer: viewer, Late: true})},
			{at(0, "master.m3u8", entry{Session: "tv", Reason: "door"}), at(1, "720p/0.m4s", entry{Viewer: "other", Address: "2001:db8::"})},
			{at(5, "master.m3u8", entry{Session: "tv", Viewer: viewer})},
		} {
			id := member.ID(i + 1)
			log := accesslog.New(accesslog.Config{Dir: t.TempDir(), Node: id.String(), Bytes: 1 << 20, Free: func() uint64 { return 1 << 40 }})
			for _, r := range requests {
				log.Add(&r)
			}
			logs = New(nodes.Net(id), log)
		}
		nodesOf := func(name string) (nodes []string) {
			for _, r := range logs.Story(t.Context(), name).Requests {
				nodes = append(nodes, r.Node)
			}
			return nodes
		}
		for _, name := range []string{viewer, "tv", text, "https://cdn.example/titles/film/720p/0.m4s?v=" + text} {
			require.Equal(t, []string{"n2", "n3", "n1"}, nodesOf(name), name)
		}
		require.Equal(t, []string{"n2"}, nodesOf("2001:db8::17"))
		require.Empty(t, nodesOf("t"))
		require.Equal(t, []api.TroubledViewer{
			{Viewer: viewer, Title: "film", Last: at(9, "", entry{}).Time, Late: 1},
			{Viewer: "tv", Title: "film", Last: at(0, "", entry{}).Time, Refusals: 1},
		}, logs.Troubled(t.Context()).Viewers)

		nodes.Partition(1)
		told := logs.Story(t.Context(), viewer)
		require.Len(t, told.Requests, 2)
		require.Equal(t, []string{"No answer came from n1."}, told.Gaps)
	})
}
