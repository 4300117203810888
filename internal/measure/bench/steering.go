package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Viewers obey HLS Content Steering as hls.js does. They poll the steering manifest, and add the parameters of its
// first pathway to the URLs of their media playlists. Such a playlist may list the segments of a cheaper rung.
// A poll that fails changes nothing, and is tried again at another node.

const (
	ticketParameter = "v"
	steeringTimeout = 10 * time.Second
	steeringRetry   = 4 * time.Second // until a reply has given a TTL
)

type steeringManifest struct {
	throughput int64 // from the reply's CMSD, in bits a second

	TTL      float64  `json:"TTL"`
	Reload   string   `json:"RELOAD-URI"`
	Priority []string `json:"PATHWAY-PRIORITY"`
	Clones   []struct {
		ID          string `json:"ID"`
		Replacement struct {
			Parameters map[string]string `json:"PARAMS"`
		} `json:"URI-REPLACEMENT"`
	} `json:"PATHWAY-CLONES"`
}

// query is what the preferred pathway adds to a playlist's URL.
func (m *steeringManifest) query() string {
	query := url.Values{}
	for _, clone := range m.Clones {
		if len(m.Priority) == 0 || clone.ID != m.Priority[0] {
			continue
		}
		for name, value := range clone.Replacement.Parameters {
			query.Set(name, value)
		}
	}
	return query.Encode()
}

// followSteering keeps the viewer's pathway current until ctx ends.
func (l *lane) followSteering(ctx context.Context, master document) {
	at, err := master.base.Parse(master.Steering)
	pause := steeringRetry
	var pathways []string
	for err == nil {
		if len(pathways) > 0 { // as players do, so that a new coordinator learns their caps
			query := at.Query()
			query.Set("_HLS_pathway", pathways[0])
			at.RawQuery = query.Encode()
		}
		manifest, pollErr := l.pollSteering(ctx, at.RequestURI())
		if pollErr == nil {
			l.pathway.Store(manifest.query())
			l.advised.Store(manifest.throughput)
			pathways = manifest.Priority
			pause = max(time.Second, seconds(manifest.TTL))
			at, err = at.Parse(manifest.Reload)
		} else {
			l.node = cmp.Or(l.balancer.front, l.balancer.other(l.node))
		}
		if !sleep.For(ctx, pause) {
			return
		}
	}
}

func (l *lane) pollSteering(ctx context.Context, path string) (manifest steeringManifest, _ error) {
	l.asked = time.Now()
	ctx, cancel := context.WithTimeout(ctx, steeringTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, l.node.url+path, nil)
	if err != nil {
		return manifest, err
	}
	resp, release, err := l.send(req)
	if err != nil {
		return manifest, err
	}
	defer release()
	defer resp.Body.Close()
	if ctx.Err() != nil { // as in try
		return manifest, ctx.Err()
	}
	if resp.StatusCode != http.StatusOK {
		return manifest, l.readRefusal(request{path: path}, resp)
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, playlist.MaxSize))
	if err != nil {
		return manifest, err
	}
	if caching := resp.Header.Get("Cache-Control"); !strings.Contains(caching, "private") && !strings.Contains(caching, "no-store") {
		return manifest, l.fault(record.BadSteering, path, fmt.Sprintf("Cache-Control %.100q", caching))
	}
	if err := json.Unmarshal(body, &manifest); err != nil {
		return manifest, l.fault(record.BadSteering, path, err.Error())
	}
	manifest.throughput = estimatedThroughput(resp.Header.Get("CMSD-Dynamic"))
	return manifest, nil
}

// estimatedThroughput is 0 if the header has none.
func estimatedThroughput(cmsd string) (bits int64) {
	_, rest, _ := strings.Cut(cmsd, ";etp=")
	value, _, _ := strings.Cut(rest, ";")
	kilobits, err := strconv.ParseUint(value, 10, 32)
	if err != nil {
		return 0
	}
	return 1000 * int64(kilobits)
}

// locate gives the URL at which this viewer now loads a track's playlist, and the query that steering added to it.
func (v *viewer) locate(t playlist.Track) (at *url.URL, steered string, err error) {
	at, err = url.Parse(v.master.resolve(t.URI))
	if err != nil {
		return nil, "", err
	}
	query := at.Query()
	if v.script.ticketless(v.number) && query.Has(ticketParameter) {
		query.Del(ticketParameter)
		own, shared := "/viewer/"+t.Rendition.String()+"/", "/"+t.Rendition.String()+"/"
		return &url.URL{Path: strings.Replace(at.Path, own, shared, 1), RawQuery: query.Encode()}, "", nil
	}
	if t.Rendition.Kind() == media.Video {
		steered, _ = v.pathway.Load().(string)
	}
	at.RawQuery = strings.Trim(at.RawQuery+"&"+steered, "&")
	return at, steered, nil
}
