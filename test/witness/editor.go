package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

// Deed is a way to change a title.
type Deed string

// The deeds.
const (
	Stop    Deed = "stop"    // a withdrawal, or the end of its dates
	Resume  Deed = "resume"  // undoes Stop
	Replace Deed = "replace" // Subject is the new revision
	Delete  Deed = "delete"
)

// Edit is what a Change asked for. Its Subject is a title, or one revision such as film~1.
type Edit struct {
	Deed    Deed
	Subject string
	At      Time `json:",omitempty"` // the date that it sets, if any
}

// exact names a revision apart from its title, whose id the first revision has in URLs.
func exact(id string) string {
	if strings.Contains(id, "~") {
		return id
	}
	return id + "~1"
}

func base(id string) string {
	id, _, _ = strings.Cut(id, "~")
	return id
}

// edit takes a title through its life for as long as ctx lasts. After each step it has viewers try
// every revision on every node, at once and when the step must hold everywhere.
func (r *recorder) edit(ctx context.Context, opening spot, toTheEnd bool) {
	opening.rendition = renditions[0] // the smallest, so that these crowds do not slow the recorder
	id, spots := opening.id, []spot{opening}
	var viewers sync.WaitGroup
	defer viewers.Wait()
	visit := func() {
		for _, s := range spots {
			for _, n := range r.nodes {
				viewers.Go(func() { r.start(n, s, false) })
				viewers.Go(func() { r.glance(n, s) })
			}
		}
	}
	step := func(edit Edit, method, subject, body string) bool {
		if !r.change(ctx, edit, method, subject, body) {
			return false
		}
		visit()
		time.Sleep(max(0, edit.At-now()) + reachLimit)
		visit()
		time.Sleep(5 * tick)
		return true
	}
	step(Edit{Deed: Stop, Subject: id}, http.MethodPatch, id, `{"withdrawn": true}`)
	step(Edit{Deed: Resume, Subject: id}, http.MethodPatch, id, `{"withdrawn": false}`)

	second := r.newTitle(id+"~2", opening.source != "")
	media := fmt.Sprintf(`"source": %q`, second.source)
	if second.source == "" {
		second.seconds = opening.seconds + 4
		media = fmt.Sprintf(`"duration": %g`, second.seconds)
	}
	if step(Edit{Deed: Replace, Subject: second.id}, http.MethodPut, id, "{"+media+`, "replace": true}`) {
		spots = append(spots, spot{second, opening.rendition, 0})
		r.offer(second)
	}
	end := (now() + time.Second).Truncate(time.Millisecond)
	step(Edit{Deed: Stop, Subject: id, At: end}, http.MethodPatch, id, fmt.Sprintf(`{"available_until": %q}`, dateOf(end).Format(time.RFC3339Nano)))
	step(Edit{Deed: Resume, Subject: id}, http.MethodPatch, id, `{"available_until": null}`)

	step(Edit{Deed: Delete, Subject: exact(id)}, http.MethodDelete, exact(id), "")
	if toTheEnd {
		step(Edit{Deed: Delete, Subject: id}, http.MethodDelete, id, "")
	}
	r.send(r.anyNode(), request{Event: Event{Kind: Deletions, Path: "/api/v1/catalog/deletions"}, read: readAnswer})
}

// change repeats a request until some node confirms it. All of its attempts name one place.
func (r *recorder) change(ctx context.Context, edit Edit, method, subject, body string) bool {
	q := request{Event: Event{Kind: Change, Path: "/api/v1/titles/" + subject, Edit: &edit}, method: method, body: body}
	for ; ctx.Err() == nil; time.Sleep(tick) {
		if q.header[1] == "" {
			q.header = [2]string{"Wick-Place", r.takePlace()}
		}
		if q.header[1] == "" {
			continue
		}
		e, _ := r.send(r.anyNode(), q)
		if e.ok() {
			return true
		}
		if e.Code == http.StatusPreconditionFailed { // the place's ledger was lost, or an abandoned change has landed
			q.header[1] = ""
		}
	}
	return false
}

// takePlace gives none if the node that it asks does not.
func (r *recorder) takePlace() string {
	var taken struct{ Place string }
	body, err := r.exchange(r.anyNode(), &request{Event: Event{Path: "/api/v1/place"}, method: http.MethodPost})
	if err != nil || json.Unmarshal(body, &taken) != nil {
		return ""
	}
	return taken.Place
}

// takeDown imports a title, and later withdraws or deletes it for good. Meanwhile a folder may be copied, or a node die.
func (r *recorder) takeDown(ctx context.Context, id string, deed Deed) {
	if t := r.newTitle(id, false); r.add(t) {
		select {
		case <-time.After(10 * time.Second):
			r.end(ctx, t, deed)
		case <-ctx.Done():
		}
	}
}

func (r *recorder) end(ctx context.Context, t title, deed Deed) {
	method, body := http.MethodPatch, `{"withdrawn": true}`
	if deed == Delete {
		method, body = http.MethodDelete, ""
	}
	if r.change(ctx, Edit{Deed: deed, Subject: t.id}, method, t.id, body) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.down = append(r.down, spot{t, renditions[0], 0})
	}
}

// haunt asks for a few of the titles that are down. A node that replays its log is in each past state for only a
// moment, so this is done often, and for a playlist, which it could give at once.
func (r *recorder) haunt(n node) {
	r.mu.Lock()
	down := r.down
	r.mu.Unlock()
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, first := 0, r.draw(len(down)+1); i < min(len(down), 4); i++ {
		s := down[(first+i)%len(down)]
		list, _ := r.listOf(s)
		asking.Go(func() {
			r.send(n, request{Event: Event{Kind: Glance, Path: list, Of: s.id}, method: http.MethodHead})
		})
	}
}

// glance asks for a segment as a player does that has its playlist already, and so is stopped by no missing playlist.
func (r *recorder) glance(n node, s spot) {
	list, _ := r.listOf(s)
	segment := path.Join(path.Dir(list), fmt.Sprint(s.index, ".m4s"))
	r.send(n, request{Event: Event{Kind: Glance, Path: segment, Of: s.id}, method: http.MethodHead})
}
