package ledger

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Until the cluster's version rises, some members run the last release, and would stop at an entry of this program's
// version. So a node then writes entries of the cluster's version, and only those that the last release applies as it
// does itself. A still older ledger is only read: it takes the notes of boots, and rises once a majority has written one.
// Any other command fails with ErrUpgrading.

// ErrUpgrading refuses a change that has to wait for the end of an upgrade. Nothing was done.
var ErrUpgrading = errors.New(`the cluster is being upgraded, and until then takes only withdrawals, revocations, restarts, drains and removals: ` +
	`start every node with the new program, or remove those that are gone ("wick status" names them)`)

const (
	// upgradePatience covers the moment between the last node's start and the rise of the version.
	upgradePatience = 2 * time.Second
	upgradePoll     = 10 * time.Millisecond
)

// Upgraded reports whether the cluster has this program's version. Until then, a node sends nothing that came with it.
func (l *Ledger) Upgraded() bool { return l.Version() >= member.Newest }

// TooOld reports whether the ledger is from before the last release, or has no entry yet. A node neither
// serves nor works from such a ledger, so nothing outside this package needs to know what older versions lacked.
func (l *Ledger) TooOld() bool { return l.Version() < member.Previous }

// AwaitUpgrade returns nil once the cluster has this program's version, or soon fails with ErrUpgrading.
func (l *Ledger) AwaitUpgrade(ctx context.Context) error {
	for began := time.Now(); !l.Upgraded(); {
		if time.Since(began) > upgradePatience || !sleep.For(ctx, upgradePoll) {
			return ErrUpgrading
		}
	}
	return nil
}

// Admits reports whether every member can apply the command.
func (l *Ledger) Admits(c Command) bool { return l.Version() >= c.needs() }

// Encode gives the bytes of a command that every member can apply, or fails with ErrUpgrading.
func (l *Ledger) Encode(c Command) ([]byte, error) {
	version := l.Version()
	if version >= c.needs() {
		return encodeEntry(version, c.entry()), nil
	}
	// Every version from 2 on has these fields under the same numbers.
	note := Command{Boots: c.Boots, Settings: c.Settings, Nonce: c.Nonce}
	if len(c.Boots) == 0 || c.needs() > member.Previous || !sameEncoding(c, note) {
		return nil, ErrUpgrading
	}
	return encodeEntry(max(version, member.Version2), note.entry()), nil
}

// isNew reports whether a node of the last release would misread the command, or apply it differently.
// Each field that this release adds to a command has a line here.
func (c Command) isNew() bool {
	return c.AfterUpgrade ||
		len(c.Reassign) > 0 ||
		len(c.Prune) > 0 ||
		slices.ContainsFunc(c.Adopt, func(a Adoption) bool { return a.Record.Facts.Pruned || a.Record.Facts.PrunedIn != member.Unnamed }) ||
		c.Shares != nil || c.Authority != nil ||
		c.hasFilesOfVersion10() ||
		slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.WarmPrepared }) ||
		slices.ContainsFunc(c.Settings, func(s Setting) bool { return strings.HasPrefix(s.Name, WarmPreparedPrefix) }) ||
		slices.ContainsFunc(c.Claims, func(claim Claim) bool { return claim.Key.Rendition.IsPrepared() }) ||
		slices.ContainsFunc(c.Adopt, func(a Adoption) bool { return a.Key.Rendition.IsPrepared() }) ||
		slices.ContainsFunc(c.Settings, Setting.isConfig) ||
		slices.ContainsFunc(c.Delete, Deletion.hasNote) ||
		len(c.Titles) > 0 // they may have this program's recipe
}

// needs is the lowest version whose nodes read the command, and those that follow it, as this program does.
func (c Command) needs() member.Version {
	if c.isNew() || slices.ContainsFunc(c.Then, func(next Command) bool { return next.needs() > member.Previous }) {
		return member.Newest
	}
	return member.Previous
}

func sameEncoding(a, b any) bool {
	return bytes.Equal(must(encoding.Marshal(a)), must(encoding.Marshal(b)))
}
