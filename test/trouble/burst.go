package trouble

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/measure/bench/playlist"
	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// Start is how one viewer of a burst fared.
type Start struct {
	Took       time.Duration
	Rendition  media.Rendition // the best that was offered
	TurnedAway bool            // at the multivariant playlist, with a retry hint
	Err        error           // it got neither that nor its first segment
}

// Burst starts each title at the same moment, in the best variant that is offered, and leaves after the first segment.
func Burst(ctx context.Context, t Target) []Start {
	defer client.CloseIdleConnections() // which would outlive a test on simulated time
	starts := make([]Start, len(t.Titles))
	var viewers sync.WaitGroup
	for i, title := range t.Titles {
		viewers.Go(func() {
			began, s := time.Now(), &starts[i]
			s.TurnedAway, s.Err = s.play(ctx, t.url(i, title, "master.m3u8"))
			s.Took = time.Since(began)
		})
	}
	viewers.Wait()
	return starts
}

// firstEntry spares one process the parsing of every film's whole playlist, which real viewers do side by side.
var firstEntry = regexp.MustCompile(`(?m)^[^#\n].*`)

func (s *Start) play(ctx context.Context, url string) (turnedAway bool, err error) {
	for _, kind := range []record.DocumentKind{record.Multivariant, record.MediaPlaylist} {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return false, err
		}
		response, err := client.Do(request)
		if err != nil {
			return false, err
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if kind == record.Multivariant && response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != "" {
			return true, nil
		}
		if err != nil || response.StatusCode != http.StatusOK {
			return false, fmt.Errorf("%s: %s, %w", url, response.Status, err)
		}
		var uri string
		if kind == record.Multivariant {
			list, err := playlist.Parse(body, kind)
			if err != nil {
				return false, fmt.Errorf("%s: %w", url, err)
			}
			best := list.Variants[len(list.Variants)-1].Video
			uri, s.Rendition = best.URI, best.Rendition
		} else {
			uri = string(firstEntry.Find(body))
			if uri == "" {
				return false, fmt.Errorf("%s lists no segment", url)
			}
		}
		next, err := response.Request.URL.Parse(uri)
		if err != nil {
			return false, err
		}
		url = next.String()
	}
	if !ask(ctx, http.MethodGet, url) {
		return false, fmt.Errorf("%s was not served", url)
	}
	return false, nil
}
