package check

import (
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// reach is how long a change of the catalogue may take to hold on every connected node.
const reach = record.Time(2 * time.Second / time.Microsecond)

// absenceKinds are the ways to state that a title or a revision was withdrawn or deleted.
var absenceKinds = []record.StatedKind{record.Withdrawn, record.TakenDown}

// absences lists the times of some of those kinds for a revision, alone or with its whole title.
func (j *judge) absences(id media.TitleID, kinds ...record.StatedKind) []record.Interval {
	return slices.Concat(j.stated(string(id.Base()), kinds...), j.stated(id.Exact(), kinds...))
}

// withdrawn reports whether a revision was absent at some time between two moments.
func (j *judge) withdrawn(id media.TitleID, from, to record.Time) bool {
	return touches(j.absences(id, absenceKinds...), from, to)
}

// mayBeMissing excuses a 404. A title's own playlist outlives its first revision, which has the same id.
func (j *judge) mayBeMissing(f *record.Fault) bool {
	if f.Title == f.Title.Base() && strings.HasSuffix(f.Path, "/master.m3u8") {
		return touches(j.stated(string(f.Title), absenceKinds...), f.Since, f.At)
	}
	return j.withdrawn(f.Title, f.Since, f.At)
}

// replacedBy is the newest revision of a title that had been imported by some moment.
func (j *judge) replacedBy(id media.TitleID, at record.Time) (revision int) {
	revision = 1
	for _, s := range j.opts.Stated {
		if newer := media.TitleID(s.Subject); s.Kind == record.Replaced && newer.Base() == id.Base() && s.From <= at {
			revision = max(revision, newer.Revision())
		}
	}
	return revision
}

// namesItsRevision reports whether the API took a key for the revision that viewers meant. They asked
// by the title's own id, which from a replacement on stands for another.
func (j *judge) namesItsRevision(key media.Key, at record.Time) bool {
	return key.Title.Revision() > 1 || j.replacedBy(key.Title, at+reach) == 1
}

// connected reports whether a node was part of a majority during a request, and for long enough before it.
func (j *judge) connected(node uint32, from, to record.Time) bool {
	return !touches(slices.Concat(j.outages(), j.faultTimes(j.node(node))), from-reach, to)
}

// surelyAbsent reports whether every connected node had to refuse a revision throughout some time.
func (j *judge) surelyAbsent(id media.TitleID, from, to record.Time) bool {
	spans := func(t record.Interval) bool { return t.From+reach <= from && to <= t.To-reach }
	return j.takenDown(id, from, to) || slices.ContainsFunc(j.absences(id, record.Withdrawn), spans)
}

// takenDown reports whether every node had to, even one that was cut off. A takedown that has returned allows no delay.
func (j *judge) takenDown(id media.TitleID, from, to record.Time) bool {
	return slices.ContainsFunc(j.absences(id, record.TakenDown), func(t record.Interval) bool { return t.From <= from && to <= t.To })
}

// catalogue checks that nothing played while it was absent, and that new viewers got new revisions.
func (j *judge) catalogue() {
	if !slices.ContainsFunc(j.opts.Stated, isOfCatalogue) {
		return
	}
	served := func(key media.Key, node uint32, from, to record.Time) {
		hadHeard := j.surelyAbsent(key.Title, from, to) && j.connected(node, from, to)
		if j.expect(SavedForever, !hadHeard && !j.takenDown(key.Title, from, to)) {
			j.violate(SavedForever, "%s served %s at %s, while it was withdrawn or deleted", j.node(node), key, from)
		}
	}
	for _, s := range slices.Concat(j.rec.Segments, j.rec.Unsaved) {
		served(s.Key, s.Node, s.Asked, s.Served())
	}
	for _, s := range j.rec.Starts {
		if s.Outcome != record.Played {
			continue
		}
		served(s.Key, s.Node, s.Began, s.Began+s.Took)
		// A viewer who moved may have had the playlist from another node.
		owed := !s.Seek && s.Moves == 0 && j.connected(s.Node, s.Began, s.Began+s.Took)
		if newest := j.replacedBy(s.Key.Title, s.Began-reach); j.expect(ManifestsHold, !owed || s.Key.Title.Revision() >= newest) {
			j.violate(ManifestsHold, "%s led a new viewer to %s at %s, after revision %d had replaced it", j.node(s.Node), s.Key, s.Began, newest)
		}
	}
}

// stillAbsent asks each live node for one playlist of each revision that is absent now.
func (a *auditor) stillAbsent(ctx context.Context) error {
	asked := map[media.TitleID]bool{}
	for track, path := range a.lists {
		if now := a.now(); asked[track.Title] || !a.surelyAbsent(track.Title, now, now) {
			continue
		}
		asked[track.Title] = true
		for _, node := range a.live {
			at, err := url.Parse(a.urls[node])
			if err != nil {
				return err
			}
			at.Path = path
			err = a.get(ctx, at, io.Discard)
			if err != nil && !errors.Is(err, errNotServed) {
				return err
			}
			if a.expect(SavedForever, err != nil) {
				a.violate(SavedForever, "%s still serves %s, which was withdrawn or deleted", a.node(node), path)
			}
		}
	}
	return nil
}
