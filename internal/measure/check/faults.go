package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// Validate refuses a record that can prove nothing, and whatever is stated of a node or a title that the run did not have.
func (o *Options) Validate(rec *record.Record) error {
	if len(rec.Starts)+len(rec.Segments)+len(rec.Faults) == 0 {
		return errors.New(`the record has no request: give "wick bench" more viewers or more time`)
	}
	asked := titlesOf(rec)
	for _, s := range o.Stated {
		ofNode := s.Kind == record.Down || s.Kind == record.CutOff
		id := media.TitleID(s.Subject)
		switch {
		case ofNode && !slices.ContainsFunc(rec.Run.Nodes, func(n record.Node) bool { return n.ID == s.Subject }):
			return fmt.Errorf("the run had no node %q", s.Subject)
		case isOfCatalogue(s) && id.Revision() == 0:
			return fmt.Errorf("--%s: %q is no revision, such as film~2", s.Kind, id)
		case isOfCatalogue(s) && !asked[id.Base()]:
			return fmt.Errorf("--%s: no viewer asked for the title %q, so nothing can be checked of it: correct the id, or leave it out", s.Kind, id.Base())
		}
	}
	return nil
}

// titlesOf gives the titles that viewers asked for, in any revision, whether or not they played.
func titlesOf(rec *record.Record) map[media.TitleID]bool {
	titles := map[media.TitleID]bool{}
	for _, s := range rec.Starts {
		titles[s.Key.Title.Base()] = true
	}
	for _, f := range rec.Faults {
		titles[f.Title.Base()] = true
	}
	for _, d := range rec.Documents {
		titles[d.Title.Base()] = true
	}
	return titles
}

// stated lists the times of some kinds of stated fault, for a node, a title or, with no subject, the cluster.
func (j *judge) stated(subject string, kinds ...record.StatedKind) (times []record.Interval) {
	for _, s := range j.opts.Stated {
		if s.Subject == subject && slices.Contains(kinds, s.Kind) {
			times = append(times, s.Interval)
		}
	}
	return times
}

func (j *judge) outages() []record.Interval { return j.stated("", record.NoMajority) }

// faultTimes lists when a node was down or cut off.
func (j *judge) faultTimes(id string) []record.Interval {
	return j.stated(id, record.Down, record.CutOff)
}

// hadFault reports whether any fault is stated between two moments. A change of the catalogue is none.
func (j *judge) hadFault(from, to record.Time) bool {
	return slices.ContainsFunc(j.opts.Stated, func(s record.Stated) bool {
		return !isOfCatalogue(s) && touches([]record.Interval{s.Interval}, from, to)
	})
}

func isOfCatalogue(s record.Stated) bool {
	return slices.Contains(absenceKinds, s.Kind) || s.Kind == record.Replaced
}

func touches(times []record.Interval, from, to record.Time) bool {
	return slices.ContainsFunc(times, func(t record.Interval) bool { return t.From <= to && from <= t.To })
}

// covered is how much of an interval lies in at least one of the times.
func covered(times []record.Interval, i record.Interval) (length record.Time) {
	for _, t := range slices.SortedFunc(slices.Values(times), func(a, b record.Interval) int { return cmp.Compare(a.From, b.From) }) {
		length += t.Overlap(i.From, i.To)
		i.From = max(i.From, t.To)
	}
	return length
}

// hadOneHost reports whether, at some time up to the given one, only one host had a node that was up.
// Both copies of a segment may rightly have gone to it then.
func (j *judge) hadOneHost(until record.Time) bool {
	moments := []record.Time{0}
	for id := range j.hosts {
		for _, t := range j.faultTimes(id) {
			moments = append(moments, t.From)
		}
	}
	return slices.ContainsFunc(moments, func(at record.Time) bool {
		live := map[string]bool{}
		for id, host := range j.hosts {
			if !touches(j.faultTimes(id), at, at) {
				live[host] = true
			}
		}
		return at <= until && len(live) <= 1
	})
}
