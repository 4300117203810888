// Package story gathers one viewer's requests from the access logs of all nodes, and says why the viewer waited.
package story

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/operate/attention"
	"github.com/wick-cluster/wick/internal/serve/accesslog"
)

const (
	searchPath    = "/access-log/v1"
	searchTimeout = 5 * time.Second
	// These bound the lines that one search brings: about 10,000 from a node, and 100,000 in all.
	bytesFromOne = 3 << 20
	bytesFromAll = 32 << 20
)

// Logs is the access logs of all nodes.
type Logs struct {
	net *peer.Network
	own *accesslog.Log
}

// New lets other nodes search this one's log.
func New(net *peer.Network, own *accesslog.Log) *Logs {
	peer.HandleCall(net, searchPath, func(ctx context.Context, _ member.ID, q accesslog.Query) (accesslog.Found, error) {
		return own.Search(ctx, q)
	})
	return &Logs{net: net, own: own}
}

// search gives the entries that have any of the terms, oldest first, and says what may be missing from them.
func (l *Logs) search(ctx context.Context, terms []accesslog.Term) (entries []accesslog.Entry, gaps []string) {
	members := l.net.Members()
	answers := l.askAll(ctx, members, accesslog.Query{Terms: terms, Bytes: min(bytesFromOne, bytesFromAll/max(1, len(members)))})

	entries = []accesslog.Entry{}
	var silent, off, dropping, cut []string
	var since int64
	for _, m := range members {
		found, answered := answers[m.ID]
		entries = append(entries, found.Entries()...)
		since = max(since, found.Since)
		switch name := m.ID.String(); {
		case !answered:
			silent = append(silent, name)
		case found.Off:
			off = append(off, name)
		case found.More:
			cut = append(cut, name)
		case found.Dropped > 0:
			dropping = append(dropping, name)
		}
	}
	slices.SortStableFunc(entries, func(a, b accesslog.Entry) int { return a.Time.Compare(b.Time) })

	note := func(format string, nodes []string) {
		if len(nodes) > 0 {
			gaps = append(gaps, fmt.Sprintf(format, attention.Names(nodes, false)))
		}
	}
	note("No answer came from %s.", silent)
	note("No access log is kept on %s.", off)
	note("Too many requests match on %s, so the oldest are left out.", cut)
	note("A slow or full disk has cost some lines on %s.", dropping)
	if since > 0 {
		gaps = append(gaps, "Requests before "+time.Unix(since, 0).UTC().Format(time.DateTime)+" UTC may have left the logs.")
	}
	return entries, gaps
}

// askAll returns on time even if this node's own disk hangs.
func (l *Logs) askAll(ctx context.Context, members []member.Member, q accesslog.Query) map[member.ID]accesslog.Found {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	type answer struct {
		from  member.ID
		found accesslog.Found
		err   error
	}
	arrivals := make(chan answer, len(members))
	for _, m := range members {
		go func() {
			found, err := l.ask(ctx, m.ID, q)
			arrivals <- answer{m.ID, found, err}
		}()
	}
	answers := map[member.ID]accesslog.Found{}
	for range members {
		select {
		case a := <-arrivals:
			if a.err == nil {
				answers[a.from] = a.found
			}
		case <-ctx.Done():
			return answers
		}
	}
	return answers
}

func (l *Logs) ask(ctx context.Context, node member.ID, q accesslog.Query) (found accesslog.Found, err error) {
	if node == l.net.Self() {
		return l.own.Search(ctx, q)
	}
	err = l.net.Call(ctx, node, searchPath, q, &found)
	return found, err
}
