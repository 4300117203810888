package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// merging is a backup or a disk's file on its way into the ledger.
type merging struct {
	merge.Source
	// unrecorded says that the source revoked named tokens by leaving them out, as releases up to 0.4 did.
	unrecorded bool
	// stale says that a named token may have been revoked after the source was made, as is true of any backup.
	stale bool
}

// merger brings into the ledger the decisions that only a backup or a node's disk remembers.
type merger struct {
	*decider
	signer *signingHandler
}

// merge commits, as one change, all that a source knows of titles and credentials and the ledger lacks.
func (m *merger) merge(ctx context.Context, source merging, plan *backup.Plan, result *api.RestoreResult) error {
	before := *result
	committed, err := m.submit(ctx, func(cmd *ledger.Command) error {
		*result = before
		credentials, err := m.mergeCredentials(cmd, source, plan.Order, result)
		if err == nil && !m.Ledger.Has(member.Version5) && len(cmd.Settings) == 0 && !plan.ChangesTitles() {
			return errNothingToMerge
		}
		plan.Stage(cmd, credentials)
		return err
	})
	if errors.Is(err, errNothingToMerge) {
		return nil
	} else if err != nil {
		return err
	}
	result.Titles, result.Restricted = committed.Added, plan.Restricted
	return nil
}

// errNothingToMerge spares a cluster that is being upgraded a command that it would refuse.
var errNothingToMerge = errors.New("the ledger has it all")

// mergeCredentials gives the credentials of which the source has news, and puts the settings that act for them in the command.
func (m *merger) mergeCredentials(cmd *ledger.Command, source merging, order *merge.Order, result *api.RestoreResult) (merge.Credentials, error) {
	for _, s := range m.Ledger.Settings(tokenPrefix) { // other nodes may merge their files at once
		m.restOn(cmd, s.Name)
	}
	for name := range source.Credentials {
		m.restOn(cmd, name)
	}
	own, err := m.Ledger.Credentials()
	if err != nil {
		return nil, err
	}
	news := merge.Credentials{}
	var keys []ledger.Setting
	incoming := source.credentials(own, order)
	for _, name := range slices.Sorted(maps.Keys(incoming)) {
		joined := own[name].Join(incoming[name], order)
		present, _ := m.Ledger.Setting(name)
		_, token, isNamed := parseNamedSetting(name)
		setting := ledger.Setting{Name: name, Value: []byte(joined[0].Value)}
		switch {
		case strings.HasPrefix(name, signing.SettingPrefix):
			if len(setting.Value) > 0 {
				keys = append(keys, setting)
			}
			continue
		case slices.Equal(joined, own[name]):
			continue
		case isNamed && source.stale && string(setting.Value) != string(present) && !joined.Has(""):
			result.LostTokens = append(result.LostTokens, token)
			setting.Value, joined = nil, joined.Join(merge.Decided(joined[0].Stamp, merge.Secret("")), order)
		case isNamed && joined.Disputed(), isNamed && joined.Has(""):
			setting.Value = nil
		case name == tokenSetting && joined.Disputed():
			// No admin token is known to be the latest, and each may be the one that another was meant to revoke.
			_, setting = m.drawToken(nil)
		}
		if isNamed && present != nil && setting.Value == nil {
			result.Revoked = append(result.Revoked, token)
		}
		if name == tokenSetting && string(setting.Value) != string(present) {
			result.NewToken = true
		}
		news[name], cmd.Settings = joined, append(cmd.Settings, setting)
	}
	rotations, err := m.mergeKeys(keys)
	cmd.Settings, result.NewKeys = append(cmd.Settings, rotations...), len(rotations) > 0
	return news, err
}

// credentials adds the revocations that the source implies. If it has replaced the ledger's admin token, whoever
// held that may have created the named tokens that the source never had.
func (m merging) credentials(own merge.Credentials, order *merge.Order) merge.Credentials {
	all := merge.Credentials{}
	maps.Copy(all, m.Credentials)
	replacesAdmin := !slices.Equal(own[tokenSetting].Join(all[tokenSetting], order), own[tokenSetting])
	revokesUnknown := m.unrecorded || replacesAdmin
	for name := range own {
		_, _, isNamed := parseNamedSetting(name)
		if revokesUnknown && isNamed && all[name] == nil {
			for _, head := range m.Heads {
				all[name] = append(all[name], merge.Decision[merge.Secret]{Stamp: head})
			}
		}
	}
	return all
}

// mergeKeys gives the settings by which the cluster takes in other rotations of the signing keys.
func (m *merger) mergeKeys(rotations []ledger.Setting) ([]ledger.Setting, error) {
	ring, ringErr := m.signer.keyring()
	other, err := signing.NewKeyring(rotations, nil)
	if err := errors.Join(ringErr, err); err != nil {
		return nil, err
	}
	return ring.Merge(other), nil
}
