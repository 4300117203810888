//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/sleep"
)

// viewer is the tracks that one plays: the picture, and its sound if that is apart.
type viewer []track

type track struct {
	*playlist.Media
	url *url.URL
}

// get gives a file, and its URL after any redirects.
func get(ctx context.Context, base *url.URL, reference string) (body []byte, at *url.URL, _ error) {
	f, err := getFile(ctx, base, reference)
	return f.body, f.at, err
}

type file struct {
	body   []byte
	at     *url.URL
	header http.Header
}

func getFile(ctx context.Context, base *url.URL, reference string) (file, error) {
	at, err := base.Parse(reference)
	if err != nil {
		return file{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, at.String(), nil)
	if err != nil {
		return file{}, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return file{}, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	served := reply.StatusCode == http.StatusOK && len(body) > 0
	if err == nil && !served {
		err = fmt.Errorf("%s: %s: %.200s", at, reply.Status, body)
	}
	return file{body, reply.Request.URL, reply.Header}, err
}

// open reads the playlists of the variant of a height.
func open(ctx context.Context, master string, height int) (viewer, error) {
	v, asWanted, err := openOrLower(ctx, master, height)
	if err == nil && !asWanted {
		return nil, fmt.Errorf("%s offers no %dp", master, height)
	}
	return v, err
}

// openOrLower is open, but takes the best variant of a ladder that lacks the height.
func openOrLower(ctx context.Context, master string, height int) (v viewer, asWanted bool, _ error) {
	body, base, err := get(ctx, &url.URL{}, master)
	var list playlist.Multivariant
	if err == nil {
		err = list.Unmarshal(body)
	}
	if err != nil {
		return nil, false, err
	}
	slices.SortStableFunc(list.Variants, func(a, b *playlist.MultivariantVariant) int { return a.Bandwidth - b.Bandwidth })
	i := slices.IndexFunc(list.Variants, func(v *playlist.MultivariantVariant) bool {
		return strings.Contains(v.URI, fmt.Sprint(height, "p")) || strings.HasSuffix(v.Resolution, fmt.Sprint("x", height))
	})
	asWanted = i >= 0
	if !asWanted {
		i = len(list.Variants) - 1
	}
	references := []string{list.Variants[i].URI}
	for _, r := range list.Renditions {
		if r.GroupID == list.Variants[i].Audio && r.URI != nil && len(references) == 1 {
			references = append(references, *r.URI)
		}
	}
	for _, reference := range references {
		t, err := openTrack(ctx, base, reference)
		if err != nil {
			return nil, false, err
		}
		v = append(v, t)
	}
	return v, asWanted, nil
}

func openTrack(ctx context.Context, base *url.URL, reference string) (track, error) {
	body, at, err := get(ctx, base, reference)
	t := track{new(playlist.Media), at}
	if err == nil {
		err = t.Unmarshal(body)
	}
	if err == nil && t.Map != nil {
		_, _, err = get(ctx, at, t.Map.URI)
	}
	return t, err
}

// fetch gets a segment of each track at once, and gives the headers of the replies.
func (v viewer) fetch(ctx context.Context, index int) ([]http.Header, error) {
	headers := make([]http.Header, len(v))
	var all errgroup.Group
	for n, t := range v {
		all.Go(func() error {
			if index >= len(t.Segments) {
				return errors.New("the source is too short")
			}
			segment, err := getFile(ctx, t.url, t.Segments[index].URI)
			headers[n] = segment.header
			return err
		})
	}
	return headers, all.Wait()
}

// fetchTimed is fetch, but gives the steps of the video and the whole time of the audio, as the server states them.
func (v viewer) fetchTimed(ctx context.Context, index int) (steps []figure, _ error) {
	headers, err := v.fetch(ctx, index)
	for _, step := range []string{"queue", "encode", "copy", "commit", "fetch"} {
		steps = append(steps, figure{step, serverTiming(headers[0], step)})
	}
	return append(steps, figure{"audio", serverTiming(headers[len(v)-1], "total")}), err
}

// serverTiming gives the seconds of one step in a Server-Timing header, or 0 if it is not there.
func serverTiming(h http.Header, step string) float64 {
	var milliseconds float64
	_, rest, _ := strings.Cut(h.Get("Server-Timing"), step+";dur=")
	_, _ = fmt.Sscan(strings.ReplaceAll(rest, ",", " "), &milliseconds)
	return milliseconds / 1000
}

// play fetches a title to its end in real time, two segments ahead.
func (v viewer) play(ctx context.Context) error {
	due := time.Now().Add(-2 * v[0].Segments[0].Duration)
	for index, segment := range v[0].Segments {
		sleep.For(ctx, time.Until(due))
		if _, err := v.fetch(ctx, index); err != nil {
			return err
		}
		due = due.Add(segment.Duration)
	}
	return nil
}
