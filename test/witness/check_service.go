package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

const (
	coldLimit       = 3 * time.Second
	warmLimit       = time.Second
	watchersOutlast = 31 * time.Second // without a majority, with a second for the reply
	startsOutlast   = 11 * time.Second // likewise
	lateCommit      = time.Second      // is the least that an unsaved reply may state
	slowestMajority = 7 * time.Second  // saves may be slow for so long after a fault
	refill          = 30 * time.Second // and encodes for so long
	segmentPlays    = 4 * time.Second
	takeoverLimit   = 60 * time.Second
	unreadyLimit    = 1300*time.Millisecond + grain
	leaseLasts      = 25 * time.Second // a node may answer for at least so long after it has lost its majority
	longestWait     = 30 * time.Second // after which even a viewer who is playing on gets an answer
	learningTime    = 2 * time.Second  // a sound node knows of a saved segment after this long
)

// service checks who was served, who was refused, and how quickly.
func (c *checker) service() {
	stated := slices.DeleteFunc(slices.Clone(c.events), func(e *Event) bool { return e.Kind != Full })
	full := func(from, to Time) bool {
		return slices.ContainsFunc(stated, func(e *Event) bool { return e.Sent <= to && from <= e.ended() })
	}
	for _, e := range c.events {
		if !isMedia(e) && e.Kind != Lookup && e.Kind != Unknown && e.Kind != Import {
			continue
		}
		if e.Code == 503 {
			seconds, err := strconv.Atoi(e.Header["Retry-After"])
			c.expect(Refusals, err == nil && seconds >= 0, "%s has no retry hint", e)
		}
		if !isMedia(e) || e.Code == 404 || e.Code == 410 {
			continue
		}
		goodStatus := e.Code == 200 || e.Code == 206 || e.Code == 304 || redirects(e)
		served := e.Err == "" && goodStatus
		began := cmp.Or(e.Began, e.Sent)
		mayShorten := e.Kind == Master && wholeLadder(e) && full(began, e.ended())
		switch sound := c.always(c.sound[e.Node], began, e.ended()); {
		case sound && mayShorten && e.Code == 503:
			c.expect(Refusals, e.ended()-began <= coldLimit, "%s", e)
			c.measure("turned away", e.Took)
		case sound:
			c.expect(NeverDropped, served, "%s, on a node that had a majority", e)
			if playsOn := e.Kind == Segment && e.Began == 0; playsOn && c.allSound(e.Sent-refill, e.ended()) {
				c.expect(NeverDropped, e.Took <= segmentPlays, "%s came after the segment before it had ended, with every node sound", e)
			}
			short := redirects(e) && !wholeLadder(&Event{Path: e.Header["Location"]})
			if short {
				c.measure("short ladder", e.Took)
			}
			if e.Kind == Master && wholeLadder(e) && !mayShorten {
				c.expect(WholeLadder, !short, "%s leads to %s, with slots to spare", e, e.Header["Location"])
			}
		case c.always(c.alive[e.Node], e.Sent, e.ended()):
			c.withoutMajority(e, served)
		}
	}
}

// starts times each start from its first playlist request to the last byte of its first segment and its sound.
func (c *checker) starts() {
	type start struct {
		began Time
		node  string
	}
	var order []start
	parts := map[start][]*Event{}
	for _, e := range c.events {
		servedOrLate := e.ok() || e.Took > coldLimit
		if s := (start{e.Began, e.Node}); e.Began != 0 && e.Kind == Segment && !e.Audit && servedOrLate {
			parts[s] = append(parts[s], e)
			if len(parts[s]) == 1 {
				order = append(order, s)
			}
		}
	}
	for _, s := range order {
		c.startTime(parts[s])
	}
}

