package renew

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A flaw is damage that a title plays on through, and that its import missed. It lasts as long as the revision.

const (
	// flawedPrefix, a revision's id, a slash and a tag name the setting that has one flaw, in words. Each has its own, so
	// that two nodes never overwrite each other. Earlier releases wrote them all in one, with no tag.
	flawedPrefix = "flawed/"
	// mostFlawBytes is the length past which no more are added.
	mostFlawBytes = 400
)

// Flaws says what a revision's segments have met, if anything.
func Flaws(l *ledger.Ledger, id media.TitleID) string {
	var flaws []string
	if untagged, found := l.Setting(flawedPrefix + string(id)); found {
		flaws = append(flaws, string(untagged))
	}
	for _, s := range l.Settings(flawedPrefix + string(id) + "/") {
		if !slices.Contains(flaws, string(s.Value)) {
			flaws = append(flaws, string(s.Value))
		}
	}
	return strings.Join(flaws, "; ")
}

// Flawed has a flaw recorded. It does not block.
func (r *Renewer) Flawed(id media.TitleID, flaw string) {
	offer(r.flaws, Fault{Title: id, Reason: flaw})
}

// markFlawed adds a flaw to its title's, and forgets those of revisions that are gone.
func (r *Renewer) markFlawed(ctx context.Context, f Fault) {
	// It may come from a worker, and every node keeps all settings in memory.
	if _, known, _ := r.cfg.Ledger.Title(f.Title); !known {
		return
	}
	f.Reason = strings.ToValidUTF8(f.Reason[:min(len(f.Reason), mostFlawBytes)], "")
	flaws := Flaws(r.cfg.Ledger, f.Title)
	if strings.Contains(flaws, f.Reason) || len(flaws) > mostFlawBytes {
		return
	}
	var c ledger.Command
	for _, s := range r.cfg.Ledger.Settings(flawedPrefix) {
		id, _, _ := strings.Cut(strings.TrimPrefix(s.Name, flawedPrefix), "/")
		if r.cfg.Ledger.Deleted(media.TitleID(id)) {
			c.Settings = append(c.Settings, ledger.Setting{Name: s.Name})
		}
	}
	tag := fmt.Sprintf("%03d-%x", len(flaws), xxhash.Sum64String(f.Reason)) // which keeps them in the order found
	c.Settings = append(c.Settings, ledger.Setting{Name: flawedPrefix + string(f.Title) + "/" + tag, Value: []byte(f.Reason)})
	_, _ = r.commit(ctx, c) // the node's log has it too
}
