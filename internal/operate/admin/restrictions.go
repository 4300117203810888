package admin

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
	"github.com/wick-cluster/wick/internal/sleep"
)

// Withdrawals, dates and revocations outlive every ledger: each node notes them beside its copies,
// and a recovery ends only once the latest note is taken in. A draft is never noted. Ledgers that
// return from snapshots need no recovery, so a node also has its own note taken in before it serves or replaces it.

const (
	noteRetry = 250 * time.Millisecond
	noteRest  = 10 // times as long as the last note took, so that an import of many dates costs little
)

// CredentialPrefixes begin the settings that say which tokens and keys are good.
var CredentialPrefixes = []string{tokenPrefix, signing.SettingPrefix}

// Notes is where a node keeps the restrictions.
type Notes interface {
	Restrictions() *ledger.Restrictions // nil if there are none
	NoteRestrictions(*ledger.Restrictions) error
}

// KeepRestrictions keeps the node's note up to date until ctx ends.
func (h *Handler) KeepRestrictions(ctx context.Context) {
	for h.takeInOwnNote(ctx) != nil {
		if !sleep.For(ctx, noteRetry) {
			return
		}
	}
	var titlesChanged atomic.Bool
	changed := make(chan struct{}, 1)
	var version uint64
	h.Ledger.Watch(func(c ledger.Change) {
		if now := h.Ledger.AvailabilityVersion(); now != version || c.Deleted {
			version = now
			titlesChanged.Store(true)
		} else if !c.Settings {
			return
		}
		select {
		case changed <- struct{}{}:
		default:
		}
	})
	var noted *ledger.Restrictions
	var history member.History
	for {
		began := time.Now()
		if now := h.Consensus.History(); now != history { // the note must be placed in the new log
			noted, history = nil, now
		}
		if titlesChanged.Swap(false) || noted == nil || !reflect.DeepEqual(noted.Credentials, h.Ledger.SettingsUnder(CredentialPrefixes...)) {
			noted = h.noteRestrictions(noted)
		}
		var retry <-chan time.Time
		if noted == nil {
			retry = time.After(noteRetry)
		}
		if !sleep.For(ctx, min(noteRest*time.Since(began), time.Second)) {
			h.noteRestrictions(noted) // a stop must not lose the last change
			return
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
			h.noteRestrictions(noted)
			return
		}
	}
}

// noteRestrictions gives what the note then says, or nil if it is to be tried again.
func (h *Handler) noteRestrictions(noted *ledger.Restrictions) *ledger.Restrictions {
	if noted == nil && !h.Process().Ready || h.awaitsRestore() {
		return nil
	}
	r, err := h.Ledger.Restrictions(CredentialPrefixes...)
	if r == nil || err != nil || h.awaitsRestore() {
		return nil
	}
	if noted != nil && r.Same(noted) {
		return r
	}
	_ = h.RememberDeletions(h.Life)         // first, since the note names no deleted title; repair reports a failure
	if h.Notes.NoteRestrictions(r) != nil { // the disk reports its own faults
		return nil
	}
	return r
}

// takeInOwnNote returns nil once the ledger has seen this node's note.
func (h *Handler) takeInOwnNote(ctx context.Context) error {
	note := h.Notes.Restrictions()
	if note == nil || hasSeen(note, h.Ledger) {
		return nil
	}
	if err := h.current(ctx); err != nil {
		return err
	}
	if err := h.refuseInDraft("takes in no single note"); err != nil || hasSeen(note, h.Ledger) {
		return err
	}
	var result api.RestoreResult
	err := h.RememberDeletions(ctx)
	if err == nil {
		err = h.takeInLateNote(ctx, h.latestAfter(ctx, note), &result)
	}
	if err == nil { // which the later one has covered, as a rule
		err = h.takeInLateNote(ctx, note, &result)
	}
	if err != nil {
		h.Log.Warn("the ledger lacks takedowns or revocations that this disk remembers, and could not take them in yet", "error", err)
		return err
	}
	h.Log.Warn("took in what this disk remembers and the ledger lacked", "restricted", result.Restricted, "revoked", result.Revoked)
	return nil
}

// takeInLateNote takes in a note outside a recovery, unless the ledger has seen it by now.
func (h *Handler) takeInLateNote(ctx context.Context, note *ledger.Restrictions, result *api.RestoreResult) error {
	if err := h.current(ctx); err != nil || hasSeen(note, h.Ledger) {
		return err
	}
	late, err := h.Ledger.LatenessOf(note)
	if err != nil {
		return err
	}
	if err := h.takeInNote(ctx, note, &late, result); err != nil {
		return err
	}
	return h.set(ctx, h.Ledger.TakenIn(note)...)
}

// hasSeen counts a failed read as no, so that the restriction wins.
func hasSeen(note *ledger.Restrictions, ledgers ...*ledger.Ledger) bool {
	return slices.ContainsFunc(ledgers, func(l *ledger.Ledger) bool {
		seen, _ := l.HasSeen(note)
		return seen
	})
}

// lastOf gives the note that follows all others, or nil if they are of several logs.
func lastOf(notes []*ledger.Restrictions) *ledger.Restrictions {
	if len(notes) != 1 {
		return nil
	}
	return notes[0]
}

// takeInNotes applies those of a recovery's notes that are from after all that the ledger and these backups have been through.
func (h *Handler) takeInNotes(ctx context.Context, notes []*ledger.Restrictions, result *api.RestoreResult, backups ...*ledger.Ledger) error {
	for _, note := range notes {
		if hasSeen(note, append(backups, h.Ledger)...) {
			continue
		}
		if note == lastOf(notes) {
			if err := h.asTarget(ctx).Extend(note); err != nil {
				return err
			}
		}
		if err := h.takeInNote(ctx, note, nil, result); err != nil {
			return err
		}
	}
	return nil
}

func (h *Handler) takeInNote(ctx context.Context, note *ledger.Restrictions, late *ledger.Lateness, result *api.RestoreResult) error {
	restricted, titlesErr := h.asTarget(ctx).TakeIn(note, late != nil)
	credentials, err := note.Settings()
	if err := errors.Join(titlesErr, err); err != nil {
		return err
	}
	defer credentials.Close()
	result.Restricted = slices.Compact(slices.Sorted(slices.Values(append(result.Restricted, restricted...))))
	soFar := *result
	_, err = h.decide(ctx, func(cmd *ledger.Command) error {
		*result = soFar
		for _, s := range append(h.Ledger.SettingsUnder(CredentialPrefixes...), note.Credentials...) { // other nodes may take in theirs at once
			h.restOn(cmd, s.Name)
		}
		keys, keysErr := h.revokedKeys(credentials)
		tokens, err := h.revokedTokens(credentials, true, late, result)
		cmd.Settings, result.NewKeys = slices.Concat(keys, tokens), result.NewKeys || len(keys) > 0
		return errors.Join(keysErr, err)
	})
	return err
}
