// Package prepared decides which prepared ladders a new viewer is offered, and keeps its viewers playing when
// copies are lost.
//
// A prepared segment takes too long to make for anybody to wait for it. So two rules hold:
//
//   - A ladder is offered only while every segment of every rung has a copy in reach.
//   - A viewer can't leave its ladder, so a lost segment is made again before the viewer gets there (ahead.go).
//     Package repair keeps such losses rare, with extra copies.
package prepared

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/saved"
	"github.com/wick-cluster/wick/internal/serve/offer"
	"github.com/wick-cluster/wick/internal/storage/buffer"
)

const (
	// tracksKept bounds each cache. An entry takes about 200 bytes.
	tracksKept = 1 << 15
	// A track's records are read again after this long, since repair moves copies. It is sooner for one that is out of reach.
	inReachFor, outOfReachFor = time.Minute, 5 * time.Second
	// lossMemory is how long a track stays suspect after a holder that is up has failed to give one of its segments.
	lossMemory = time.Minute
)

// Ledger is this node's copy of the ledger.
type Ledger interface {
	prepare.Settings
	Upgraded() bool
	Saved(first media.Key, count uint32) ([]bool, error)
	TrackRecords(first media.Key, count uint32) ([]ledger.Record, error)
}

// Demand is this node's line to the coordinator.
type Demand interface {
	Up(member.ID) bool
	RebuildAhead(ctx context.Context, key media.Key, due time.Duration, lost ledger.Record) error
}

// Copies reads saved segments.
type Copies interface {
	Read(ctx context.Context, key media.Key, r ledger.Record, stuck func()) (*buffer.Buffer, error)
}

// Ladders knows the prepared ladders for one origin.
type Ladders struct {
	ledger  Ledger
	demand  Demand
	copies  Copies
	archive func() saved.ArchiveState

	// A track goes by the key of its first segment.
	surveys *lru.Cache[media.Key, *survey]
	losses  *lru.Cache[media.Key, time.Time]
	ahead
}

// New returns Ladders, which make lost segments again once Run is called.
func New(l Ledger, d Demand, c Copies, archive func() saved.ArchiveState) *Ladders {
	return &Ladders{ledger: l, demand: d, copies: c, archive: archive, surveys: newCache[*survey](), losses: newCache[time.Time](), ahead: newAhead()}
}

func newCache[V any]() *lru.Cache[media.Key, V] {
	cache, _ := lru.New[media.Key, V](tracksKept) // fails only for a size below 1
	return cache
}

// MayExist reports whether the cluster can record prepared segments, which it can't until the end of an upgrade.
func (l *Ladders) MayExist() bool { return l.ledger.Upgraded() }

// InReach lists the ladders that a new viewer of a revision may have, in the order of their forms.
func (l *Ladders) InReach(title *media.Title) (ladders []offer.Prepared) {
	for _, form := range media.PreparedForms {
		ladder, whole, inReach := l.read(title, form)
		if whole && inReach && prepare.FormsOf(l.ledger, &title.Plan).Has(form) {
			ladders = append(ladders, ladder)
		}
	}
	return ladders
}

// Offers reports whether InReach has the ladder of one form.
func (l *Ladders) Offers(title *media.Title, form media.Form) bool {
	if !prepare.FormsOf(l.ledger, &title.Plan).Has(form) {
		return false
	}
	_, whole, inReach := l.read(title, form)
	return whole && inReach
}

// Recorded gives a ladder whose segments all have records, wherever their copies are.
func (l *Ladders) Recorded(title *media.Title, form media.Form) (_ offer.Prepared, whole bool) {
	ladder, whole, _ := l.read(title, form)
	return ladder, whole
}

// read takes a ledger that can't be read for one without the ladder. The viewer then gets the quick one.
func (l *Ladders) read(title *media.Title, form media.Form) (ladder offer.Prepared, whole, inReach bool) {
	rungs, segments := title.Plan.LadderIn(form), title.Plan.Segments()
	for _, rung := range rungs {
		marks, err := l.ledger.Saved(title.Key(rung.Rendition, 0), segments)
		if err != nil || slices.Contains(marks, false) {
			return ladder, false, false
		}
	}
	ladder.Form, inReach = form, true
	for _, rung := range rungs {
		track := title.Key(rung.Rendition, 0)
		s := l.surveyOf(&title.Plan, track)
		if s == nil {
			return ladder, false, false
		}
		ladder.Rungs, inReach = append(ladder.Rungs, s.Bitrates), inReach && s.inReach && !l.isSuspect(track)
	}
	return ladder, len(rungs) > 0, inReach
}

// survey is what the records of a whole track said.
type survey struct {
	offer.Bitrates
	inReach  bool
	up, down []member.ID // its holders, as they then stood
	archive  saved.ArchiveState
	until    time.Time
}

// surveyOf gives nil if the track lacks a record.
func (l *Ladders) surveyOf(plan *media.Plan, track media.Key) *survey {
	s, known := l.surveys.Get(track)
	if known && l.stillHolds(s) {
		return s
	}
	records, err := l.ledger.TrackRecords(track, plan.Segments())
	if err != nil || slices.ContainsFunc(records, func(r ledger.Record) bool { return r.Size == 0 }) {
		return nil
	}
	s = l.survey(plan, records)
	l.surveys.Add(track, s)
	return s
}

func (l *Ladders) stillHolds(s *survey) bool {
	isDown := func(id member.ID) bool { return !l.demand.Up(id) }
	isRecent := time.Now().Before(s.until) && s.archive == l.archive()
	return isRecent && !slices.ContainsFunc(s.up, isDown) && !slices.ContainsFunc(s.down, l.demand.Up)
}

func (l *Ladders) survey(plan *media.Plan, records []ledger.Record) *survey {
	s := &survey{inReach: true, archive: l.archive(), until: time.Now().Add(inReachFor)}
	var seen, up member.Set
	var bytes int64
	for _, record := range records {
		bytes += int64(record.Size)
		for _, id := range record.Holders {
			switch {
			case seen.Has(id):
			case l.demand.Up(id):
				up.Add(id)
				s.up = append(s.up, id)
			default:
				s.down = append(s.down, id)
			}
			seen.Add(id)
		}
		if !record.InReach(up.Has, s.archive) {
			s.inReach, s.until = false, time.Now().Add(outOfReachFor)
		}
	}
	s.Peak = plan.Peak(func(index uint32) int { return int(records[index].Size) })
	s.Average = min(s.Peak, int(float64(8*bytes)/plan.Length().Seconds()))
	return s
}

// NoteLoss takes the news that no holder gave a segment. A disk may have been wiped, and the records would not
// show that, so the track's other segments are in doubt too.
func (l *Ladders) NoteLoss(key media.Key) { l.losses.Add(key.At(0), time.Now()) }

func (l *Ladders) isSuspect(track media.Key) bool {
	at, known := l.losses.Get(track)
	return known && time.Since(at) < lossMemory
}
