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
// and a recovery ends only once the latest note is taken in. A draft is never noted.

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
	if noted == nil && !h.Process().Ready || h.awaitsRestore() || h.Ledger.Version() < member.Version4 {
		return nil
	}
	r, err := h.Ledger.Restrictions(CredentialPrefixes...)
	if r == nil || err != nil || h.awaitsRestore() {
		return nil
	}
	if (noted == nil || !r.Same(noted)) && h.Notes.NoteRestrictions(r) != nil { // the disk reports its own faults
		return nil
	}
	return r
}

// takeInNotes applies the notes that are from after all that the ledger and these backups have been through.
func (h *Handler) takeInNotes(ctx context.Context, notes []*ledger.Restrictions, result *api.RestoreResult, backups ...*ledger.Ledger) error {
	for _, note := range notes {
		if slices.ContainsFunc(append(backups, h.Ledger), func(l *ledger.Ledger) bool {
			seen, _ := l.HasSeen(note) // in doubt, the restriction wins
			return seen
		}) {
			continue
		}
		if err := h.takeInNote(ctx, note, result); err != nil {
			return err
		}
	}
	return nil
}

func (h *Handler) takeInNote(ctx context.Context, note *ledger.Restrictions, result *api.RestoreResult) error {
	restricted, titlesErr := h.asTarget(ctx).Restrict(note.Titles)
	credentials, err := note.Settings()
	if err := errors.Join(titlesErr, err); err != nil {
		return err
	}
	defer credentials.Close()
	result.Restricted = slices.Compact(slices.Sorted(slices.Values(append(result.Restricted, restricted...))))
	keys, keysErr := h.revokedKeys(credentials)
	tokens, err := h.revokedTokens(credentials, true, result)
	if err := errors.Join(keysErr, err); err != nil || len(keys)+len(tokens) == 0 {
		return err
	}
	result.NewKeys = result.NewKeys || len(keys) > 0
	return h.set(ctx, append(keys, tokens...)...)
}
