package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/measure/record"
	"github.com/wick-cluster/wick/internal/media"
)

// judge holds one record against the promises.
type judge struct {
	*Result
	rec     *record.Record
	opts    Options
	hosts   map[string]string          // by node id
	epochs  map[uint32][]record.Status // by node: its answers that name a coordinator
	lookups map[media.Key][]record.Lookup
}

// Record holds a merged record, ramp included, against the promises.
func Record(rec *record.Record, opts Options) *Result {
	j := newJudge(rec, opts)
	j.record()
	return j.Result
}

func (j *judge) record() {
	rec := j.rec
	j.bodies()
	j.unsaved()
	for _, p := range rec.Probes {
		if j.namesItsRevision(p.Key, p.At) {
			j.ledgerEntry(p)
		}
	}
	for _, l := range rec.Lookups {
		if j.counts(l) {
			j.lookups[l.Key] = append(j.lookups[l.Key], l)
		}
	}
	j.staleLookups()
	j.clocks()
	j.catalogue()
	j.documents()
	j.rungLengths()
	j.faults()
	j.starts()
	j.stalls()
	j.coordinators()
	if len(rec.Shards) < rec.Run.Shards {
		j.note("only %d of the run's %d shards were checked", len(rec.Shards), rec.Run.Shards)
	}
	for _, o := range j.outages() {
		j.note("no majority from %s to %s, as stated: new viewers may be refused then", o.From, o.To)
	}
}

func newJudge(rec *record.Record, opts Options) *judge {
	opts.Cold, opts.Warm, opts.Failover = cmp.Or(opts.Cold, 3*time.Second), cmp.Or(opts.Warm, time.Second), cmp.Or(opts.Failover, time.Minute)
	opts.Stated = slices.Concat(rec.Stated, opts.Stated)
	j := &judge{
		Result: &Result{Version: 1, Notes: []string{}}, rec: rec, opts: opts, hosts: map[string]string{}, epochs: map[uint32][]record.Status{},
		lookups: map[media.Key][]record.Lookup{},
	}
	for i := range j.Findings {
		j.Findings[i] = Finding{Promise: Promise(i + 1), Examples: []string{}}
	}
	for _, n := range rec.Run.Nodes {
		j.hosts[n.ID] = n.Host
	}
	for _, s := range rec.Statuses {
		if s.Coordinator != "" {
			j.epochs[s.Node] = append(j.epochs[s.Node], s)
		}
	}
	return j
}

func (j *judge) node(n uint32) string { return j.rec.Run.Name(n) }

// bodies checks that each segment had one body, and each body one place in its rendition.
func (j *judge) bodies() {
	places := map[record.Fingerprint]media.Key{}
	for i, s := range j.rec.Segments {
		before := &j.rec.Segments[max(0, i-1)]
		if j.expect(SavedForever, i == 0 || before.Key != s.Key) {
			j.violate(SavedForever, "%s was served as %s by %s at %s, and as %s by %s at %s",
				s.Key, before.Body, j.node(before.Node), before.Served(), s.Body, j.node(s.Node), s.Served())
		}
		if before.Key.At(0) != s.Key.At(0) {
			clear(places)
		}
		other, seen := places[s.Body]
		if j.expect(ManifestsHold, !seen) {
			j.violate(ManifestsHold, "%s and %s were served with the same bytes", other, s.Key)
		}
		places[s.Body] = s.Key
	}
}

