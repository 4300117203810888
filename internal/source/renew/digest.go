package renew

// Releases up to 0.4 could leave a title without a digest. Nothing then shows that its file is still the one
// from which its saved segments were made, and a title must never mix two edits of a film.
//
// So no new segment is made from such a source. A node reads the file whole, and encodes the saved segments again
// from what it read: all of them, since an edit may touch only one. If they come out the same, it records the digest,
// and unsaved segments are made from then on. Saved segments play throughout, since they need no source.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/contain"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/source"
)

const (
	digestPath = "/v5/source/digest"
	// mostUrgent is the most saved segments that are compared at a viewer's priority. They run outside the slots,
	// so a longer comparison would stall the viewers of other titles. It takes only idle time.
	mostUrgent = 16
	// askedAtOnce is how many sources a node reads for viewers at once, beside one of its backlog.
	askedAtOnce = 4
	// refutedFor is how long a version of a file that was read in vain is not read again. If it was not found to
	// differ, as when the title's encoder is missing, it still is for a viewer.
	refutedFor = time.Hour
)

// verdict has the source's new record, or else says how the file differs.
type verdict struct {
	Record  media.Source `cbor:"1,keyasint"`
	Differs string       `cbor:"2,keyasint,omitempty"`
}

// Digest implements source.Digester.
func (r *Renewer) Digest(ctx context.Context, id media.TitleID) (media.Source, error) {
	title, err := r.title(id)
	if err == nil && title.Plan.Source.Digest != nil {
		return *title.Plan.Source, nil
	}
	v, err := rendezvous.Ask(ctx, r.cfg.Nodes, string(id), digestPath, id, r.digestForViewer)
	if v.Differs != "" {
		return media.Source{}, encode.Fault("%s", v.Differs)
	}
	return v.Record, err
}

// Recorded implements source.Digester.
func (r *Renewer) Recorded(key media.Key) bool {
	_, recorded, _ := r.cfg.Ledger.Record(key) // a failed read counts as no
	return recorded
}

func (r *Renewer) digestForViewer(ctx context.Context, id media.TitleID) (verdict, error) {
	record, err := r.digest(ctx, id, media.Playback)
	if errors.Is(err, source.ErrChanged) { // the caller would only find the same, at the same cost
		return verdict{Differs: err.Error()}, nil
	}
	return verdict{Record: record}, err
}

// digest waits for the one reading of a title that this node has under way, and begins that if need be.
func (r *Renewer) digest(ctx context.Context, id media.TitleID, priority media.Priority) (media.Source, error) {
	if ctx.Err() != nil {
		return media.Source{}, ctx.Err()
	}
	reading := r.readings.DoChan(string(id), func() (any, error) {
		if !priority.Background() {
			r.turns <- struct{}{}
			defer func() { <-r.turns }()
		}
		title, err := r.title(id)
		if err != nil {
			return media.Source{}, err
		}
		if title.Plan.Source.Digest != nil {
			return *title.Plan.Source, nil
		}
		return contain.Get(func() (media.Source, error) { return r.reread(r.ctx, title, priority) })
	})
	select {
	case result := <-reading:
		return result.Val.(media.Source), result.Err
	case <-ctx.Done():
		return media.Source{}, ctx.Err()
	}
}

// version is a title's source as it was at some time.
type version struct {
	title media.TitleID
	name  string
}

type refutation struct {
	cause error
	at    time.Time
}

// reread reads a title's source whole, and records it as it is now if it is the title's.
func (r *Renewer) reread(ctx context.Context, title *media.Title, priority media.Priority) (media.Source, error) {
	old := title.Plan.Source
	name, err := r.cfg.Library.Version(ctx, old)
	if err != nil {
		return media.Source{}, err
	}
	tried := version{title.ID, name}
	earlier, _ := r.refuted.Get(tried)
	worthRetrying := !priority.Background() && !errors.Is(earlier.cause, source.ErrChanged)
	if time.Since(earlier.at) < refutedFor && !worthRetrying {
		return media.Source{}, earlier.cause
	}
	now, err := r.cfg.Library.Reread(ctx, old)
	if err == nil && old.Digest == nil {
		err = r.reproduceAll(ctx, title, &now, priority)
	}
	readInVain := errors.Is(err, source.ErrChanged) || now.Digest != nil
	if err != nil && readInVain && name != "" && !errors.Is(err, encode.ErrSourceUnavailable) {
		r.refuted.Add(tried, refutation{err, time.Now()})
	}
	if err != nil || reflect.DeepEqual(*old, now) {
		return now, err
	}
	if err := r.record(ctx, title.ID, old, now); err != nil {
		return media.Source{}, err
	}
	return now, nil
}

type savedSegment struct {
	key    media.Key
	digest media.Digest
}

// reproduceAll fails with source.ErrChanged unless a source gives all of a title's saved segments.
func (r *Renewer) reproduceAll(ctx context.Context, title *media.Title, now *media.Source, priority media.Priority) error {
	saved, err := r.saved(title)
	if err != nil {
		return err
	}
	if len(saved) > mostUrgent {
		priority = media.Prewarm
	}
	return r.reproduce(ctx, title.Plan.Relocated(now), saved, priority)
}

// saved lists a title's saved segments in order. Of each segment of video it lists the rung that is cheapest
// to make. Subtitles are left out: they are known by their cues.
func (r *Renewer) saved(title *media.Title) ([]savedSegment, error) {
	cheapest := map[media.Key]savedSegment{} // by the key with no rung
	for _, name := range title.Names() {
		err := r.cfg.Ledger.EachRecord(name, func(key media.Key, record ledger.Record) {
			slot := key
			if key.Rendition.Kind() == media.Video {
				slot.Rendition = 0
			}
			other, taken := cheapest[slot]
			cheaper := !taken || key.Rendition < other.key.Rendition
			if cheaper && key.Rendition.Kind() != media.Subtitles {
				cheapest[slot] = savedSegment{key, record.Digest}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(cheapest), func(a, b savedSegment) int {
		return cmp.Or(cmp.Compare(a.key.Rendition.Kind(), b.key.Rendition.Kind()), cmp.Compare(a.key.Index, b.key.Index), cmp.Compare(a.key.Rendition, b.key.Rendition))
	}), nil
}

func notReproduced(key media.Key) error {
	return encode.Fault("%w: it gives other bytes for %s", source.ErrChanged, key)
}

// reproduce makes saved segments again, and compares them.
func (r *Renewer) reproduce(ctx context.Context, plan media.Plan, saved []savedSegment, priority media.Priority) error {
	encodes, live := errgroup.WithContext(ctx)
	encodes.SetLimit(r.cfg.Width)
	// Fewer segments than there is room for each get more of it, since a viewer may be waiting.
	pace := encode.Pace{Width: min(max(1, r.cfg.Width/max(1, len(saved))), media.MaxWidth), Priority: priority}
	for _, segment := range saved {
		if live.Err() != nil {
			break
		}
		encodes.Go(func() error {
			body, err := encode.Segment(live, r.cfg.Encoder, &plan, segment.key, pace)
			if err == nil && media.Sum(body) != segment.digest {
				return notReproduced(segment.key)
			}
			return err
		})
	}
	return cmp.Or(encodes.Wait(), ctx.Err())
}
