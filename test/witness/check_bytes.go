package main

import (
	"cmp"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

const frame = 0.05 // seconds: a duration may be rounded to whole frames

func (c *checker) savedSegments() {
	audited, owner, inBucket := map[string]bool{}, map[string]string{}, map[string]bool{}
	for _, e := range c.events {
		for _, hash := range e.Found {
			inBucket[hash] = inBucket[hash] || e.Node == bucket
		}
	}
	for _, e := range c.events {
		h := c.segments[e.Key]
		hash, size, saved := claim(e)
		if saved {
			c.expect(SameBytes, hash == h.hash && size == h.size, "%s has %.12s, but %s had %.12s", e, hash, h.proof, h.hash)
			if owner[hash] == "" {
				owner[hash] = e.Key
			}
			c.expect(RightSegment, owner[hash] == e.Key, "%s has the bytes of %s", e, owner[hash])
		}
		if e.Kind == Lookup && e.ok() && c.savedBy(e.Key, e.Sent) {
			c.expect(StaysSaved, saved, "%s says unsaved after %s", e, h.proof)
		}
		if e.Kind == Lookup && saved {
			accountedFor := inBucket[short(hash)] || c.catalogue.missing(e.Key, c.time(c.ticks), Delete)
			archived := e.Answer.Archived && accountedFor
			c.expect(TwoHolders, archived || c.spread(e.Answer.Holders), "%s names %v", e, e.Answer.Holders)
			if len(e.Answer.Holders) == 0 {
				c.measure("lookup: only in the archive", e.Took)
			}
		}
		if e.Kind == Segment && saved && c.savedBy(e.Key, e.Sent) {
			c.expect(WarmLabel, e.Header["X-Wick-Start"] == "warm", "%s is not called warm after %s", e, h.proof)
		}
		if e.Audit && !e.ok() && !redirects(e) {
			c.expect(StillServed, false, "%s", e)
		}
		audits := e.Audit && e.Kind == Segment && saved
		audited[e.Key] = audited[e.Key] || audits
	}
	for _, key := range slices.Sorted(maps.Keys(c.segments)) {
		c.expect(StillServed, audited[key] || c.catalogue.missing(key, c.time(c.ticks), Stop, Delete), "%s was not served in the audit", key)
	}
}

// unsavedSegments checks that only a viewer who was watching got bytes with no copies, when saves were slow and not long without a majority,
// and that they are those of every other reply.
func (c *checker) unsavedSegments() {
	first := map[string]*Event{}
	for _, e := range c.events {
		if e.Kind != Segment || !e.ok() || !e.unsaved() {
			continue
		}
		c.measure("unsaved segment", e.Took)
		c.expect(StaysSaved, c.ever(c.connected[e.Node], e.ended()-watchersOutlast, e.ended()), "%s is unsaved, long after its node had a majority", e)
		lacksOnlyItsCommit := e.Header["X-Wick-Copies"] == "2" && c.ever(c.connected[e.Node], e.ended()-startsOutlast, e.ended())
		lacksOnlyItsCommit = lacksOnlyItsCommit && e.lateBy() >= lateCommit && e.lateBy() <= startsOutlast
		c.expect(StaysSaved, e.Began == 0 || lacksOnlyItsCommit, "%s is unsaved, and a start", e)
		c.expect(StaysSaved, c.hasCause(e), "%s is unsaved, and its cause %q is none", e, e.Header["X-Wick-Unsaved"])
		first[e.Key] = cmp.Or(first[e.Key], e)
		c.expect(SameBytes, e.Hash == first[e.Key].Hash, "%s and %s have different unsaved bytes", e, first[e.Key])
		h := c.segments[e.Key]
		if h != nil {
			c.expect(SameBytes, e.Hash == h.hash, "%s has %.12s unsaved, but %s has %.12s", e, e.Hash, h.proof, h.hash)
		}
	}
}

// hasCause reports whether an unsaved reply says that its commit is late, as it can be on any machine that stalls, or has
// waited for a save during a fault.
func (c *checker) hasCause(e *Event) bool {
	if e.lateBy() != 0 {
		return e.lateBy() >= lateCommit
	}
	return e.Took >= 2*lateCommit && !c.allSound(e.Sent-slowestMajority, e.ended())
}

// spread reports whether these are two members or more, on two hosts. One host will do if it has a
// majority of the nodes, because only then can it be the only one live when a segment is saved.
func (c *checker) spread(holders []string) bool {
	nodes, hosts := map[string]bool{}, map[string]bool{}
	for _, n := range holders {
		if host := c.host[n]; host != "" {
			nodes[n], hosts[host] = true, true
		}
	}
	there := 0
	for _, host := range c.host {
		if hosts[host] {
			there++
		}
	}
	spreadOverHosts := len(hosts) >= 2 || 2*there > len(c.nodes)
	return len(nodes) >= 2 && spreadOverHosts
}

// censuses looks on the disks for every segment that was saved before each census began, and for none that was deleted.
func (c *checker) censuses() {
	began, ended, holders := map[string]Time{}, map[string]Time{}, map[string]map[string][]string{}
	for _, e := range c.events {
		if e.Kind != Census {
			continue
		}
		if holders[e.Path] == nil {
			began[e.Path], holders[e.Path] = e.Sent, map[string][]string{}
		}
		ended[e.Path] = e.ended()
		for _, hash := range e.Found {
			holders[e.Path][hash] = append(holders[e.Path][hash], e.Node)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(began)) {
		cleared := c.clearedBy(began[name])
		for _, key := range slices.Sorted(maps.Keys(c.segments)) {
			h := c.segments[key]
			switch found := holders[name][short(h.hash)]; {
			case c.catalogue.erased(key, cleared):
				c.expect(NoCopyLeft, found == nil, "census %q found %s on %v, after its last copy was said to be gone", name, key, found)
			case c.savedBy(key, began[name]) && !c.catalogue.missing(key, ended[name], Delete):
				c.expect(TwoCopies, c.spread(found) || slices.Contains(found, bucket), "census %q found %s on %v, after %s", name, key, found, h.proof)
			}
		}
	}
}

func (c *checker) playlists() {
	first := map[string]*Event{}
	for _, e := range c.events {
		isDocument := e.Kind == Master || e.Kind == Playlist || e.Kind == Init
		if !e.ok() || !isDocument {
			continue
		}
		which := e.Path + " " + e.Header[revisionHeader] // a title's own playlist is that of its newest revision
		if first[which] == nil {
			first[which] = e
		}
		c.expect(FixedLists, e.Hash == first[which].Hash, "%s differs from %s", e, first[which])
		switch l := e.Listing; {
		case e.Kind == Master && path.Ext(e.Path) == ".m3u8":
			c.expect(FixedLists, l != nil && l.InOrder && (l.Entries == len(renditions)) == wholeLadder(e) && l.Entries > 0, "%s lists %+v", e, l)
		case e.Kind == Playlist:
			c.expect(FixedLists, l != nil && l.Ended && l.InOrder && math.Abs(l.Seconds-l.Planned) < frame, "%s lists %+v", e, l)
		}
	}
}

// wholeLadder tells a title's or a revision's own playlist from a shorter one to which that leads.
// admitsOrNames reports whether a multivariant playlist is where a viewer begins, or is one viewer's short ladder.
func admitsOrNames(e *Event) bool {
	return wholeLadder(e) || strings.HasPrefix(path.Base(e.Path), "viewer-")
}

func wholeLadder(e *Event) bool { return slices.Contains(openings, path.Base(e.Path)) }

func isMedia(e *Event) bool {
	return slices.Contains([]Kind{Master, Playlist, Init, Segment, Partial}, e.Kind)
}

// replies checks what each reply must get right by itself.
func (c *checker) replies() {
	for _, e := range c.events {
		if e.Code == 0 {
			continue
		}
		switch {
		case e.Kind == NoToken:
			c.expect(Guarded, e.Code == 401 || e.Code == 503, "%s", e)
		case e.Kind == Unknown:
			c.expect(True404, e.Code == 404 || e.Code == 503, "%s", e)
		case isMedia(e) || e.Kind == Lookup:
			c.expect(True404, e.Code != 404 && e.Code != 410, "%s, though its import was confirmed", e)
		}
		if !isMedia(e) {
			continue
		}
		caching := "immutable"
		if e.Code >= 400 || redirects(e) || e.ByID || e.unsaved() {
			caching = "no-store"
		} else if e.Kind == Master && admitsOrNames(e) {
			caching = "no-cache"
		}
		c.expect(Caching, strings.Contains(e.Header["Cache-Control"], caching), "%s lacks %s", e, caching)
		switch {
		case e.Err != "":
			c.expect(WholeReplies, e.Header["Content-Length"] != "" && !c.always(c.alive[e.Node], e.Sent, e.ended()), "%s was cut off", e)
		case e.Kind == Partial && e.Code < 500 && e.Code != 404:
			c.expect(Parts, e.Want != nil && *e.Want == Want{e.Code, e.Hash, e.Header["ETag"]}, "%s is not %+v", e, e.Want)
		case e.Kind == Segment && e.ok():
			whole := e.Header["ETag"] == `"`+e.Hash+`"` && e.Header["Content-Length"] == strconv.Itoa(e.Length)
			c.expect(WholeReplies, whole, "%s has %d bytes with hash %s, and %v", e, e.Length, e.Hash, e.Header)
			c.expect(RightSegment, e.Position != nil && math.Abs(e.Position.Actual-e.Position.Listed) < frame, "%s begins at %+v", e, e.Position)
		}
	}
}
