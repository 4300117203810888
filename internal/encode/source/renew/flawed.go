package renew

import (
	"context"
	"strings"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
)

// A flaw is damage that a title plays on through, and that its import missed. It lasts as long as the revision.

const (
	// flawedPrefix and a revision's id name the setting that has its flaws, in words.
	flawedPrefix = "flawed/"
	// mostFlawBytes is the length past which no more are added.
	mostFlawBytes = 400
)

// Flaws says what a revision's segments have met, if anything.
func Flaws(l *ledger.Ledger, id media.TitleID) string {
	flaws, _ := l.Setting(flawedPrefix + string(id))
	return string(flaws)
}

// Flawed has a flaw recorded. It does not block.
func (r *Renewer) Flawed(id media.TitleID, flaw string) {
	offer(r.flaws, Fault{Title: id, Reason: flaw})
}

// markFlawed adds a flaw to its title's, and forgets those of revisions that are gone.
func (r *Renewer) markFlawed(ctx context.Context, f Fault) {
	flaws := Flaws(r.cfg.Ledger, f.Title)
	if strings.Contains(flaws, f.Reason) || len(flaws) > mostFlawBytes {
		return
	}
	var c ledger.Command
	for _, s := range r.cfg.Ledger.Settings(flawedPrefix) {
		if r.cfg.Ledger.Deleted(media.TitleID(strings.TrimPrefix(s.Name, flawedPrefix))) {
			c.Settings = append(c.Settings, ledger.Setting{Name: s.Name})
		}
	}
	flaws = strings.TrimPrefix(flaws+"; "+f.Reason, "; ")
	c.Settings = append(c.Settings, ledger.Setting{Name: flawedPrefix + string(f.Title), Value: []byte(flaws)})
	_, _ = r.commit(ctx, c) // the node's log has it too
}
