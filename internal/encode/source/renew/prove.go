package renew

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/sleep"
)

// If a file gives all that is saved of a title again, then the whole title is that file's, whether
// or not the file was edited. So nothing is mixed.

// version is a title's source as it was at some time.
type version struct {
	title                 media.TitleID
	location, fingerprint string
}

// verdict has the source's new record, or else says how the file differs.
type verdict struct {
	Record  media.Source `cbor:"1,keyasint"`
	Differs string       `cbor:"2,keyasint,omitempty"`
}

func (v verdict) err() error {
	if v.Differs == "" {
		return nil
	}
	return encode.Fault("%w: %s", source.ErrChanged, v.Differs)
}

// Prove implements source.Renewer.
func (r *Renewer) Prove(ctx context.Context, id media.TitleID) error {
	v, err := rendezvous.Ask(ctx, r.cfg.Nodes, string(id), provePath, id, r.proveHere)
	return cmp.Or(err, v.err())
}

func (r *Renewer) proveHere(ctx context.Context, id media.TitleID) (verdict, error) {
	if ctx.Err() != nil {
		return verdict{}, ctx.Err()
	}
	select {
	case result := <-r.proofs.DoChan(string(id), func() (any, error) { return r.prove(r.ctx, id) }):
		return result.Val.(verdict), result.Err
	case <-ctx.Done():
		return verdict{}, ctx.Err()
	}
}

func (r *Renewer) prove(ctx context.Context, id media.TitleID) (verdict, error) {
	title, err := r.title(id)
	if err != nil {
		return verdict{}, err
	}
	old := title.Plan.Source
	if old.Digest != nil {
		return verdict{Record: *old}, nil
	}
	now, err := r.cfg.Library.Restamp(ctx, old)
	if err != nil || now.Fingerprint == old.Fingerprint {
		return verdict{Record: *old}, err
	}
	tried := version{id, now.Location, now.Fingerprint}
	r.mu.Lock()
	differs, _ := r.refuted.Get(tried)
	r.mu.Unlock()
	if differs != "" {
		return verdict{Differs: differs}, nil
	}

	plan := title.Plan.Relocated(&now)
	var wrong otherBytes
	switch err := r.succeed(ctx, id, old, &plan); {
	case errors.As(err, &wrong):
		r.mu.Lock()
		r.refuted.Add(tried, wrong.Error())
		r.mu.Unlock()
		return verdict{Differs: wrong.Error()}, nil
	case err != nil:
		return verdict{}, err
	}
	r.cfg.Log.Info("a source was touched, and gives the same segments as before", "title", id)
	return verdict{Record: now}, nil
}

type otherBytes struct{ media.Key }

func (o otherBytes) Error() string { return fmt.Sprintf("it gives other bytes for %s", o.Key) }

// succeed records a plan's source as the successor of old, once it has given every saved segment.
func (r *Renewer) succeed(ctx context.Context, id media.TitleID, old *media.Source, plan *media.Plan) error {
	vouched, err := r.vouched(ctx, id, plan.Source)
	if err != nil {
		return err
	}
	for compared := map[media.Key]bool{}; ; {
		saved, count, err := r.saved(id)
		if err != nil {
			return err
		}
		if maps.DeleteFunc(saved, func(key media.Key, digest media.Digest) bool { return compared[key] || vouched(key, digest) }); len(saved) == 0 {
			if err := r.record(ctx, id, old, *plan.Source, ledger.Tally{ID: id, Saved: count}); !errors.Is(err, errSavedMeanwhile) {
				return err
			}
			if _, err := r.title(id); err != nil || !sleep.For(ctx, changeCheck/10) {
				return cmp.Or(err, ctx.Err())
			}
		}
		if err := r.compare(ctx, plan, saved); err != nil {
			return err
		}
		for key := range saved {
			compared[key] = true
		}
	}
}

// compare makes saved segments again.
func (r *Renewer) compare(ctx context.Context, plan *media.Plan, saved map[media.Key]media.Digest) error {
	encodes, live := errgroup.WithContext(ctx)
	encodes.SetLimit(r.cfg.Width)
	for key, digest := range saved {
		if live.Err() != nil {
			break
		}
		encodes.Go(func() error {
			body, err := encode.Segment(live, r.cfg.Encoder, plan, key, encode.Pace{Width: 1, Priority: media.Prewarm})
			if err == nil && media.Sum(body) != digest {
				err = otherBytes{key}
			}
			return err
		})
	}
	return errors.Join(encodes.Wait(), ctx.Err())
}

// saved lists a title's saved segments, and counts all. Of each stretch of the picture it lists only the sharpest.
func (r *Renewer) saved(id media.TitleID) (saved map[media.Key]media.Digest, count uint32, _ error) {
	saved = map[media.Key]media.Digest{}
	add := func(key media.Key, record ledger.Record) bool {
		if key.Title != id {
			return false
		}
		for lower := key; key.Rendition.Kind() == media.Video && lower.Rendition > 0; {
			lower.Rendition--
			delete(saved, lower)
		}
		saved[key] = record.Digest
		count++
		return true
	}
	first := media.Key{Title: id}
	record, known, err := r.cfg.Ledger.Record(first)
	if known {
		add(first, record)
	}
	err = errors.Join(err, r.cfg.Ledger.Scan(&first, add))
	return saved, count, err
}