// ledgerEntry checks what a node said of a segment after it had been served.
func (j *judge) ledgerEntry(p record.Probe) {
	served := j.rec.Find(p.Key)
	excused := !p.Saved && j.withdrawn(p.Key.Title, p.At, p.At)
	if served == nil || excused {
		return
	}
	holders := slices.Compact(slices.Sorted(slices.Values(p.Holders)))
	isAsRecorded := p.Body == served.Body && p.Size == served.Size
	j.Of(SavedForever).Checked++
	switch {
	case !p.Saved:
		j.violate(SavedForever, "%s was served at %s, and %s said at %s that it is not saved", p.Key, served.Served(), j.node(p.Node), p.At)
		return
	case !isAsRecorded && !j.rec.Encrypted[p.Key.Title]:
		j.violate(SavedForever, "%s was served as %s (%d bytes), and %s has it recorded as %s (%d bytes)",
			p.Key, served.Body, served.Size, j.node(p.Node), p.Body, p.Size)
	case slices.Equal(holders, []string{record.InArchive}): // the audit fetches it like any other
		if !j.opts.Archive {
			j.violate(SavedForever, "%s has no holders, and %s says that it is archived, but no archive was stated", p.Key, j.node(p.Node))
		}
	case slices.Equal(holders, []string{record.Pruned}): // likewise
		if !j.opts.Pruned {
			j.violate(SavedForever, "%s has no holders, and %s says that it is pruned, but no pruning was stated", p.Key, j.node(p.Node))
		}
		if p.At < served.Served() { // the epoch is that of an earlier save
			return
		}
	case len(holders) < 2:
		j.violate(SavedForever, "%s has only the holders %v, says %s", p.Key, p.Holders, j.node(p.Node))
	case j.oneHost(holders) && !j.hadOneHost(p.At):
		j.violate(SavedForever, "%s has all its holders %v on host %s", p.Key, p.Holders, j.hosts[holders[0]])
	}
	if deposedBy := j.epochKnownBefore(served); j.expect(EpochsFence, p.Epoch >= deposedBy) {
		j.violate(EpochsFence, "%s was unsaved at %s, well into epoch %d, and then recorded under epoch %d", p.Key, served.Asked, deposedBy, p.Epoch)
	}
}

func (j *judge) oneHost(holders []string) bool {
	host, known := j.hosts[holders[0]]
	return known && !slices.ContainsFunc(holders, func(id string) bool { return j.hosts[id] != host })
}

// catchUp is how long a node gets, once it knows a coordinator, to apply what earlier ones committed.
const catchUp = record.Time(5 * time.Second / time.Microsecond)

// epochKnownBefore is the lowest epoch under which a segment can have been recorded: if a node that had long
// followed some epoch still called it cold, no earlier epoch had saved it.
func (j *judge) epochKnownBefore(s *record.Segment) (epoch uint64) {
	if !s.Cold {
		return 0
	}
	for _, status := range j.epochs[s.Node] {
		if status.At+catchUp <= s.Asked {
			epoch = status.Epoch
		}
	}
	return epoch
}

// documents checks that no URL of a playlist or init segment changed its content. Each is complete from the first request,
// so even growth would be a change.
func (j *judge) documents() {
	names := [...]string{record.Multivariant: "multivariant playlist", record.MediaPlaylist: "media playlist", record.Init: "init segment"}
	first := map[string]record.Document{}
	for _, d := range j.rec.Documents {
		url := d.Path
		if file, _, _ := strings.Cut(url, "?"); strings.HasSuffix(file, "/master.m3u8") { // which no cache keeps, and which lists the newest revision
			url += " of " + string(d.Title)
		}
		was, seen := first[url]
		if !seen {
			first[url] = d
		}
		if j.expect(ManifestsHold, !seen || was.Content == d.Content) {
			j.violate(ManifestsHold, "the %s %s changed: %s (%d segments) from %s at %s, then %s (%d segments) from %s at %s",
				names[d.Kind], d.Path, was.Content, was.Entries, j.node(was.Node), was.Seen, d.Content, d.Entries, j.node(d.Node), d.Seen)
		}
	}
}

// rungLengths checks that a viewer who switches or is steered to another rung finds as many segments there.
func (j *judge) rungLengths() {
	first := map[media.TitleID]record.Document{}
	for _, d := range j.rec.Documents {
		if d.Kind != record.MediaPlaylist || d.Rendition.Kind() != media.Video {
			continue
		}
		was, seen := first[d.Title]
		if !seen {
			first[d.Title] = d
		} else if j.expect(ManifestsHold, was.Entries == d.Entries) {
			j.violate(ManifestsHold, "%s lists %d segments, and %s lists %d", was.Path, was.Entries, d.Path, d.Entries)
		}
	}
}

