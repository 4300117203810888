package admin

import (
	"bytes"
	"crypto/rand"
	"errors"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// revokedKeys gives the settings by which the cluster takes in what its own backup knows of signing keys.
// Nothing that either has revoked works afterwards.
func (h *Handler) revokedKeys(backup *ledger.Ledger) ([]ledger.Setting, error) {
	ring, ringErr := h.keyring()
	saved, err := signing.NewKeyring(backup.Settings(signing.SettingPrefix), h.Cluster.Secret.Derive)
	if err := errors.Join(ringErr, err); err != nil {
		return nil, err
	}
	return ring.Merge(saved), nil
}

// revokedTokens does the same for tokens, and says in the result what the settings change. A late note,
// if given, spares the title tokens that it never had, unless it revokes an admin token that may have created them.
func (h *Handler) revokedTokens(backup *ledger.Ledger, related bool, late *ledger.Lateness, result *api.RestoreResult) (settings []ledger.Setting, _ error) {
	salts, saltsErr := saltsOf(h.Ledger)
	savedSalts, err := saltsOf(backup)
	if err := errors.Join(saltsErr, err); err != nil {
		return nil, err
	}
	if merged := salts.merge(savedSalts, related); !reflect.DeepEqual(merged, salts) {
		settings, result.NewToken = append(settings, merged.setting()), result.NewToken || merged.Current != salts.Current
		if merged.Current != salts.Current {
			late = nil
		}
	}
	// A revocation leaves no trace, so a title token holds only if both have it.
	for _, token := range h.Ledger.Settings(titleTokenPrefix) {
		if hash, _ := backup.Setting(token.Name); !bytes.Equal(hash, token.Value) && (late == nil || !late.NeverHad(token.Name)) {
			settings = append(settings, h.Ledger.Placed(ledger.Setting{Name: token.Name})...)
			result.Revoked = append(result.Revoked, strings.TrimPrefix(token.Name, titleTokenPrefix))
		}
	}
	return settings, nil
}

// lostTokens names the title tokens that only the backup has. If the ledger is new, it brings back
// those which the disks' latest notes show not to have been revoked since.
func (h *Handler) lostTokens(backup *ledger.Ledger, related bool, notes []*ledger.Restrictions, result *api.RestoreResult) (settings []ledger.Setting) {
	for _, token := range backup.Settings(titleTokenPrefix) {
		lacks := func(note *ledger.Restrictions) bool {
			return !slices.ContainsFunc(note.Credentials, func(s ledger.Setting) bool { return reflect.DeepEqual(s, token) })
		}
		if _, taken := h.Ledger.Setting(token.Name); taken {
			continue
		} else if !related && len(notes) > 0 && !slices.ContainsFunc(notes, lacks) {
			settings = append(settings, token)
		} else {
			result.LostTokens = append(result.LostTokens, strings.TrimPrefix(token.Name, titleTokenPrefix))
		}
	}
	return settings
}

// merge keeps the later rotation. If that is the cluster's, its grace holds only for the backup's current token.
// Rotations by 0.2 have no time: unless the backup is known to go on from this ledger, neither token holds.
func (s tokenSalts) merge(backup tokenSalts, related bool) tokenSalts {
	switch {
	case backup.Current == "" || backup.Current == s.Current:
		return s
	case s.Current != "" && s.Rotated.IsZero() && backup.Rotated.IsZero() && !related:
		return tokenSalts{Current: rand.Text(), Rotated: time.Now().UTC()}
	case !s.Rotated.After(backup.Rotated):
		return backup
	case s.Previous != backup.Current:
		s.Previous, s.PreviousUntil = "", time.Time{}
	}
	if s.Earlier != nil {
		s.Earlier = slices.DeleteFunc(slices.Clone(s.Earlier), func(g graced) bool { return g.Salt != backup.Current })
	}
	return s
}
