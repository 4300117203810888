// Package inventory says what each title takes of the disks, and how much of it is saved.
package inventory

import (
	"cmp"
	"context"
	"slices"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

type track struct {
	name      media.TitleID
	rendition media.Rendition
}

// Measure gives the usage of each revision's title, but for its last play.
func Measure(ctx context.Context, l *ledger.Ledger, revisions []*media.Title) ([]api.Usage, error) {
	ids, places := make([]media.TitleID, len(revisions)), make(map[media.TitleID]int, len(revisions))
	for i, revision := range revisions {
		ids[i], places[revision.ID.Base()] = revision.ID.Base(), i
	}
	slices.Sort(ids) // as the store has them
	usage, saved := make([]api.Usage, len(revisions)), map[track]int{}
	err := l.EachFootprint(ctx, ids, func(f ledger.Footprint) {
		u := &usage[places[f.Name.Base()]]
		u.DiskBytes, u.ArchiveBytes = u.DiskBytes+f.OnDisks, u.ArchiveBytes+f.Archived
		u.PrunedSegments += f.Pruned
		saved[track{f.Name, f.Rendition}] = f.Segments
	})
	for i, revision := range revisions {
		if usage[i].DiskBytes+usage[i].ArchiveBytes > 0 {
			usage[i].SavedShare = savedShare(revision, saved)
		}
	}
	return usage, err
}

// savedShare leaves out the standby tracks, without which a title is wholly warm. Slow H.264 that is whole stands
// in for the quick ladder.
func savedShare(revision *media.Title, saved map[track]int) float64 {
	have, all, tracks := 0, 0, revision.Plan.Tracks()
	prepared := revision.Plan.LadderIn(media.SlowH264)
	hasHoles := func(t media.Track) bool {
		return saved[track{revision.NameOf(&t), t.Rendition}] < int(revision.Plan.Segments())
	}
	if !slices.ContainsFunc(prepared, hasHoles) {
		tracks = slices.Concat(prepared, tracks[len(prepared):])
	}
	for _, t := range tracks {
		if !t.Standby {
			have += saved[track{revision.NameOf(&t), t.Rendition}]
			all += int(revision.Plan.Segments())
		}
	}
	return float64(have) / float64(max(all, 1))
}

// Largest gives the newest revisions of the wanted titles that take the most of the disks, and the bytes of all
// titles.
func Largest(ctx context.Context, l *ledger.Ledger, peers []Peer, limit int, wanted func(*media.Title) bool) (largest []*media.Title, total int64, _ error) {
	sizes, err := sizesOf(ctx, l, peers, recordsPerPart)
	if err != nil {
		return nil, 0, err
	}
	type sized struct {
		id    media.TitleID
		bytes int64
	}
	titles := make([]sized, 0, len(sizes))
	for id, bytes := range sizes {
		titles, total = append(titles, sized{id, bytes}), total+bytes
	}
	slices.SortFunc(titles, func(a, b sized) int { return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.id, b.id)) })
	for _, title := range titles {
		if len(largest) == limit || ctx.Err() != nil {
			break
		}
		state, err := l.TitleState(title.id) // past the cache, which viewers need
		if err != nil {
			return nil, 0, err
		}
		if state.Current == nil || !wanted(state.Current) {
			continue
		}
		newest, exists, err := l.Newest(title.id) // which knows whether it is staged
		if err != nil {
			return nil, 0, err
		}
		if exists {
			largest = append(largest, newest)
		}
	}
	return largest, total, ctx.Err()
}
