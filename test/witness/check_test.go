package main

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

const second = time.Second

// story is the record of a faultless cluster of three, whose events have names so that a test can
// spoil one. n1 is cut off from 20 s to 30 s, and n1 and n2, the holders, are dead from 40 s to 45 s.
type story map[string]*Event

func soundStory() story {
	immutable := func(more ...string) map[string]string {
		header := map[string]string{"Cache-Control": "immutable"}
		for pair := range slices.Chunk(more, 2) {
			header[pair[0]] = pair[1]
		}
		return header
	}
	segment := func(node, key string, sent Time, label string) *Event {
		return &Event{
			Kind: Segment, Node: node, Key: key, Began: sent, Sent: sent, Took: tick, Code: 200, Length: 9, Hash: "#" + key,
			Header:   immutable("ETag", `"#`+key+`"`, "Content-Length", "9", "X-Wick-Start", label),
			Position: &Position{8, 8},
		}
	}
	lookup := func(sent Time, a Answer) *Event {
		return &Event{Kind: Lookup, Node: "n2", Key: "a", Sent: sent, Code: 200, Answer: &a}
	}
	status := func(node string, sent Time, coordinator string, epoch uint64) *Event {
		return &Event{Kind: Status, Node: node, Sent: sent, Code: 200, Answer: &Answer{Coordinator: coordinator, Epoch: epoch}}
	}
	list := func(sent Time) *Event {
		return &Event{Kind: Playlist, Node: "n3", Path: "p", Sent: sent, Code: 200, Hash: "p", Header: immutable(), Listing: &Listing{3, true, true, 10, 10}}
	}
	master := func(sent Time) *Event {
		return &Event{Kind: Master, Node: "n3", Path: "/titles/m/master.m3u8", Sent: sent, Code: 200, Header: map[string]string{"Cache-Control": "no-cache"}, Listing: &Listing{Entries: 4, InOrder: true}}
	}
	saved := Answer{Saved: true, SHA256: "#a", Size: 9, Epoch: 2, Holders: []string{"n1", "n2"}}
	s := story{
		"status": status("n1", second, "n1", 2), "status 2": status("n2", second, "n1", 2), "status 3": status("n2", 25*second, "n3", 3),
		"master": master(second), "last master": master(100 * second), "playlist": list(second), "playlist 2": list(2 * second),
		"unsaved": lookup(2*second, Answer{}), "cold": segment("n1", "a", 3*second, "cold"),
		"saved": lookup(8*second, saved), "saved 2": lookup(9*second, saved), "warm": segment("n2", "a", 10*second, "warm"),
		"part":    {Kind: Partial, Node: "n3", Key: "a", Sent: 11 * second, Code: 304, Header: immutable("ETag", "e"), Want: &Want{Code: 304, ETag: "e"}},
		"unknown": {Kind: Unknown, Node: "n3", Sent: 12 * second, Code: 404},
		"token":   {Kind: NoToken, Node: "n3", Sent: 12 * second, Code: 401},
		"copy 1":  {Kind: Census, Node: "n1", Sent: 13 * second, Found: []string{"#a"}},
		"copy 2":  {Kind: Census, Node: "n2", Sent: 13 * second, Found: []string{"#a"}},
		"cut":     {Kind: Reach, Host: "h1", Sent: 30 * second, Code: 200, Silence: map[string]Time{"h2": 10 * second, "h3": 10 * second}},
		"refused": segment("n1", "c", 22*second, ""), "alone": segment("n1", "a", 23*second, "warm"),
		"later": segment("n3", "b", 50*second, "cold"), "rebuilt": segment("n3", "a", 52*second, "warm"),
		"audit": segment("n3", "a", 110*second, "warm"), "audit 2": segment("n3", "b", 110*second, "warm"),
	}
	s.addLife()
	refuse(s["refused"])
	s["audit"].Audit, s["audit 2"].Audit = true, true
	for _, n := range []string{"n1", "n2", "n3"} {
		s[n] = &Event{Kind: Member, Node: n, Host: "h" + n[1:]}
		for at := Time(0); at < 120*second; at += second {
			probe := &Event{Kind: Ready, Node: n, Sent: at, Code: 200}
			unready := n == "n1" && at > 20*second && at <= 30*second
			if dead := at > 40*second && at < 45*second; dead && n != "n3" {
				probe.Code = 0
			} else if dead || unready {
				probe.Code = 503
			}
			s[n+" at "+at.String()] = probe
		}
	}
	return s
}

