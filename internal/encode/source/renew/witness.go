package renew

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/encode/source"
	"github.com/wick-cluster/wick/internal/media"
)

// A saved segment need not be made again to prove a file, if the nodes that made its parts remember which
// blocks they read, and the file has those. They remember only while they run.

const (
	testifyPath  = "/v1/source/testify"
	testifyLimit = 2 * time.Second
)

// testimony is what one node has made of a title that has no digest. Parts and segments go by nameOf.
type testimony struct {
	Parts  map[uint64]bool     `cbor:"1,keyasint"`
	Joined map[uint64][]uint64 `cbor:"2,keyasint"` // the parts of each segment
	Blocks source.Blocks       `cbor:"3,keyasint"` // at least those that Parts were made from
}

// whole is the number by which a segment is named, in place of a part's.
const whole = -1

func nameOf(key media.Key, part int, content []byte) uint64 {
	return xxhash.Sum64(fmt.Appendf(nil, "%s %d %x", key, part, xxhash.Sum64(content)))
}

// witness adds to this node's testimony.
func (r *Renewer) witness(id media.TitleID, add func(*testimony)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t, ok := r.made.Get(id)
	if !ok {
		t = &testimony{Parts: map[uint64]bool{}, Joined: map[uint64][]uint64{}}
		r.made.Add(id, t)
	}
	add(t)
}

func (r *Renewer) testify(_ context.Context, _ member.ID, id media.TitleID) (said testimony, _ error) {
	r.mu.Lock()
	if t, ok := r.made.Peek(id); ok {
		said.Parts, said.Joined = maps.Clone(t.Parts), maps.Clone(t.Joined)
	}
	r.mu.Unlock()
	said.Blocks = r.cfg.Library.Seen(id)
	return said, nil
}

// hear gathers every node's testimony.
func (r *Renewer) hear(ctx context.Context, id media.TitleID) []testimony {
	net := r.cfg.Nodes.Net
	members := net.Members()
	all := make([]testimony, len(members))
	var calls sync.WaitGroup
	for i, m := range members {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, testifyLimit)
			defer cancel()
			if m.ID == net.Self() {
				all[i], _ = r.testify(ctx, m.ID, id)
			} else if r.cfg.Nodes.Up(m.ID) && net.Call(ctx, m.ID, testifyPath, id, &all[i]) != nil {
				all[i] = testimony{} // its segments are made again
			}
		})
	}
	calls.Wait()
	return all
}

// belied reports whether some node has used a block of a title that a source does not have.
func (r *Renewer) belied(ctx context.Context, id media.TitleID, now *media.Source) (bool, error) {
	read := source.Blocks{}
	for _, t := range r.hear(ctx, id) {
		if has, err := r.cfg.Library.Has(ctx, now, t.Blocks, read); err != nil || !has && len(t.Blocks) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// vouched gives a test of whether a source is known to give a saved segment.
func (r *Renewer) vouched(ctx context.Context, id media.TitleID, now *media.Source) (func(media.Key, media.Digest) bool, error) {
	good, joined, read := map[uint64]bool{}, map[uint64][]uint64{}, source.Blocks{}
	for _, t := range r.hear(ctx, id) {
		maps.Copy(joined, t.Joined)
		if has, err := r.cfg.Library.Has(ctx, now, t.Blocks, read); err != nil {
			return nil, err
		} else if has {
			maps.Copy(good, t.Parts)
		}
	}
	return func(key media.Key, digest media.Digest) bool {
		parts := joined[nameOf(key, whole, digest[:])]
		return len(parts) > 0 && !slices.ContainsFunc(parts, func(part uint64) bool { return !good[part] })
	}, nil
}
