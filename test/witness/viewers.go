package main

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
)

var (
	renditions = []string{"360p", "480p", "720p", "1080p"}
	openings   = []string{"master.m3u8", "manifest.mpd", "based-manifest.mpd"}
)

// lookUpAfter is the age at which a start has its segment looked up, as evidence that it is cold.
const lookUpAfter = 50 * time.Millisecond

type title struct {
	id, source string
	seconds    float64
}

// spot is one segment of a title.
type spot struct {
	title
	rendition string
	index     int
}

func (s spot) key() string { return fmt.Sprintf("%s/%s/%d", s.id, s.rendition, s.index) }

// play sends this many new viewers a second until ctx ends, and waits for the last.
func (r *recorder) play(ctx context.Context, rate float64) {
	var all sync.WaitGroup
	defer all.Wait()
	arrivals := 0
	every(ctx, time.Duration(float64(time.Second)/rate), func() {
		arrivals++
		if arrivals%20 == 1 {
			id := fmt.Sprintf("w%x-%d", origin.UnixMilli(), arrivals)
			nth := arrivals / 20
			if nth%3 == 1 {
				all.Go(func() { r.takeDown(ctx, id+"-down", []Deed{Stop, Delete}[nth%2]) })
			}
			all.Go(func() {
				if opening, ok := r.release(r.newTitle(id, nth%4 == 1)); ok && nth%3 == 0 {
					r.edit(ctx, opening, nth%2 == 0)
				}
			})
		}
		if s, ok := r.choose(); ok {
			all.Go(func() { r.view(s) })
		}
	})
}

// choose picks a new segment for half of the viewers, and one that was played before for the rest.
func (r *recorder) choose() (spot, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.titles) == 0 {
		return spot{}, false
	}
	if len(r.played) > 0 && r.random.IntN(2) == 0 {
		return r.played[r.random.IntN(len(r.played))], true
	}
	t := r.titles[r.random.IntN(len(r.titles))]
	return spot{t, renditions[r.random.IntN(len(renditions))], r.random.IntN(int(math.Ceil(t.seconds / 4)))}, true
}

func (r *recorder) remember(s spot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.known[s] {
		r.known[s], r.played = true, append(r.played, s)
	}
}

// newTitle makes a stand-in, unless real media is wanted and some is left.
func (r *recorder) newTitle(id string, wantReal bool) title {
	t := title{seconds: float64(4*(60+r.draw(120))) + 2.5}
	r.mu.Lock()
	defer r.mu.Unlock()
	if wantReal && len(r.sources) > 0 {
		t, r.sources = r.sources[0], r.sources[1:]
	}
	t.id = id
	return t
}

func (r *recorder) add(t title) bool {
	rows := fmt.Sprintf("id,duration\n%s,%g\n", t.id, t.seconds)
	if t.source != "" {
		rows = fmt.Sprintf("id,source\n%s,%s\n", t.id, t.source)
	}
	e, _ := r.send(r.anyNode(), request{Event: Event{Kind: Import, Path: "/api/v1/catalog"}, method: http.MethodPost, body: rows})
	return e.ok()
}

// release imports a title and, the moment that is confirmed, has a viewer start it on every node.
func (r *recorder) release(t title) (opening spot, ok bool) {
	if !r.add(t) {
		return opening, false
	}
	r.offer(t)
	opening = spot{t, renditions[r.draw(len(renditions))], 0}
	var crowd sync.WaitGroup
	for _, n := range r.nodes {
		crowd.Go(func() { r.start(n, opening, false) })
	}
	r.send(r.anyNode(), request{Event: Event{Kind: Unknown, Path: "/titles/no-" + t.id + "/master.m3u8"}})
	r.send(r.anyNode(), request{Event: Event{Kind: NoToken, Path: "/api/v1/status"}})
	crowd.Wait()
	return opening, true
}

func (r *recorder) offer(t title) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.titles = append(r.titles, t)
}

// view is one viewer, with cross-examination of other nodes around its start.
func (r *recorder) view(s spot) {
	var asides sync.WaitGroup
	defer asides.Wait()
	asides.Go(func() { r.lookUp(r.anyNode(), s, false) })
	p := r.start(r.anyNode(), s, false)
	if p == nil {
		return
	}
	s = p.spot
	if r.draw(10) == 0 {
		asides.Go(func() {
			r.send(r.anyNode(), request{Event: Event{Kind: Master, Path: "/titles/" + base(s.id) + "/manifest.mpd"}})
		})
	}
	asides.Go(func() { r.lookUp(r.anyNode(), s, false) })
	asides.Go(func() { r.start(r.anyNode(), s, false) })
	asides.Go(func() { p.askForPart(r.anyNode(), p.list.paths[s.index], s, p.first) })
	if next := (spot{s.title, s.rendition, s.index + 1}); next.index < p.list.Entries && p.fetch(next, 0) != nil {
		r.lookUp(r.anyNode(), next, false)
	}
}

// player loads one rendition from one node.
type player struct {
	*recorder
	spot  spot
	node  node
	audit bool
	began Time
	led   string // the revision that the title's playlist had
	byID  bool   // it has built its paths from its revision's id
	list  playlist
	scale uint32
	first []byte
}