// addLife has a film withdrawn from 60 s to 65 s, and replaced at 70 s. Its first revision is deleted at 80 s,
// and n3 restarts at 94 s.
func (s story) addLife() {
	change := func(sent Time, deed Deed, subject string) *Event {
		return &Event{Kind: Change, Node: "n2", Sent: sent, Took: tick, Code: 200, Edit: &Edit{Deed: deed, Subject: subject}}
	}
	ask := func(sent Time, kind Kind, path string, code int) *Event {
		return &Event{Kind: kind, Node: "n3", Path: "/titles/" + path, Sent: sent, Code: code, Header: map[string]string{"Cache-Control": "no-store"}}
	}
	old := func(sent Time) *Event {
		e := *s["warm"]
		e.Key, e.Path, e.Began, e.Sent, e.Hash = "film/360p/0", "/titles/film/360p/0.m4s", sent, sent, "#f"
		e.Header = map[string]string{"Cache-Control": "immutable", "ETag": `"#f"`, "Content-Length": "9", "X-Wick-Start": "warm"}
		return &e
	}
	s["stop"], s["resume"] = change(60*second, Stop, "film"), change(65*second, Resume, "film")
	s["replace"], s["delete"] = change(70*second, Replace, "film~2"), change(80*second, Delete, "film~1")
	s["not yet told"], s["withdrawn"] = old(61*second), ask(63*second, Glance, "film/360p/0.m4s", 410)
	s["no playlist"] = ask(64*second, Master, "film/master.m3u8", 404)
	s["old viewer"], s["new viewer"] = old(75*second), ask(85*second, Master, "film/master.m3u8", 302)
	s["new viewer"].Header["Location"] = "../film~2/master.m3u8"
	s["deleted"] = ask(85*second, Segment, "film/360p/0.m4s", 410)
	s["restart"] = &Event{Kind: Ready, Node: "n3", Sent: 94*second + 5*tick}
	s["replaying"] = ask(94*second+7*tick, Glance, "film/360p/0.m4s", 503)
	s["cleared"] = &Event{Kind: Deletions, Node: "n1", Sent: 86 * second, Code: 200, Answer: &Answer{}}
	for _, n := range []string{"n1", "n2"} {
		s["last copies on "+n] = &Event{Kind: Census, Node: n, Path: "last", Sent: 90 * second, Found: []string{"#a", "#b"}}
	}
}

func refuse(e *Event) {
	e.Code, e.Header = 503, map[string]string{"Retry-After": "1", "Cache-Control": "no-store"}
}

func shorten(e *Event) {
	e.Code, e.Header = 302, map[string]string{"Location": "master-480p.m3u8", "Cache-Control": "no-store"}
}

func (s story) check(t *testing.T) *verdict {
	t.Helper()
	var events []*Event
	for _, e := range s {
		events = append(events, e)
	}
	sortEvents(events)
	v, err := check(events)
	must(t, err)
	return v
}

func TestASoundRecordTestsEveryPromiseAndBreaksNone(t *testing.T) {
	v := soundStory().check(t)
	for _, p := range promises {
		if v.cases[p] == 0 || v.breaches[p] != nil {
			t.Errorf("%s: %d cases, breaches %q", p, v.cases[p], v.breaches[p])
		}
	}
}

