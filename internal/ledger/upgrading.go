package ledger

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger/legacy"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Until the cluster's version rises, some members run an older program, and would stop at an entry of
// today's version. So a node then writes the cluster's version. Under version 4 it writes only what can't wait:
// records, boots, settings, withdrawals and what is learnt of a source. Under a later one it writes whatever
// that version can express. Any other command fails with ErrUpgrading.

// ErrUpgrading refuses a change that has to wait for the end of an upgrade. Nothing was done.
var ErrUpgrading = errors.New(`the cluster is being upgraded, and until then takes only withdrawals, revocations, restarts, drains and removals: ` +
	`start every node with the new program, or remove those that are gone ("wick status" names them)`)

const (
	// upgradePatience covers the moment between the last node's start and the rise of the version.
	upgradePatience = 2 * time.Second
	upgradePoll     = 10 * time.Millisecond
)

// Has reports whether the cluster has reached a version. Until then, a node sends nothing that came with it.
func (l *Ledger) Has(version member.Version) bool { return l.Version() >= version }

// Upgraded reports whether the cluster has this program's version.
func (l *Ledger) Upgraded() bool { return l.Has(member.Newest) }

// AwaitVersion returns nil once the cluster has reached a version, or soon fails with ErrUpgrading.
func (l *Ledger) AwaitVersion(ctx context.Context, version member.Version) error {
	for began := time.Now(); !l.Has(version); {
		if time.Since(began) > upgradePatience || !sleep.For(ctx, upgradePoll) {
			return ErrUpgrading
		}
	}
	return nil
}

// Encode gives the bytes of a command that every member can apply, or fails with ErrUpgrading.
// A command with only records, boots and settings never fails.
func (l *Ledger) Encode(c Command) ([]byte, error) {
	version := l.Version()
	if version >= c.Needs() {
		return encodeEntry(version, c.entry()), nil
	}
	if version >= member.Version5 {
		return nil, ErrUpgrading
	}
	old, fits := oldForm(c)
	if !fits {
		return nil, ErrUpgrading
	}
	// A still older ledger is raised once a majority has noted its boot. No entry may raise it before.
	version = max(version, member.Version2)
	if version < member.Previous {
		if !old.IsEmpty() || len(old.If) > 0 {
			return nil, ErrUpgrading
		}
	}
	return encodeEntry(version, old), nil
}

// Needs is the lowest version, from 5 on, whose nodes read the command and those that follow it as this program does.
func (c Command) Needs() member.Version {
	version := member.Version5
	if len(c.Titles) > 0 { // they may have this program's recipe
		version = member.Version9
	}
	if c.Requires != 0 || len(c.IfFewer) > 0 || c.Growth != nil {
		version = max(version, member.Version7)
	}
	hasFieldsOfVersion7 := func(t merge.Title) bool { return len(t.RestrictedFiles) > 0 || t.KnowsStaging() }
	if c.Merge != nil && slices.ContainsFunc(c.Merge.Titles, hasFieldsOfVersion7) {
		version = max(version, member.Version7)
	}
	for _, next := range c.Then {
		version = max(version, next.Needs())
	}
	return version
}

// oldForm moves the parts of a command that can't wait into an old entry, and reports whether that left nothing.
func oldForm(c Command) (old *oldEntry, fits bool) {
	claims := Command{Claims: take(&c.Claims)}.entry()
	old = &oldEntry{
		Claims: claims.Claims, Checksums: claims.Checksums, Moves: take(&c.Moves), Adopt: take(&c.Adopt), Evict: take(&c.Evict),
		Erase: take(&c.Erase), Boots: take(&c.Boots), Voids: take(&c.Voids), Settings: take(&c.Settings), If: take(&c.If), Nonce: take(&c.Nonce),
	}
	old.Since = take(&c.Since)
	for _, edit := range take(&c.Edits) {
		withdrawal := Edit{ID: edit.ID, Withdrawn: new(true)}
		if !sameEncoding(edit, withdrawal) {
			return nil, false
		}
		old.Edits = append(old.Edits, legacy.Edit{ID: edit.ID, Withdrawn: withdrawal.Withdrawn})
	}
	// A title that an earlier release left without a digest makes no new segment until that is recorded.
	for _, r := range take(&c.Relocate) {
		r = r.withoutRecipes()
		old.Relocate = append(old.Relocate, legacy.Relocation{ID: r.ID, From: (*legacy.Source)(r.From), To: legacy.Source(r.To)})
	}
	return old, sameEncoding(c.entry(), Command{}.entry())
}

// take gives a field's value, and clears the field.
func take[T any](field *T) (value T) {
	value, *field = *field, value
	return value
}

func sameEncoding(a, b any) bool {
	return bytes.Equal(must(encoding.Marshal(a)), must(encoding.Marshal(b)))
}
