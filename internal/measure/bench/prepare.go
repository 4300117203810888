package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	// premierePrefix begins the ids of the titles that runs import. Ordinary viewers never pick them,
	// so one run's premiere does not change the next run's script.
	premierePrefix = "bench-premiere-"
	premiereLength = 90 * time.Minute
	premiereNotice = 3 * time.Second
	titlesAPage    = 25_000
	// stuckAfter is how long warming may go without saving a segment.
	stuckAfter = 2 * time.Minute
	// expiryMargin allows for the warming before a run, and the audit after it.
	expiryMargin = time.Hour
)

// awaitSlots waits for a picture of the cluster that includes its slots.
func awaitSlots(ctx context.Context, client *api.Client) (api.Cluster, error) {
	for giveUp := time.Now().Add(30 * time.Second); ; {
		cluster, err := client.Cluster(ctx)
		ready := cluster.Partial == "" && liveSlots(cluster) > 0
		if err != nil || ready {
			return cluster, err
		}
		if time.Now().After(giveUp) || !sleep.For(ctx, 200*time.Millisecond) {
			return cluster, fmt.Errorf("the cluster reports no live slots %s", cluster.Partial)
		}
	}
}

func liveSlots(cluster api.Cluster) (slots int) {
	slots = cluster.Fleet.Slots
	for _, n := range cluster.Nodes {
		if n.Up {
			slots += n.Slots
		}
	}
	return slots
}

func titleOf(t api.Title) title {
	return title{id: media.TitleID(t.ID).Base(), segments: max(1, t.Segments), length: seconds(t.Duration)}
}

// asLive turns what the API says of a title, which is about its newest revision, into what viewers get.
func asLive(ctx context.Context, client *api.Client, t api.Title) (api.Title, error) {
	if t.LiveRevision == 0 {
		return t, nil
	}
	return client.Title(ctx, media.TitleID(t.ID).At(t.LiveRevision).Exact())
}

// plays reports whether viewers may watch a title from now until a time. A release without takedowns gives no state.
func plays(t api.Title, until time.Time) bool {
	lasts := t.AvailableUntil.IsZero() || t.AvailableUntil.After(until)
	hasAired := !t.Staged || t.LiveRevision != 0
	return cmp.Or(t.State, api.Available) == api.Available && lasts && hasAired
}

// readCatalogue lists up to limit of the titles that play throughout a run, most popular first.
func readCatalogue(ctx context.Context, client *api.Client, c *Config, limit int) ([]title, error) {
	var titles []title
	end := cmp.Or(c.StartAt, time.Now()).Add(c.Ramp + c.Duration + expiryMargin)
	for after := ""; ; {
		page, err := client.Titles(ctx, after, min(limit, titlesAPage))
		if err != nil {
			return nil, fmt.Errorf("list titles: %w", err)
		}
		for _, t := range page.Titles {
			if plays(t, end) && !strings.HasPrefix(t.ID, premierePrefix) && len(titles) < limit {
				live, err := asLive(ctx, client, t)
				if err != nil {
					return nil, fmt.Errorf("title %s: %w", t.ID, err)
				}
				titles = append(titles, titleOf(live))
			}
		}
		after = page.Next
		if after == "" || len(titles) == limit {
			break
		}
	}
	if len(titles) == 0 {
		return nil, errors.New("the catalogue has no title that plays")
	}
	return titles, nil
}

// Warm saves the titles of the fold, and returns when they are whole. Run does so too, but shards
// that have a start time to keep want it done beforehand.
func Warm(ctx context.Context, client *api.Client, c Config) error {
	if c.Fold <= 0 {
		return nil
	}
	fold, err := readCatalogue(ctx, client, &c, c.Fold)
	if err != nil {
		return err
	}
	var ids []string
	for _, t := range fold {
		ids = append(ids, string(t.id))
	}
	var said, changed time.Time
	for left := -1; ; {
		missing, err := unsaved(ctx, client, ids)
		if err != nil || missing == 0 {
			return err
		}
		if left < 0 {
			if err := client.Warm(ctx, ids); err != nil {
				return fmt.Errorf("warm the fold: %w", err)
			}
		}
		if missing != left {
			left, changed = missing, time.Now()
		}
		if time.Since(changed) > stuckAfter {
			return fmt.Errorf("warming is stuck with %d segments to go: see wick status", left)
		}
		if time.Since(said) > 10*time.Second {
			said = time.Now()
			c.say("warming the top %d titles: %d segments to go", len(ids), left)
		}
		if !sleep.For(ctx, 500*time.Millisecond) {
			return ctx.Err()
		}
	}
}

