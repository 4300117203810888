package renew

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/wick-cluster/wick/internal/cluster/rendezvous"
	"github.com/wick-cluster/wick/internal/encode"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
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
	switch err := r.compare(ctx, id, &plan); {
	case errors.As(err, &wrong):
		r.mu.Lock()
		r.refuted.Add(tried, wrong.Error())
		r.mu.Unlock()
		return verdict{Differs: wrong.Error()}, nil
	case err != nil:
		return verdict{}, err
	}
	if err := r.record(ctx, id, old, now); err != nil {
		return verdict{}, err
	}
	r.cfg.Log.Info("a source was touched, and gives the same segments as before", "title", id)
	return verdict{Record: now}, nil
}

type otherBytes struct{ media.Key }

func (o otherBytes) Error() string { return fmt.Sprintf("it gives other bytes for %s", o.Key) }

// compare makes a title's saved segments again, and then any that were saved meanwhile.
func (r *Renewer) compare(ctx context.Context, id media.TitleID, plan *media.Plan) error {
	compared := map[media.Key]bool{}
	for more := true; more; {
		more = false
		saved, err := r.saved(id)
		if err != nil {
			return err
		}
		encodes, live := errgroup.WithContext(ctx)
		encodes.SetLimit(r.cfg.Width)
		for key, digest := range saved {
			if compared[key] || live.Err() != nil {
				continue
			}
			compared[key], more = true, true
			encodes.Go(func() error {
				body, err := encode.Segment(live, r.cfg.Encoder, plan, key, encode.Pace{Width: 1, Priority: media.Prewarm})
				if err == nil && media.Sum(body) != digest {
					err = otherBytes{key}
				}
				return err
			})
		}
		if err := errors.Join(encodes.Wait(), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// saved lists a title's saved segments. Of each stretch of the picture it gives only the sharpest.
func (r *Renewer) saved(id media.TitleID) (map[media.Key]media.Digest, error) {
	saved := map[media.Key]media.Digest{}
	add := func(key media.Key, record ledger.Record) bool {
		if key.Title != id {
			return false
		}
		for lower := key; key.Rendition.Kind() == media.Video && lower.Rendition > 0; {
			lower.Rendition--
			delete(saved, lower)
		}
		saved[key] = record.Digest
		return true
	}
	first := media.Key{Title: id}
	record, known, err := r.cfg.Ledger.Record(first)
	if known {
		add(first, record)
	}
	return saved, errors.Join(err, r.cfg.Ledger.Scan(&first, add))
}