var breaches = map[Promise]map[string]func(story){
	SameBytes: {
		"other bytes under their own ETag": func(s story) { s["warm"].Hash, s["warm"].Header["ETag"] = "x", `"x"` },
		"other bytes in the audit":         func(s story) { s["audit"].Hash, s["audit"].Header["ETag"] = "x", `"x"` },
		"another hash on record":           func(s story) { s["saved"].Answer.SHA256 = "x" },
		"another size on record":           func(s story) { s["saved"].Answer.Size++ },
	},
	StaysSaved: {"served, then unsaved": func(s story) { s["saved"].Answer = &Answer{} }},
	TwoHolders: {
		"one holder":                      func(s story) { s["saved"].Answer.Holders = []string{"n1"} },
		"the same twice":                  func(s story) { s["saved"].Answer.Holders = []string{"n1", "n1"} },
		"archived, but not in the bucket": func(s story) { s["saved"].Answer.Holders, s["saved"].Answer.Archived = nil, true },
		"a stranger":                      func(s story) { s["saved"].Answer.Holders = []string{"n1", "n9"} },
	},
	TwoCopies: {
		"a copy is not on disk": func(s story) { s["copy 2"].Found = nil },
		"both on one disk":      func(s story) { s["copy 2"].Node = "n1" },
	},
	StillServed: {"missing from the audit": func(s story) { delete(s, "audit") }},
	FixedLists: {
		"changed":                 func(s story) { s["playlist 2"].Hash = "x" },
		"out of order":            func(s story) { s["playlist"].Listing.InOrder = false },
		"open-ended":              func(s story) { s["playlist"].Listing.Ended = false },
		"short":                   func(s story) { s["playlist"].Listing.Seconds -= 2 },
		"not the lowest variants": func(s story) { s["master"].Listing.InOrder = false },
		"three variants":          func(s story) { s["master"].Listing.Entries = 3 },
	},
	WholeReplies: {
		"wrong ETag": func(s story) { s["warm"].Header["ETag"] = `"x"` },
		"no length":  func(s story) { delete(s["warm"].Header, "Content-Length") },
	},
	RightSegment: {
		"from another time": func(s story) { s["warm"].Position.Actual += 4 },
		"another segment's bytes": func(s story) {
			for _, e := range []*Event{s["later"], s["audit 2"]} {
				e.Hash, e.Header["ETag"] = "#a", `"#a"`
			}
		},
	},
	True404: {
		"an imported title is unknown": func(s story) { refuse(s["playlist"]); s["playlist"].Code = 404 },
		"missing after its release":    func(s story) { s["no playlist"].Sent = 66 * second },
		"missing before its date":      func(s story) { s["stop"].Edit.At = 64*second + 1 },
		"an old revision is missing":   func(s story) { s["deleted"].Sent = 79 * second },
		"gone with its old revision":   func(s story) { s["new viewer"].Code = 404 },
		"an unknown title is served":   func(s story) { s["unknown"].Code = 200 },
	},
	ColdInTime: {
		"late":                  func(s story) { s["cold"].Took = coldLimit + 1 },
		"late by its playlists": func(s story) { s["cold"].Began, s["cold"].Took = second, 2*second },
		"late while another is cut off": func(s story) {
			s["later"].Began, s["later"].Sent, s["later"].Took = 19*second, 19*second, 4*second
			s["last master"].Sent = 60 * second
		},
		"late before the fault came": func(s story) { s["later"].Began, s["later"].Sent, s["later"].Took = 36*second, 36*second, 5*second },
	},
	WarmInTime: {
		"late":                                 func(s story) { s["warm"].Took = warmLimit + 1 },
		"late, and warm by its label alone":    func(s story) { s["later"].Took, s["later"].Header["X-Wick-Start"] = 2*second, "warm" },
		"encoded again, with its holders lost": func(s story) { s["rebuilt"].Took, s["rebuilt"].Header["Server-Timing"] = warmLimit+1, "encode" },
		"called cold, but looked up as saved": func(s story) {
			s["cold"].Took, s["saved"].Sent = 2*second, s["cold"].Sent+tick
		},
		"late by its sound": func(s story) {
			sound := *s["warm"]
			sound.Took = warmLimit + 1
			s["sound"] = &sound
		},
		"encoded again beside its holders": func(s story) { s["warm"].Took, s["warm"].Header["Server-Timing"] = 2*second, "encode" },
	},
	Refusals: {
		"no hint": func(s story) { delete(s["refused"].Header, "Retry-After") },
		"slow":    func(s story) { s["refused"].Took = coldLimit + 1 },
		"a 500":   func(s story) { s["refused"].Code = 500 },
	},
	ServesAlone: {"a holder refuses its own copy": func(s story) { refuse(s["alone"]) }},
	Takeover:    {"no saves for over a minute": func(s story) { s["last master"].Sent = 115 * second }},
	OneLeader: {
		"two in one epoch": func(s story) { s["status 2"].Answer.Coordinator = "n2" },
		"an epoch falls":   func(s story) { s["status 3"].Answer.Epoch = 1 },
	},
	Fenced: {
		"saved under a deposed epoch": func(s story) { s["saved"].Answer.Epoch, s["saved 2"].Answer.Epoch = 1, 1 },
		"a record's epoch changes":    func(s story) { s["saved 2"].Answer.Epoch = 3 },
	},
	NeverDropped: {
		"refused with a majority": func(s story) { refuse(s["warm"]) },
		"refused while unready for no reason": func(s story) {
			refuse(s["warm"])
			s["n2 at 9s"].Code, s["n2 at 10s"].Code, s["n2 at 11s"].Code = 503, 503, 503
		},
		"turned away with slots to spare": func(s story) { refuse(s["master"]) },
		"refused a segment for load":      func(s story) { refuse(s["warm"]); s["full"] = &Event{Kind: Full, Took: 20 * second} },
		"redirected":                      func(s story) { s["warm"].Code = 307 },
		"hung up on":                      func(s story) { s["warm"].Code, s["warm"].Err = 0, "EOF" },
	},
	WholeLadder: {"short with slots to spare": func(s story) { shorten(s["master"]) }},
	Stopped: {
		"served after 2 s":      func(s story) { s["withdrawn"].Code = 200 },
		"served after its date": func(s story) { s["stop"].Sent, s["stop"].Edit.At, s["withdrawn"].Code = 55*second, 60*second, 200 },
	},
	StaysDeleted: {"it is back": func(s story) { s["deleted"].Kind, s["deleted"].Code = Glance, 200 }},
	StaysDown: {
		"a node replays its past": func(s story) { s["replaying"].Code = 200 },
		"a recovery forgot": func(s story) {
			s["recovery"] = &Event{Kind: Recovery, Sent: 84 * second, Took: 2 * second}
			s["deleted"].Kind, s["deleted"].Code = Glance, 200
		},
	},
	NoCopyLeft: {"a copy is on disk": func(s story) { s["last copies on n1"].Found = []string{"#a", "#b", "#f"} }},
	Revisions: {
		"the old one":        func(s story) { s["new viewer"].Header["Location"] = "../film/master.m3u8" },
		"one that never was": func(s story) { s["new viewer"].Header["Location"] = "../film~3/master.m3u8" },
		"another title":      func(s story) { s["new viewer"].Header["Location"] = "../other~2/master.m3u8" },
		"the old one, by its header": func(s story) {
			e := s["new viewer"]
			e.Code, e.Listing = 200, &Listing{Entries: 4, InOrder: true}
			e.Header = map[string]string{"Cache-Control": "no-cache", revisionHeader: "1"}
		},
	},
	WarmLabel: {"called cold": func(s story) { s["warm"].Header["X-Wick-Start"] = "cold" }},
	Caching: {
		"a refusal may be cached":               func(s story) { s["refused"].Header["Cache-Control"] = "immutable" },
		"a path built from an id may be cached": func(s story) { s["warm"].ByID = true },
	},
	Parts:     {"other bytes": func(s story) { s["part"].Hash = "x" }},
	Readiness: {"ready while cut off": func(s story) { s["n1 at 25s"].Code = 200 }},
	Guarded:   {"open": func(s story) { s["token"].Code = 200 }},
}

