package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/storage/copies"
	"github.com/wick-cluster/wick/internal/storage/disk"
)

// maxStrays bounds what one survey hands to the sweep. The next one finds the rest.
const maxStrays = 1 << 15

// surveyor is one look over this node's copies. It hands each task to its round as it finds it, so
// mending begins at once however many copies there are.
type surveyor struct {
	*round
	pacer   *pacer
	damaged map[disk.Copy]bool
	toShed  int64  // bytes
	leaving uint64 // bytes of surplus copies

	unlisted     []*disk.UnlistedError  // the folders that the walk missed
	lookups      int                    // the survey's cost
	lostHere     int                    // copies that it counted as lost
	missed       int                    // those, and the ones that the keeper counts
	sharingZone  uint64                 // segments with both copies in this zone, of which this node should move its own
	coveredSaves uint64                 // Service.savedInOneZone as it began
	strays       []stray                // for the sweep
	surplus      []disk.Copy            // whose holders are yet to be asked
	unrecorded   map[media.TitleID]bool // the titles of copies that are unproven
	unproven     int                    // and how many such copies there are
}

func (s *Service) newSurveyor(view *clusterView) *surveyor {
	return &surveyor{
		round: s.newRound(view), pacer: newPacer(view.up.Len()), coveredSaves: s.savedInOneZone.Load(),
		damaged: map[disk.Copy]bool{}, unrecorded: map[media.TitleID]bool{},
	}
}

// cost is that of a survey that has ended, in lookups.
func (v *surveyor) cost() int { return v.lookups + int(v.scanned.Load())/recordsPerLookup }

// survey compares the disk with the ledger. It walks the disk and looks each copy up, which can't show a copy that
// is missing. So it also scans the whole ledger, but only if that counts more copies here than the walk found. With
// exact set, it also does so if the counts changed during the walk. The keeper scans for segments that have no live
// holder, too.
func (v *surveyor) survey(ctx context.Context, exact bool) {
	var scanning sync.WaitGroup
	defer scanning.Wait()
	if absent, largest := v.absentCopies(v.view); absent > largest && v.view.keeper() == v.view.self {
		scanning.Go(func() { v.search(func() { v.findUnheld(ctx) }) })
	}

	_ = v.cfg.Store.Rediscover() // the copies in a pack that can't be read show as missing
	v.check(v.cfg.Store.Compact())
	index := uint64(v.cfg.Ledger.Applied())
	before := v.cfg.Ledger.Held(v.cfg.Self)
	v.noteDamage(ctx)
	sound := v.walkDisk(ctx)
	accounted := sound + uint64(len(v.damaged))
	steady := accounted == before && before == v.cfg.Ledger.Held(v.cfg.Self)
	countsAreTrusted := steady || !exact
	noneIsMissing := accounted >= before && countsAreTrusted
	if ctx.Err() != nil {
		return
	}
	defer func() {
		if v.missed == 0 && ctx.Err() == nil && v.trouble.Load() == nil {
			v.soundness.surveyed.Store(index)
		}
	}()
	if noneIsMissing {
		return
	}
	if accounted < before && before <= v.cfg.Ledger.Held(v.cfg.Self) { // an estimate, since the scan takes as long as the mending
		v.lost.Store(int64(before-sound) - v.regained.Load())
		v.wiped.Store(false)
	}
	v.findMissing(ctx)
}

// assign hands a copy to the round, if anything is to be done for it.
func (v *surveyor) assign(ctx context.Context, c disk.Copy, r ledger.Record, sound bool) {
	d := v.view.judge(c.Key, r.Holders, sound)
	if d.lost {
		v.lostHere++
	}
	if !sound {
		v.missed++
		v.soundness.surveyed.Store(0)
	}
	if sound && v.view.leavesZone(v.view.partner(r.Holders)) {
		v.sharingZone++
	}
	if d.action == shed {
		if v.toShed <= 0 || v.shedding == maxStrays {
			return
		}
		v.toShed -= int64(r.Size)
		v.shedding++
	}
	if d.action != nothing {
		v.pacer.excuse(func() { v.submit(ctx, task{Copy: c, duty: d}) })
	}
}

// noteDamage takes up the copies that reads have found bad.
func (v *surveyor) noteDamage(ctx context.Context) {
	for _, c := range v.cfg.Copies.Damaged() {
		if r, mine, err := v.cfg.Copies.Owes(c); v.check(err) && mine && !v.damaged[c] {
			v.damaged[c] = true
			v.assign(ctx, c, r, false)
		}
	}
	if int64(v.lostHere)-v.regained.Load() > v.lost.Load() {
		v.lost.Store(int64(v.lostHere) - v.regained.Load())
	}
}