// startTime allows 3 s only if a lookup found a part unsaved after the start began. A reply's label can only count against wick.
func (c *checker) startTime(parts []*Event) {
	e := slices.MaxFunc(parts, func(a, b *Event) int { return cmp.Compare(a.ended(), b.ended()) })
	warm, cold, seenSaved := true, false, e.Began
	for _, part := range parts {
		h := c.segments[part.Key]
		if h == nil { // it was never saved
			warm, cold = false, true
			continue
		}
		// The label tells of the segment's request. The save may have come while the playlists loaded.
		labelled := part.ok() && part.Header["X-Wick-Start"] == "warm" && max(h.lastCold, h.unsaved) < e.Began
		wasSaved := c.savedBy(part.Key, e.Began) || labelled
		warm = warm && wasSaved
		cold, seenSaved = cold || h.unsaved >= e.Began, max(seenSaved, h.proof.ended())
	}
	promise, limit, took := ColdInTime, coldLimit, e.ended()-e.Began
	lateAfterSave := !cold && e.ended()-seenSaved > warmLimit
	if warm || lateAfterSave {
		promise, limit = WarmInTime, warmLimit
	}
	// A fault that comes after a start's time is up excuses nothing.
	if !c.always(c.sound[e.Node], e.Began, e.Began+min(took, limit)) {
		return
	}
	c.expect(promise, took <= limit, "a start took %s: %s", took.Round(time.Millisecond), e)
	c.measure("start: "+string(promise), took)
	if !cold && took > warmLimit && took <= limit {
		c.doubts = append(c.doubts, fmt.Sprintf("a start took %s, and no lookup shows that it was cold: %s", took.Round(time.Millisecond), e))
	}
}

// withoutMajority judges a live node that lacked a majority, or was catching up, during the request.
func (c *checker) withoutMajority(e *Event, served bool) {
	from := c.waitBegan(e)
	if waited := e.ended() - from; !served || !c.ever(c.sound[e.Node], from, from+coldLimit) {
		answered := served || e.Code == 503
		c.expect(Refusals, answered && waited <= coldLimit, "%s", e)
		if !served {
			c.measure("refusal", waited)
		}
	}
	leased := c.ever(c.sound[e.Node], e.ended()-leaseLasts, e.ended())
	if playsOn := e.Kind == Segment && e.Began == 0; playsOn && leased && c.always(c.loaded[e.Node], e.ended()-leaseLasts, e.ended()) {
		c.expect(ServesAlone, served, "%s, to a viewer who was watching", e)
	}
	if c.savedBy(e.Key, e.Sent) {
		saved := c.segments[e.Key].proof.ended()
		knows := c.always(c.sound[e.Node], saved, saved+learningTime) && c.always(c.loaded[e.Node], saved, e.ended())
		if knows && leased && c.holderInReach(e) {
			c.expect(ServesAlone, served, "%s, though a holder was in reach", e)
		}
	}
}

// waitBegan is the time from which a request's wait without a majority counts. One that began with a majority may be
// held until that is lost. So may a viewer who is playing on, if its majority returned in time and was soon lost again,
// but never beyond the longest wait that is promised.
func (c *checker) waitBegan(e *Event) Time {
	next := func(sound bool, from Time) Time {
		for from < e.ended() && c.always(c.sound[e.Node], from, from) != sound {
			from += tick
		}
		return from
	}
	lost := next(false, e.Sent)
	if e.Kind != Segment || e.Began != 0 {
		return lost
	}
	for e.Took <= longestWait+grain {
		back := next(true, lost)
		lostAgain := next(false, back)
		if lostAgain >= e.ended() || back-lost > coldLimit || lostAgain-back > coldLimit {
			break
		}
		lost = lostAgain
	}
	return lost
}

// holderInReach reports whether a holder that was named before the request has been alive ever since,
// so that it can't have lost its folder, and was in reach of the node throughout the request.
func (c *checker) holderInReach(e *Event) bool {
	h := c.segments[e.Key]
	if h == nil {
		return false
	}
	for _, record := range slices.Backward(h.records) {
		if record.ended() > e.Sent {
			continue
		}
		return slices.ContainsFunc(record.Answer.Holders, func(n string) bool {
			return c.always(c.loaded[n], h.proof.ended(), e.ended()) && !c.ever(c.link(e.Node, n), e.Sent, e.ended())
		})
	}
	return false
}