func TestEachBreachIsFoundUnderItsPromiseAlone(t *testing.T) {
	for _, p := range promises {
		if len(breaches[p]) == 0 {
			t.Errorf("no record breaks %s", p)
		}
		for name, spoil := range breaches[p] {
			s := soundStory()
			spoil(s)
			if v := s.check(t); !slices.Equal(v.broken(), []Promise{p}) {
				t.Errorf("%s, %s: found %q", p, name, v.breaches)
			}
		}
	}
}

func TestAnUnsavedSegmentMustBeUncacheableAndTheSame(t *testing.T) {
	for want, spoil := range map[Promise]func(*Event){
		"":        func(*Event) {},
		Caching:   func(e *Event) { e.Header["Cache-Control"] = "immutable" },
		SameBytes: func(e *Event) { e.Hash, e.Header["ETag"] = "x", `"x"` },
	} {
		s := soundStory()
		e := *s["cold"]
		e.Node, e.Sent = "n2", 24*second // while n1 is cut off
		e.Began, e.Took, e.Header = 0, 2*second, maps.Clone(e.Header)
		e.Header["X-Wick-Saved"], e.Header["Cache-Control"] = "no", "no-store"
		spoil(&e)
		s["served unsaved"] = &e
		broken := s.check(t).broken()
		if len(broken) > 1 || cmp.Or(broken...) != want {
			t.Errorf("found %q, and not %q", broken, want)
		}
	}
}