func unsaved(ctx context.Context, client *api.Client, ids []string) (segments int, err error) {
	for _, id := range ids {
		t, err := client.Title(ctx, id)
		if err != nil {
			return 0, err
		}
		for _, marks := range t.Saved {
			segments += t.Segments - strings.Count(marks, "1")
		}
	}
	return segments, nil
}

// readSaved asks what is saved of the titles that the sessions play.
func readSaved(ctx context.Context, client *api.Client, cluster api.Cluster, sessions []*session) (record.Saved, error) {
	ids := map[media.TitleID]bool{}
	for _, v := range sessions {
		ids[v.title.id] = true
	}
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n api.Node) bool { return !n.Up })
	saved := record.Saved{}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(8*len(nodes), 256))
	for i, id := range slices.Collect(maps.Keys(ids)) {
		group.Go(func() error {
			call, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			t, err := client.At(nodes[i%len(nodes)].URL).StaleTitle(call, string(id))
			if err != nil {
				t, err = client.Title(ctx, string(id))
			}
			if err == nil {
				t, err = asLive(ctx, client, t)
			}
			// The premiere may be yet to be imported.
			if err != nil && !api.HasStatus(err, http.StatusNotFound) {
				return fmt.Errorf("title %s: %w", id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for name, marks := range t.Saved {
				r, err := media.ParseRendition(name)
				if err != nil {
					continue
				}
				saved.Set(id, r, marks)
				for _, ladder := range t.Prepared { // a viewer is offered one only if it is whole
					if prepared, err := media.ParseRendition(name + "-" + ladder.Form); err == nil && ladder.SavedSegments == ladder.Segments {
						saved.Set(id, prepared, strings.Repeat("1", len(marks)))
					}
				}
			}
			return nil
		})
	}
	return saved, group.Wait()
}

// premiereTitle finds the crowd's title among the catalogue's, or makes up one that is yet to be imported.
func premiereTitle(c *Config, titles []title) (*title, error) {
	if c.Premiere.Title == "" {
		id := media.TitleID(fmt.Sprintf("%s%x", premierePrefix, c.Seed))
		return &title{id: id, segments: int(premiereLength / media.SegmentLength), length: premiereLength}, nil
	}
	i := slices.IndexFunc(titles, func(t title) bool { return t.id == c.Premiere.Title })
	if i < 0 {
		return nil, fmt.Errorf("the premiere's title %q is not in the catalogue, or does not play", c.Premiere.Title)
	}
	return &titles[i], nil
}

// importTime is when the crowd's title is imported, a little before the crowd comes. If it is negative,
// the run must not begin until that is done.
func (s *script) importTime() time.Duration { return s.Ramp + s.Premiere.At - premiereNotice }

// importPremiere adds the crowd's title, if it is a new one.
func (s *script) importPremiere(ctx context.Context, node func() *api.Client) error {
	if s.Premiere.Viewers == 0 || s.Premiere.Title != "" {
		return nil
	}
	rows := api.Catalog{CSV: fmt.Appendf(nil, "id,duration\n%s,%.0f\n", s.premiere.id, premiereLength.Seconds())}
	var err error
	for range 20 {
		call, cancel := context.WithTimeout(ctx, time.Second)
		_, err = node().Import(call, rows, nil)
		cancel()
		if err == nil || !sleep.For(ctx, retryPause) {
			return nil
		}
	}
	return fmt.Errorf("import the premiere: %w", err)
}