// epochs checks that epochs have one coordinator each and only rise, and that they fence. A segment
// that was unsaved after epoch E began can only be saved under E or later.
func (c *checker) epochs() {
	coordinators, last := map[uint64]*Event{}, map[string]*Event{}
	for _, e := range c.events {
		if e.Kind != Status || !e.ok() || e.Answer == nil || e.Answer.Coordinator == "" {
			continue
		}
		first := coordinators[e.Answer.Epoch]
		seenEarlier := first != nil && first.Answer.Coordinator == e.Answer.Coordinator && e.ended() < first.ended()
		if first == nil || seenEarlier {
			coordinators[e.Answer.Epoch] = e
		}
		first, before := coordinators[e.Answer.Epoch], cmp.Or(last[e.Node], e)
		c.expect(OneLeader, first.Answer.Coordinator == e.Answer.Coordinator, "%s says %+v, but %s said %+v", e, e.Answer, first, first.Answer)
		c.expect(OneLeader, e.Answer.Epoch >= before.Answer.Epoch, "%s went from %+v to %+v", e, before.Answer, e.Answer)
		last[e.Node] = e
	}
	c.notes = append(c.notes, strconv.Itoa(len(coordinators))+" epochs had a coordinator")
	for _, e := range c.events {
		h := c.segments[e.Key]
		if e.Kind != Lookup || !e.ok() || e.Answer == nil || h == nil || h.records == nil {
			continue
		}
		recorded := h.records[0].Answer.Epoch
		if e.Answer.Saved {
			c.expect(Fenced, e.Answer.Epoch == recorded, "%s has epoch %d, and had %d", e, e.Answer.Epoch, recorded)
		} else if !c.savedBy(e.Key, e.Sent) {
			var current uint64
			for epoch, seen := range coordinators {
				if seen.ended() <= e.Sent {
					current = max(current, epoch)
				}
			}
			c.expect(Fenced, recorded >= current, "%s was unsaved in epoch %d, and then saved under %d", e, current, recorded)
		}
	}
}

// takeovers measures how long a connected majority went without saving a segment for a viewer.
func (c *checker) takeovers() {
	working, lastViewer := make(track, c.ticks), 0
	for _, e := range c.events {
		if e.Kind == Segment && e.ok() && !e.unsaved() && c.segments[e.Key].proof == e && e.Header["X-Wick-Start"] == "cold" {
			working[c.at(e.ended())] = true
		}
		if e.Kind == Master && !e.Audit {
			lastViewer = c.at(e.Sent)
		}
	}
	c.stretches(func(i int) bool { return i < lastViewer && !working[i] && c.anyOf(c.connected, i) }, func(from, to Time) {
		c.expect(Takeover, to-from <= takeoverLimit, "nothing was saved from %s to %s", stamp(from), stamp(to))
		c.measure("gap between saves", to-from)
	})
}

// readiness checks that a node turns unready when it is cut off, and ready when it is back.
func (c *checker) readiness() {
	for _, e := range c.events {
		from := e.Sent - unreadyLimit
		if e.Kind == Ready && c.lostBareMajority(e.Node, from) && c.reachedCoordinator(e.Node, from, e.ended()) {
			from -= startsOutlast - time.Second
		}
		if e.Kind == Ready && c.always(c.alive[e.Node], from, e.ended()) && !c.ever(c.connected[e.Node], from, e.ended()+grain) {
			c.expect(Readiness, !e.ok(), "%s, with no majority in reach", e)
		}
	}
	for _, n := range c.nodes {
		c.stretches(func(i int) bool { return c.connected[n][i] && !c.sound[n][i] }, func(from, to Time) {
			c.expect(Readiness, to-from <= takeoverLimit, "%s was not back from %s to %s", n, stamp(from), stamp(to))
			c.measure("catching up", to-from)
		})
	}
}

// lostBareMajority reports whether a node last had a majority, shortly before some time, that had no node to spare.
// Its coordinator can't tell the loss of one more from a pause.
func (c *checker) lostBareMajority(node string, before Time) bool {
	for at := before; at >= max(c.begin, before-startsOutlast); at -= tick {
		if c.always(c.connected[node], at, at) {
			up := slices.DeleteFunc(slices.Clone(c.nodes), func(n string) bool { return !c.always(c.connected[n], at-time.Second, at-time.Second) })
			return len(up) == len(c.nodes)/2+1
		}
	}
	return false
}

// reachedCoordinator reports whether, at any time between two others, a node was in reach of the last coordinator
// that it had named, or of the newest that any node had.
func (c *checker) reachedCoordinator(node string, from, to Time) bool {
	var own, newest Answer
	for _, e := range c.events {
		if e.Kind != Status || !e.ok() || e.Answer == nil || e.Answer.Coordinator == "" || e.Sent > to {
			continue
		}
		if e.Node == node {
			own = *e.Answer
		}
		if e.Answer.Epoch > newest.Epoch {
			newest = *e.Answer
		}
	}
	for at := from; at <= to; at += tick {
		for _, coordinator := range []string{own.Coordinator, newest.Coordinator} {
			if c.always(c.alive[coordinator], at, at) && c.reaches(node, coordinator, c.at(at), c.alive) {
				return true
			}
		}
	}
	return false
}