func TestAnUnsavedSegmentNeedsAFaultAWatcherAndOneBody(t *testing.T) {
	for name, c := range map[string]struct {
		want  []Promise
		spoil func(*Event)
	}{
		"sound":             {nil, func(*Event) {}},
		"no fault":          {[]Promise{StaysSaved}, func(e *Event) { e.Sent = 10 * second }},
		"no wait":           {[]Promise{StaysSaved}, func(e *Event) { e.Took = second }},
		"a stalled machine": {nil, func(e *Event) { e.Sent, e.Took, e.Header["X-Wick-Unsaved"] = 10*second, second/2, "commit-late=1000" }},
		"a prompt commit":   {[]Promise{StaysSaved}, func(e *Event) { e.Header["X-Wick-Unsaved"] = "commit-late=999" }},
		"a start":           {[]Promise{StaysSaved}, func(e *Event) { e.Began, e.Header["X-Wick-Unsaved"] = e.Sent, "commit-late=1000" }},
		"a late commit": {nil, func(e *Event) {
			e.Began, e.Header["X-Wick-Copies"], e.Header["X-Wick-Unsaved"] = e.Sent, "2", "commit-late=1000"
		}},
		"a start on full disks": {[]Promise{StaysSaved}, func(e *Event) { e.Began, e.Header["X-Wick-Copies"] = e.Sent, "2" }},
		"other bytes":           {[]Promise{SameBytes}, func(e *Event) { e.Hash, e.Header["ETag"] = "x", `"x"` }},
	} {
		s := soundStory()
		for _, event := range []string{"first reply", "second reply"} {
			e := *s["cold"]
			e.Key, e.Node, e.Began, e.Sent, e.Took, e.Hash = "never saved", "n2", 0, 24*second, 2*second, "u"
			e.Header = map[string]string{"X-Wick-Saved": "no", "Cache-Control": "no-store", "ETag": `"u"`, "Content-Length": "9"}
			s[event] = &e
		}
		c.spoil(s["second reply"])
		if broken := s.check(t).broken(); !slices.Equal(broken, c.want) {
			t.Errorf("%s: found %q, and not %q", name, broken, c.want)
		}
	}
}

func TestUnsavedSegmentsEndSoonerForAStartThanForAWatcher(t *testing.T) {
	const cut = 200 * second
	for name, c := range map[string]struct {
		sent    Time
		isStart bool
		follows Time // when the same node served the segment before, if it did
		breaks  bool
	}{
		"a watcher":                         {sent: cut + 29*second},
		"a watcher, too late":               {sent: cut + 32*second, breaks: true},
		"a start":                           {sent: cut + 9*second, isStart: true},
		"a start, too late":                 {sent: cut + 12*second, isStart: true, breaks: true},
		"a start that looks like a watcher": {sent: cut + 12*second, isStart: true, follows: cut - second, breaks: true},
	} {
		s := soundStory()
		s["long cut"] = &Event{Kind: Reach, Host: "h1", Sent: cut + 40*second, Code: 200, Silence: map[string]Time{"h2": 40 * second, "h3": 40 * second}}
		e := *s["cold"]
		e.Key, e.Began, e.Sent, e.Hash = "film/720p/8", 0, c.sent, "u"
		e.Header = map[string]string{"X-Wick-Saved": "no", "X-Wick-Copies": "2", "Cache-Control": "no-store", "ETag": `"u"`, "Content-Length": "9"}
		e.Header["X-Wick-Unsaved"] = "commit-late=9000"
		if c.isStart {
			e.Began = e.Sent
		}
		s["unsaved reply"] = &e
		if c.follows != 0 {
			before := *s["warm"]
			before.Node, before.Key, before.Began, before.Sent = e.Node, "film/720p/7", 0, c.follows
			s["the segment before"] = &before
		}
		if breaches := s.check(t).breaches[StaysSaved]; (breaches != nil) != c.breaks {
			t.Errorf("%s: found %q", name, breaches)
		}
	}
}