// start follows the playlists from the top to one segment, and to its sound. It returns nil if any step fails.
func (r *recorder) start(n node, s spot, audit bool) *player {
	p := &player{recorder: r, spot: s, node: n, audit: audit, began: now()}
	defer p.lookUpSoon()()
	if !p.load(Master, "/titles/"+base(s.id)+"/master.m3u8", 0) {
		return nil
	}
	p.noteLists()
	// A viewer who is led to another revision goes on as one does who began earlier. One who gets a short ladder keeps to it.
	var beside sync.WaitGroup
	defer beside.Wait()
	if rung := slices.Index(renditions, s.rendition); p.led == s.id && rung >= 0 && p.list.Entries > 0 && !audit {
		if rung >= p.list.Entries {
			p.spot.rendition = renditions[p.list.Entries-1]
			defer p.lookUpSoon()()
		}
		if sound := *p; p.list.sound != "" {
			sound.spot.rendition = renditionOf(p.list.sound)
			beside.Go(func() {
				defer sound.lookUpSoon()()
				sound.open()
			})
		}
	}
	if !p.open() {
		return nil
	}
	return p
}

// noteLists remembers where the multivariant playlist that was just loaded has each rendition.
func (p *player) noteLists() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, list := range append(slices.Clone(p.list.paths), p.list.sound) {
		p.lists[spot{title: title{id: p.led}, rendition: renditionOf(list)}] = list
	}
}

// listOf gives the path of a segment's media playlist. If no playlist has named that, it builds one from the id.
func (r *recorder) listOf(s spot) (list string, byID bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if list, named := r.lists[spot{title: title{id: s.id}, rendition: s.rendition}]; named {
		return list, false
	}
	return path.Join("/titles", s.id, s.rendition, "index.m3u8"), true
}

// open gets the first segment of the player's rendition.
func (p *player) open() bool {
	s := p.spot
	var list string
	list, p.byID = p.listOf(s)
	if !p.load(Playlist, list, 0) || s.index >= p.list.Entries || !p.load(Init, p.list.init, 0) {
		return false
	}
	p.first = p.fetch(s, p.began)
	return p.first != nil
}

// lookUpSoon has the player's segment looked up, unless its start is over first.
func (p *player) lookUpSoon() (over func()) {
	done, s := make(chan struct{}), p.spot
	timer := time.AfterFunc(p.began+lookUpAfter-now(), func() {
		defer close(done)
		p.lookUp(p.node, s, false)
	})
	return func() {
		if !timer.Stop() {
			<-done
		}
	}
}

func (p *player) load(kind Kind, at string, hops int) bool {
	const maxHops = 3
	of := p.spot.id
	if kind == Master {
		of = p.led
	}
	e, _ := p.send(p.node, request{Event: Event{Kind: kind, Path: at, Of: of, ByID: p.byID, Began: p.began, Audit: p.audit}, read: func(e *Event, body []byte) {
		if kind == Init {
			p.scale = timescale(body)
			return
		}
		p.list = parsePlaylist(at, body)
		listing := p.list.Listing
		listing.Planned = p.spot.seconds
		e.Listing = &listing
	}})
	if number := e.Header[revisionHeader]; number != "" {
		p.led = strings.TrimSuffix(base(p.spot.id)+"~"+number, "~1")
	}
	if to, err := url.Parse(e.Header["Location"]); err == nil && redirects(e) && hops < maxHops {
		return p.load(kind, (&url.URL{Path: at}).ResolveReference(to).Path, hops+1)
	}
	return e.ok()
}

func (p *player) fetch(s spot, began Time) []byte {
	var says [2]string
	if began != 0 && s.index > 0 { // or else no node could tell it from another viewer's next request
		says = [2]string{"CMCD-Request", "su"}
	}
	e, body := p.send(p.node, request{
		header: says,
		Event:  Event{Kind: Segment, Path: p.list.paths[s.index], Key: s.key(), Of: s.id, ByID: p.byID, Began: began, Audit: p.audit},
		read: func(e *Event, body []byte) {
			e.Position = &Position{Listed: p.list.begins[s.index], Actual: firstTime(body, p.scale)}
		},
	})
	if !e.ok() {
		return nil
	}
	if e.unsaved() { // the audit and the requests for parts are for saved segments
		return nil
	}
	p.remember(s)
	return body
}

func (r *recorder) lookUp(n node, s spot, audit bool) {
	e, _ := r.send(n, request{Event: Event{Kind: Lookup, Path: fmt.Sprintf("/api/v1/segments/%s/%s/%d", exact(s.id), s.rendition, s.index), Key: s.key(), Audit: audit}, read: readAnswer})
	if e.ok() && e.Answer != nil && e.Answer.Saved {
		r.remember(s)
	}
}

func (p *player) askForPart(n node, at string, s spot, whole []byte) {
	r := p.recorder
	want := &Want{Code: http.StatusOK, Hash: hashOf(nil), ETag: `"` + hashOf(whole) + `"`}
	q := request{Event: Event{Kind: Partial, Path: at, Key: s.key(), Of: s.id, ByID: p.byID, Want: want}}
	switch from := r.draw(len(whole) + 1); {
	case from%3 == 0 || from == len(whole):
		q.method = http.MethodHead
	case from%3 == 1:
		q.header, want.Code = [2]string{"If-None-Match", want.ETag}, http.StatusNotModified
	default:
		q.header = [2]string{"Range", fmt.Sprintf("bytes=%d-", from)}
		want.Code, want.Hash = http.StatusPartialContent, hashOf(whole[from:])
	}
	r.send(n, q)
}

// audit asks again for everything that was ever served or called saved, and has a second node look it up.
func (r *recorder) audit() {
	r.mu.Lock()
	played := slices.Clone(r.played)
	r.mu.Unlock()
	const lanes = 8
	var all sync.WaitGroup
	for lane := range lanes {
		all.Go(func() {
			for i := lane; i < len(played); i += lanes {
				r.start(r.nodes[i%len(r.nodes)], played[i], true)
				r.lookUp(r.nodes[(i+1)%len(r.nodes)], played[i], true)
			}
		})
	}
	all.Wait()
}
