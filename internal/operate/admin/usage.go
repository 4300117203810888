package admin

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/wick-cluster/wick/internal/catalog/inventory"
	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/traffic"
)

// Traffic gathers the members' counts.
type Traffic interface {
	Gather(ctx context.Context, hours int) traffic.Summary
	LastPlays(ctx context.Context, ids []media.TitleID) (last []traffic.LastPlay, missing []member.ID)
}

const diskBytesPath = "/v10/admin/disk-bytes"

func (h *titleHandler) serveSizesToPeers() {
	peer.HandleCall(h.Net, diskBytesPath, func(ctx context.Context, _ member.ID, ranges []ledger.RecordRange) (map[media.TitleID]int64, error) {
		if err := h.current(ctx); err != nil {
			return nil, err
		}
		return h.Ledger.DiskBytes(ctx, ranges)
	})
}

// sizePeers lists the nodes that can help to add up the ledger. It spares the coordinator.
func (h *titleHandler) sizePeers() (peers []inventory.Peer) {
	view := h.Coordinator.View()
	for _, m := range h.Consensus.Members() {
		if m.ID == h.Self || m.ID == view.Coordinator || !view.Up.Has(m.ID) || !h.Ledger.Upgraded() {
			continue
		}
		peers = append(peers, func(ctx context.Context, ranges []ledger.RecordRange) (sizes map[media.TitleID]int64, _ error) {
			err := h.Net.Call(ctx, m.ID, diskBytesPath, ranges, &sizes)
			return sizes, err
		})
	}
	return peers
}

func asksForUsage(r *http.Request) bool { return r.URL.Query().Get("usage") == "1" }

// usageOf also names the nodes whose plays it lacks.
func (h *titleHandler) usageOf(ctx context.Context, titles ...*media.Title) (_ []api.Usage, unreached []string, _ error) {
	usage, err := inventory.Measure(ctx, h.Ledger, titles)
	if err != nil {
		return nil, nil, err
	}
	ids := make([]media.TitleID, len(titles))
	for i, title := range titles {
		ids[i] = title.ID
	}
	plays, missing := h.Traffic.LastPlays(ctx, ids)
	for i := range usage {
		usage[i].LastPlayed = plays[i].Any
	}
	return usage, nodeNames(missing), nil
}

// describeAll fills in a page.
func (h *titleHandler) describeAll(r *http.Request, page api.TitlePage, titles []*media.Title) (api.TitlePage, error) {
	page.Titles = make([]api.Title, len(titles))
	for i, title := range titles {
		page.Titles[i] = describe(title)
	}
	if !asksForUsage(r) {
		return page, nil
	}
	usage, unreached, err := h.usageOf(r.Context(), titles...)
	for i := range usage {
		describeSource(&page.Titles[i], titles[i])
		page.Titles[i].Usage = &usage[i]
	}
	page.Unreached = unreached
	return page, err
}

func (h *statusHandler) traffic(r *http.Request) (api.Traffic, error) {
	hours := 24
	if text := r.URL.Query().Get("hours"); text != "" {
		var err error
		hours, err = strconv.Atoi(text)
		if err != nil || hours < 1 || hours > traffic.KeptHours {
			return api.Traffic{}, refusal(http.StatusBadRequest, "hours must be from 1 to %d, which is all that the nodes keep", traffic.KeptHours)
		}
	}
	summary, now := h.Traffic.Gather(r.Context(), hours), time.Now().UTC()
	period := func(c traffic.Counts, from time.Time, length time.Duration) api.Period {
		seconds := max(1, min(length, now.Sub(from)).Seconds())
		return api.Period{From: from, Seconds: seconds, Viewers: c.Video.Seconds() / seconds, SentBytes: c.Sent, SourceBytes: c.Read}
	}
	reply := api.Traffic{Now: period(summary.Recent, now.Add(-traffic.RecentSpan), traffic.RecentSpan), Unreached: nodeNames(summary.Missing)}
	for i, counts := range summary.Hours {
		reply.Hours = append(reply.Hours, period(counts, summary.First.Add(time.Duration(i)*time.Hour), time.Hour))
	}
	return reply, nil
}

func nodeNames(nodes []member.ID) (names []string) {
	for _, id := range nodes {
		names = append(names, id.String())
	}
	return names
}