func TestOnlyANodeThatReachesItsCoordinatorStaysReadyOnceABareMajorityIsLost(t *testing.T) {
	const cut = 200 * second
	for name, c := range map[string]struct {
		node   string
		sent   Time
		breaks bool
	}{
		"the coordinator":           {"n3", cut + 10*second, false},
		"the coordinator, too late": {"n3", cut + 12*second, true},
		"the other":                 {"n2", cut + 2*second, true},
	} {
		s := soundStory()
		s["first cut"] = &Event{Kind: Reach, Host: "h1", Sent: cut + 20*second, Code: 200, Silence: map[string]Time{"h2": 40 * second, "h3": 40 * second}}
		s["second cut"] = &Event{Kind: Reach, Host: "h2", Sent: cut + 20*second, Code: 200, Silence: map[string]Time{"h3": 20 * second}}
		s["still ready"] = &Event{Kind: Ready, Node: c.node, Sent: c.sent, Code: 200}
		if breaches := s.check(t).breaches[Readiness]; (breaches != nil) != c.breaks {
			t.Errorf("%s: found %q", name, breaches)
		}
	}
}

func TestOnlyAFaultExcusesAStall(t *testing.T) {
	for sent, want := range map[Time][]Promise{10 * second: {NeverDropped}, 24 * second: nil} {
		s := soundStory()
		next := *s["warm"]
		next.Began, next.Sent, next.Took = 0, sent, segmentPlays+tick
		s["next"] = &next
		if broken := s.check(t).broken(); !slices.Equal(broken, want) {
			t.Errorf("at %s: found %q, and not %q", sent, broken, want)
		}
	}
}

func TestAStartThatBeganBeforeTheSaveIsCold(t *testing.T) {
	s := soundStory()
	s["warm"].Began, s["warm"].Sent = s["cold"].Sent-tick, s["cold"].Sent+2*second
	s["unsaved"].Sent = s["cold"].Sent
	if v := s.check(t); len(v.broken()) > 0 {
		t.Errorf("found %q", v.breaches)
	}
}

func TestASlowStartIsUndecidedUnlessALookupShowsThatItWasCold(t *testing.T) {
	for sent, doubts := range map[Time]int{2 * second: 1, 3 * second: 0} {
		s := soundStory()
		s["cold"].Took, s["unsaved"].Sent = 2*second, sent
		if v := s.check(t); len(v.broken()) > 0 || len(v.doubts) != doubts {
			t.Errorf("looked up at %s: found %q, and doubts %q", sent, v.breaches, v.doubts)
		}
	}
}

func TestAFullClusterMayGiveWayAndAnArchiveMayHoldTheOnlyCopy(t *testing.T) {
	for _, giveWay := range []func(*Event){shorten, refuse} {
		s := soundStory()
		giveWay(s["master"])
		s["full"] = &Event{Kind: Full, Took: 2 * second}
		s["saved"].Answer.Holders, s["saved"].Answer.Archived = nil, true
		s["copy 1"].Node, s["copy 2"].Found = bucket, nil
		if v := s.check(t); len(v.broken()) > 0 {
			t.Errorf("found %q", v.breaches)
		}
	}
}

func TestANodeThatReachesAMajorityThroughAnotherOwesEveryPromise(t *testing.T) {
	events := []*Event{{Kind: Reach, Host: "n1", Sent: 2 * second, Silence: map[string]Time{"n3": 2 * second, "n4": 2 * second, "n5": 2 * second}}}
	for _, n := range []string{"n1", "n2", "n3", "n4", "n5"} {
		events = append(events, &Event{Kind: Member, Node: n, Host: n}, &Event{Kind: Ready, Node: n, Code: 200})
	}
	line, err := newTimeline(events)
	must(t, err)
	if !line.always(line.sound["n1"], 0, 2*second) {
		t.Error("n1 was excused, though n2 reaches all")
	}
}