var faultRules = [...]struct {
	breaks Promise
	what   string
}{
	record.WrongBody:    {ManifestsHold, "a body that does not match its ETag"},
	record.NoLength:     {ManifestsHold, "a segment without Content-Length"},
	record.BadPlaylist:  {ManifestsHold, "a bad playlist"},
	record.NotFound:     {ManifestsHold, "404 for something that is listed"},
	record.NoRetryHint:  {StartsInTime, "a refusal without a retry hint"},
	record.BadStatus:    {PlaybackKept, "an error"},
	record.Shed:         {PlaybackKept, "no segment for a viewer who was watching"},
	record.BadRedirect:  {ManifestsHold, "a bad redirect"},
	record.UnsavedStart: {SavedForever, "an unsaved segment without two copies to a viewer who was not yet watching"},
	record.BadSteering:  {ManifestsHold, "bad steering"},
}

func (j *judge) faults() {
	for _, v := range j.rec.Viewing {
		j.Of(PlaybackKept).Checked += int(v.Later)
	}
	for _, f := range j.rec.Faults {
		rule := faultRules[f.Kind]
		excused := false
		switch f.Kind {
		case record.Shed:
			excused = j.mayShed(&f)
		case record.NotFound:
			excused = j.mayBeMissing(&f)
		}
		if j.expect(rule.breaks, excused) {
			j.violate(rule.breaks, "%s gave %s at %s: %s: %s", j.node(f.Node), rule.what, f.At, f.Path, f.Detail)
		}
	}
}

func (j *judge) coordinators() {
	leaders := map[uint64]string{}
	for node, statuses := range j.epochs {
		for i, s := range statuses {
			leaders[s.Epoch] = cmp.Or(leaders[s.Epoch], s.Coordinator)
			if j.expect(EpochsFence, leaders[s.Epoch] == s.Coordinator) {
				j.violate(EpochsFence, "epoch %d had two coordinators, %s and %s", s.Epoch, leaders[s.Epoch], s.Coordinator)
			}
			if i > 0 && s.Epoch < statuses[i-1].Epoch {
				j.violate(EpochsFence, "%s went back from epoch %d to %d at %s", j.node(node), statuses[i-1].Epoch, s.Epoch, s.At)
			}
		}
	}
	for _, gap := range j.unserved() {
		if j.expect(EpochsFence, (gap.Length()-covered(j.outages(), gap)).Duration() <= j.opts.Failover) {
			j.violate(EpochsFence, "viewers asked for cold segments from %s to %s with a majority up, and none was made", gap.From, gap.To)
		}
	}
}

// unserved lists the stretches in which viewers went on waiting for cold segments, or being
// refused them, and no cold segment was served.
func (j *judge) unserved() (gaps []record.Interval) {
	type wait struct {
		record.Interval
		served bool
	}
	var waits []wait
	for _, s := range j.rec.Segments {
		if s.Cold {
			waits = append(waits, wait{record.Interval{From: s.Asked, To: s.Served()}, true})
		}
	}
	for _, s := range j.rec.Starts {
		unserved := s.Outcome == record.Refused || s.Outcome == record.Failed
		if unserved && !j.withdrawn(s.Key.Title, s.Began, s.Began+s.Took) {
			waits = append(waits, wait{record.Interval{From: s.Began, To: s.Began + s.Took}, false})
		}
	}
	for _, f := range j.rec.Faults {
		if f.Kind == record.Shed {
			waits = append(waits, wait{record.Interval{From: f.Since, To: f.At}, false})
		}
	}
	slices.SortFunc(waits, func(a, b wait) int { return cmp.Compare(a.To, b.To) })
	var lastServed record.Time
	open := false
	for _, w := range waits {
		if !open {
			gaps = append(gaps, w.Interval)
		}
		gap := &gaps[len(gaps)-1]
		gap.From, gap.To = max(lastServed, min(gap.From, w.From)), w.To
		open = !w.served
		if w.served {
			lastServed = w.To
		}
	}
	return gaps
}