// found is a copy on the disk, and what the ledger makes of it.
type found struct {
	disk.Copy
	record  ledger.Record
	verdict copies.Verdict
}

// walk visits each copy on the disk, and reports whether it missed none.
func (v *surveyor) walk(ctx context.Context, visit func(found)) (whole bool) {
	var bytes uint64
	whole = true
	for c, err := range v.cfg.Store.All() {
		v.lookups++
		if !v.pacer.step(ctx) {
			return false
		}
		if unlisted, ok := errors.AsType[*disk.UnlistedError](err); ok {
			v.unlisted = append(v.unlisted, unlisted)
		}
		whole = v.check(err) && whole
		if err != nil {
			continue
		}
		r, verdict, err := v.cfg.Copies.Judge(c)
		v.check(err)
		switch verdict {
		case copies.Deleted: // an old folder has come back
			signal(v.toErase)
		case copies.Surplus, copies.Pruned:
			v.leaving += uint64(r.Size)
		case copies.Owed:
			bytes += uint64(r.Size)
		case copies.Unproven:
			bytes += uint64(v.sizeHere(c))
		}
		visit(found{c, r, verdict})
	}
	if whole {
		v.cfg.Store.Recount(bytes + v.leaving)
	}
	v.walked.Store(true)
	return whole
}

// walkDisk returns how many of the copies that this node owes are there.
func (v *surveyor) walkDisk(ctx context.Context) (sound uint64) {
	lift, noted := v.cfg.Copies.Provenance.Review(), time.Now()
	titles := map[media.TitleID]bool{}
	whole := v.walk(ctx, func(c found) {
		if time.Since(noted) > restPolls*v.cfg.Poll { // damage does not wait for a long walk to end
			v.noteDamage(ctx)
			noted = time.Now()
		}
		switch {
		case v.damaged[c.Copy], c.verdict == copies.Deleted:
		case c.verdict == copies.Owed:
			sound, titles[c.Key.Title] = sound+1, true
			v.assign(ctx, c.Copy, c.record, true)
		case c.verdict == copies.Unproven:
			v.unproven, v.unrecorded[c.Key.Title] = v.unproven+1, true
		case len(v.strays) >= maxStrays:
		case c.verdict == copies.Unsaved, c.verdict == copies.Pruned:
			v.strays = append(v.strays, stray{c.Copy, c.verdict})
		default:
			v.surplus = append(v.surplus, c.Copy)
			if len(v.surplus) == batchSize {
				v.confirmSurplus(ctx)
			}
		}
	})
	if ctx.Err() != nil {
		return sound
	}
	v.confirmSurplus(ctx)
	if whole {
		v.check(lift(v.unrecorded))
		for id := range titles { // some were stored before this node knew their plans
			v.check(v.cfg.Copies.Provenance.Note(id))
		}
	}
	return sound
}

// findMissing finds the copies that the ledger names and the walk did not meet: those that this disk
// lacks, and those in a folder that can't be listed.
func (v *surveyor) findMissing(ctx context.Context) {
	scanned := 0
	v.check(v.cfg.Ledger.Scan(nil, func(key media.Key, r ledger.Record) bool {
		if c := (disk.Copy{Key: key, Digest: r.Digest}); slices.Contains(r.Holders, v.cfg.Self) && !v.damaged[c] {
			there := v.sizeHere(c) == r.Size // a file that can't even be looked at is as good as lost
			if !there || slices.ContainsFunc(v.unlisted, func(folder *disk.UnlistedError) bool { return folder.Hides(c) }) {
				v.assign(ctx, c, r, there)
			}
		}
		scanned++
		return v.pacer.step(ctx)
	}))
	v.lookups += scanned / recordsPerLookup
}

// findUnheld counts the segments that have no live holder, and has those made again whose holders are gone.
func (r *round) findUnheld(ctx context.Context) {
	pacer, count := newPacer(1), &unheldCount{up: r.view.up} // no other node does this
	r.check(r.cfg.Ledger.Scan(nil, func(key media.Key, record ledger.Record) bool {
		if !record.Evicted() && !slices.ContainsFunc(record.Holders, r.view.up.Has) {
			count.segments++
			if d := r.view.judge(key, record.Holders, false); d.action != nothing {
				r.submit(ctx, task{Copy: disk.Copy{Key: key, Digest: record.Digest}, duty: d})
			}
		}
		return pacer.step(ctx)
	}))
	r.scanned.Store(int64(r.cfg.Ledger.Records()))
	if ctx.Err() == nil {
		r.unheld.Store(count)
	}
}