func TestOnlyANodeThatWentAwayMayCutAReply(t *testing.T) {
	for sent, excused := range map[Time]bool{10 * second: false, 40 * second: true} {
		s := soundStory()
		s["warm"].Began, s["warm"].Sent, s["warm"].Err = sent, sent, "unexpected EOF"
		if v := s.check(t); slices.Contains(v.broken(), WholeReplies) == excused {
			t.Errorf("at %s: found %q", sent, v.breaches)
		}
	}
}

func TestRecordsThatCannotBeJudgedAreRefused(t *testing.T) {
	for _, text := range []string{"", "witness record 2\n", recordHeader + `{"Kind":`} {
		if _, err := readEvents(strings.NewReader(text)); err == nil {
			t.Errorf("read %q", text)
		}
	}
	if _, err := check(nil); err == nil {
		t.Error("an empty record passed")
	}
}

const fragment = "\x00\x00\x00\x09moofx\x00\x00\x00\x0amdatyz"

func TestCarveFindsWholeSegmentsOnly(t *testing.T) {
	if !slices.Contains(carve([]byte("frame"+fragment+fragment+"frame")), hashOf([]byte(fragment+fragment))) {
		t.Error("missed a segment of two fragments")
	}
	if found := carve([]byte(fragment[:len(fragment)-1])); found != nil {
		t.Errorf("found %v in a copy that is cut short", found)
	}
}

func FuzzFormats(f *testing.F) {
	f.Add([]byte(fragment + "tfdt\x01\x00\x00\x00mdhd"))
	f.Add([]byte("#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:4,\n0.m4s\n#EXT-X-ENDLIST\n"))
	f.Fuzz(func(t *testing.T, b []byte) {
		carve(b)
		firstTime(b, timescale(b))
		if p := parsePlaylist("/a/b", b); len(p.paths) != p.Entries || len(p.begins) != p.Entries {
			t.Errorf("%+v", p)
		}
	})
}

func TestARefusalIsTimedFromTheLastOfTwoOutagesOnlyIfBothWaitsWereShort(t *testing.T) {
	// From 40 s on, each letter is a second in which n1 and n2 are dead (x) or up (-).
	for name, c := range map[string]struct {
		seconds string
		took    Time
		began   Time // of a start
		kind    Kind
		want    []Promise
	}{
		"refused soon after the second loss": {"-x---xxxxx", 5500 * time.Millisecond, 0, Segment, nil},
		"a start":                            {"-x---xxxxx", 5500 * time.Millisecond, 41 * second, Segment, []Promise{Refusals}},
		"a playlist":                         {"-x---xxxxx", 5500 * time.Millisecond, 0, Master, []Promise{Refusals}},
		"held too long after it":             {"-x---xxxxx", 8 * second, 0, Segment, []Promise{Refusals}},
		"held through a long first outage":   {"-xxxx---xx", 8500 * time.Millisecond, 0, Segment, []Promise{Refusals}},
		"not served though it had the time":  {"-x------xx", 8500 * time.Millisecond, 0, Segment, []Promise{Refusals}},
		"held through three outages":         {"-x---x---xxx", 9500 * time.Millisecond, 0, Segment, nil},
		"held through outages without end":   {strings.Repeat("-x--", 8) + "-xxx", 33500 * time.Millisecond, 0, Segment, []Promise{Refusals}},
		"refused after the majority is back": {"-x--------", 4 * second, 0, Segment, []Promise{Refusals}},
	} {
		s := soundStory()
		for i, state := range c.seconds {
			at := " at " + (Time(40+i) * second).String()
			s["n1"+at].Code, s["n2"+at].Code, s["n3"+at].Code = 200, 200, 200
			if state == 'x' {
				s["n1"+at].Code, s["n2"+at].Code, s["n3"+at].Code = 0, 0, 503
			}
		}
		e := *s["refused"]
		e.Kind, e.Node, e.Began, e.Sent, e.Took = c.kind, "n3", c.began, 41*second, c.took
		s["between outages"] = &e
		if c.kind == Segment && c.began == 0 { // its node still had a lease
			c.want = append(c.want, ServesAlone)
		}
		if broken := s.check(t).broken(); !slices.Equal(broken, c.want) {
			t.Errorf("%s: found %q, and not %q", name, broken, c.want)
		}
	}
}
