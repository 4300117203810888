package main

import (
	"errors"
	"slices"
	"time"
)

const (
	tick       = 100 * time.Millisecond
	grain      = 2 * tick               // by which an absence may seem to begin early or end late
	cutSilence = 400 * time.Millisecond // eight lost echoes in a row
	longestRun = 24 * time.Hour
)

// track says for each tick of the run whether something held.
type track []bool

// timeline says what was up when. It takes wick's word for one thing only: the moment at which a node
// that was away has caught up. From then on the node owes every promise, whatever /readyz says.
type timeline struct {
	begin Time
	ticks int
	nodes []string
	host  map[string]string
	cut   map[[2]string]track // between two hosts

	alive     map[string]track // answers probes
	loaded    map[string]track // alive, and has been ready since it last was not
	connected map[string]track // alive, and reaches a majority that is
	caughtUp  map[string]track // connected and caught up, and reaches a majority that is
	sound     map[string]track // caught up, and no recovery is under way
}

func newTimeline(events []*Event) (*timeline, error) {
	t := &timeline{host: map[string]string{}, cut: map[[2]string]track{}}
	var end Time
	for _, e := range events {
		if e.Kind == Member && t.host[e.Node] == "" {
			if t.nodes == nil {
				t.begin = e.Sent
			}
			t.nodes, t.host[e.Node] = append(t.nodes, e.Node), e.Host
		}
		if e.Kind != Census && e.Kind != Full && e.Kind != Recovery {
			end = max(end, e.ended())
		}
	}
	if t.nodes == nil || end-t.begin > longestRun {
		return nil, errors.New("the records do not make one run")
	}
	t.ticks = int((end-t.begin)/tick) + 1
	ready := t.readProbes(events)
	recoveries := slices.DeleteFunc(slices.Clone(events), func(e *Event) bool { return e.Kind != Recovery })
	for _, e := range recoveries { // a wipe can fall between two probes, so every node must catch up anew
		for _, k := range t.alive {
			t.set(k, e.Sent, e.Sent, false)
		}
	}
	t.loaded, t.connected = t.since(ready, t.alive), t.withMajority(t.alive)
	t.caughtUp, t.sound = t.withMajority(t.since(ready, t.connected)), map[string]track{}
	for n, k := range t.caughtUp {
		t.sound[n] = slices.Clone(k)
	}
	for _, e := range recoveries {
		for _, k := range t.sound {
			t.set(k, e.Sent, e.ended(), false)
		}
	}
	return t, nil
}

func (t *timeline) at(when Time) int { return min(max(int((when-t.begin)/tick), 0), t.ticks-1) }

func (t *timeline) time(i int) Time { return t.begin + Time(i)*tick }

func (t *timeline) set(k track, from, to Time, value bool) {
	for i := t.at(from); i <= t.at(to); i++ {
		k[i] = value
	}
}

func (t *timeline) always(k track, from, to Time) bool {
	return k != nil && !slices.Contains(k[t.at(from):t.at(max(from, to))+1], false)
}

func (t *timeline) ever(k track, from, to Time) bool {
	return k != nil && slices.Contains(k[t.at(from):t.at(max(from, to))+1], true)
}

func (t *timeline) tracks(value bool) map[string]track {
	all := map[string]track{}
	for _, n := range t.nodes {
		all[n] = slices.Repeat(track{value}, t.ticks)
	}
	return all
}

// readProbes fills in alive and cut. An absence runs from the last answer before it to the first after.
func (t *timeline) readProbes(events []*Event) (ready map[string]track) {
	t.alive, ready = t.tracks(true), t.tracks(false)
	answered, away := map[string]Time{}, map[string]bool{}
	for _, e := range events {
		switch {
		case e.Kind == Ready && t.alive[e.Node] != nil:
			if away[e.Node] || e.Code == 0 {
				t.set(t.alive[e.Node], answered[e.Node], e.ended(), false)
			}
			away[e.Node] = e.Code == 0
			if e.Code != 0 {
				answered[e.Node] = e.Sent
			} else {
				answered[e.Node] = e.ended()
			}
			if e.ok() {
				ready[e.Node][t.at(e.Sent)] = true
			}
		case e.Kind == Reach:
			for host, silence := range e.Silence {
				if pair := hostPair(e.Host, host); silence > cutSilence && host != e.Host {
					if t.cut[pair] == nil {
						t.cut[pair] = make(track, t.ticks)
					}
					t.set(t.cut[pair], e.Sent-silence, e.ended()+tick, true)
				}
			}
		}
	}
	return ready
}

func hostPair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (t *timeline) link(a, b string) track { return t.cut[hostPair(t.host[a], t.host[b])] }

// since narrows each stretch of state to the part from the node's first ready answer in it.
func (t *timeline) since(ready, state map[string]track) map[string]track {
	out := t.tracks(false)
	for n, k := range out {
		for i := range k {
			heldBefore := i > 0 && k[i-1]
			hasBeenReady := ready[n][i] || heldBefore
			k[i] = state[n][i] && hasBeenReady
		}
	}
	return out
}

// reaches reports whether two nodes reach each other at a tick, directly or through a third in some state.
func (t *timeline) reaches(a, b string, i int, state map[string]track) bool {
	direct := func(a, b string) bool { return t.link(a, b) == nil || !t.link(a, b)[i] }
	return direct(a, b) || slices.ContainsFunc(t.nodes, func(n string) bool { return state[n][i] && direct(a, n) && direct(n, b) })
}

// withMajority narrows state to the nodes that reach a majority in that state.
func (t *timeline) withMajority(state map[string]track) map[string]track {
	out := t.tracks(false)
	for n, k := range out {
		reached := make([]int, t.ticks)
		for _, other := range t.nodes {
			for i, holds := range state[other] {
				if holds && t.reaches(n, other, i, state) {
					reached[i]++
				}
			}
		}
		for i := range k {
			k[i] = state[n][i] && 2*reached[i] > len(t.nodes)
		}
	}
	return out
}

// stretches calls do for each longest run of ticks at which holds.
func (t *timeline) stretches(holds func(i int) bool, do func(from, to Time)) {
	for i := 0; i < t.ticks; i++ {
		from := i
		for i < t.ticks && holds(i) {
			i++
		}
		if i > from {
			do(t.time(from), t.time(i))
		}
	}
}

func (t *timeline) anyOf(state map[string]track, i int) bool {
	return slices.ContainsFunc(t.nodes, func(n string) bool { return state[n][i] })
}

// allSound reports whether every node had a majority throughout.
func (t *timeline) allSound(from, to Time) bool {
	return !slices.ContainsFunc(t.nodes, func(n string) bool { return !t.always(t.sound[n], max(from, t.begin+grain), to) })
}
