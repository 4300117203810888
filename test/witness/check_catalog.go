package main

import (
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	reachLimit = 2 * time.Second // a change holds on every sound node after this long
	never      = Time(math.MaxInt64 / 2)
)

// edit is a change of a title, which took effect at some moment between two times.
type edit struct {
	Edit
	tried, confirmed Time
}

// catalogue is the edits of each title, in order.
type catalogue map[string][]edit

// readCatalogue joins the attempts at each edit. One that was neither confirmed nor refused may take effect at any time.
func readCatalogue(events []*Event) catalogue {
	all := catalogue{}
	for _, e := range events {
		if e.Kind != Change || e.Edit == nil || e.Code/100 == 4 {
			continue
		}
		id := base(e.Edit.Subject)
		if n := len(all[id]); n == 0 || all[id][n-1].confirmed != never {
			all[id] = append(all[id], edit{*e.Edit, max(e.Sent, e.Edit.At), never})
		}
		if e.ok() {
			all[id][len(all[id])-1].confirmed = max(e.ended(), e.Edit.At)
		}
	}
	return all
}

// subjectOf names the revision that a request is about, or the title if it asks for whichever is the newest.
func subjectOf(e *Event) string {
	if e.Of != "" {
		return exact(e.Of)
	}
	rest := strings.TrimPrefix(strings.TrimPrefix(e.Path, "/titles/"), "/api/v1/segments/")
	id, file, _ := strings.Cut(rest, "/")
	if slices.Contains(openings, file) {
		return id
	}
	return exact(id)
}

// absence says whether something may have been absent between two times, and whether it surely was throughout.
func (c catalogue) absence(subject string, from, to Time, deeds ...Deed) (may, must bool) {
	edits := c[base(subject)]
	for i, begun := range edits {
		concernsSubject := begun.Subject == subject || begun.Subject == base(subject)
		if !slices.Contains(deeds, begun.Deed) || !concernsSubject {
			continue
		}
		ended := edit{tried: never, confirmed: never}
		if at := slices.IndexFunc(edits[i:], func(e edit) bool { return e.Deed == Resume }); at >= 0 && begun.Deed == Stop {
			ended = edits[i+at]
		}
		overlaps := begun.tried <= to && from <= ended.confirmed
		covers := begun.confirmed+reachLimit <= from && to < ended.tried
		may = may || overlaps
		must = must || covers
	}
	return may, must
}

// missing reports whether a segment may have been absent by some of these deeds at a given time.
func (c catalogue) missing(key string, when Time, deeds ...Deed) bool {
	id, _, _ := strings.Cut(key, "/")
	may, _ := c.absence(exact(id), when, when, deeds...)
	return may
}

func revisionOf(id string) int {
	_, digits, _ := strings.Cut(exact(id), "~")
	n, _ := strconv.Atoi(digits)
	return n
}

// absences judges the requests for what was withdrawn or deleted. It takes those that were not
// served out of the record, since no other promise is owed to them.
func (c *checker) absences() {
	c.events = slices.DeleteFunc(slices.Clone(c.events), func(e *Event) bool {
		deeds := []Deed{Stop, Delete}
		if e.Kind == Lookup {
			deeds = []Deed{Delete}
		} else if !isMedia(e) && e.Kind != Glance {
			return false
		}
		subject, sound := subjectOf(e), c.always(c.sound[e.Node], e.Sent-reachLimit, e.ended())
		may, must := c.catalogue.absence(subject, e.Sent, e.ended(), deeds...)
		gone, served := e.Code == 404 || e.Code == 410, e.Code >= 200 && e.Code < 400
		switch _, deleted := c.catalogue.absence(subject, e.Sent, e.ended(), Delete); {
		case deleted && sound:
			c.expect(StaysDeleted, gone, "%s", e)
		case must && sound:
			c.expect(Stopped, gone, "%s", e)
		case must && e.Kind != Lookup && e.Code != 0:
			c.expect(StaysDown, !served, "%s, on a node that was cut off or coming back", e)
		case may && sound:
			c.expect(NeverDropped, gone || served, "%s, on a node that had a majority", e)
		}
		if may && gone && isMedia(e) {
			c.expect(Caching, strings.Contains(e.Header["Cache-Control"], "no-store"), "%s lacks no-store", e)
		}
		unsaved := e.Kind == Lookup && e.Answer != nil && !e.Answer.Saved // it was deleted in mid-request
		absent := !served || unsaved
		excused := may && absent
		return excused || e.Kind == Glance
	})
}

// revisions checks where a title's own playlist leads: never to an older revision than was confirmed
// in time, nor to a newer one than was sent. That viewers of an old one watch on is every other promise's job.
func (c *checker) revisions() {
	for _, e := range c.events {
		id := subjectOf(e)
		answered := e.ok() || redirects(e)
		if e.Kind != Master || id != base(id) || !answered {
			continue
		}
		led, oldest, newest := id, 1, 1
		if to, err := url.Parse(e.Header["Location"]); redirects(e) && err == nil {
			led = subjectOf(&Event{Path: (&url.URL{Path: e.Path}).ResolveReference(to).Path})
		}
		if number := e.Header[revisionHeader]; number != "" {
			led = base(led) + "~" + number
		}
		for _, edit := range c.catalogue[id] {
			if edit.Deed == Replace && edit.tried <= e.ended() {
				newest = revisionOf(edit.Subject)
				if edit.confirmed+reachLimit <= e.Sent && c.always(c.sound[e.Node], e.Sent-reachLimit, e.ended()) {
					oldest = newest
				}
			}
		}
		if newest > 1 || redirects(e) {
			c.expect(Revisions, base(led) == id && oldest <= revisionOf(led) && revisionOf(led) <= newest, "%s leads to %s", e, led)
		}
	}
}

// redirects reports whether a reply is the one kind of redirect that wick may give.
func redirects(e *Event) bool {
	to, err := url.Parse(e.Header["Location"])
	return e.Kind == Master && e.Code == 302 && err == nil && to.Path != "" && to.Scheme+to.Host == ""
}

// clearedBy is the last time, before a given one, at which the cluster was asked and said that no deleted copy was left.
func (c *checker) clearedBy(when Time) (cleared Time) {
	for _, e := range c.events {
		if e.Kind == Deletions && e.ok() && e.Answer != nil && e.Answer.Revisions == 0 && e.ended() <= when {
			cleared = e.Sent
		}
	}
	return cleared
}

// erased reports whether a segment's deletion had been confirmed by some time.
func (c catalogue) erased(key string, by Time) bool {
	id, _, _ := strings.Cut(key, "/")
	_, must := c.absence(exact(id), by+reachLimit, by+reachLimit, Delete)
	return must
}
