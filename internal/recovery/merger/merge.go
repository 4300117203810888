package merger

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/webhook"
	"github.com/wick-cluster/wick/internal/recovery/backup"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// Incoming is a backup or a disk's file on its way into the ledger.
type Incoming struct {
	merge.Source
	// Unrecorded says that the source revoked named tokens by leaving them out, as releases up to 0.4 did.
	Unrecorded bool
	// Stale says that a named token may have been revoked after the source was made, as is true of any backup.
	// It is also true of a disk that returns after a recovery has ended, since nobody could revoke its tokens meanwhile.
	Stale bool
	// BeforeRecovery says that the source is from before the cluster's last recovery.
	BeforeRecovery bool
	// Reopened is the last recovery that the source has been through, or zero.
	Reopened member.History
	// Joins are those that the source has seen.
	Joins ledger.Joins
}

// Merge commits, as one change, all that a source knows of titles and credentials and the ledger lacks.
func (m *Merger) Merge(ctx context.Context, source Incoming, plan *backup.Plan, result *api.RestoreResult) error {
	before := *result
	_, err := m.Submit(ctx, func(cmd *ledger.Command) error {
		*result = before
		credentials, err := m.mergeCredentials(cmd, source, plan.Order, result)
		plan.Stage(cmd, credentials)
		return err
	})
	if err != nil {
		return err
	}
	result.Restricted, result.StillDeleted = plan.Restricted, plan.StillDeleted
	return nil
}

// mergeCredentials gives the credentials of which the source has news, and puts the settings that act for them in the command.
func (m *Merger) mergeCredentials(cmd *ledger.Command, source Incoming, order *merge.Order, result *api.RestoreResult) (merge.Credentials, error) {
	for _, s := range m.Ledger.Settings(ledger.TokenPrefix) { // other nodes may merge their files at once
		m.Ledger.RestOn(cmd, s.Name)
	}
	for name := range source.Credentials {
		m.Ledger.RestOn(cmd, name)
	}
	own, err := m.Ledger.Credentials()
	if err != nil {
		return nil, err
	}
	news := merge.Credentials{}
	var keys []ledger.Setting
	source.Credentials = m.withoutUnseenTokens(source, own, order)
	incoming := source.credentials(own, order)
	m.nameRemovals(incoming, source.Joins)
	cmd.Settings = append(cmd.Settings, m.Ledger.NameOldRemovals()...)
	for _, name := range slices.Sorted(maps.Keys(incoming)) {
		joined := own[name].Join(incoming[name], order)
		switch {
		case ledger.KindOf(name).Merge == ledger.BySerial:
			if joined[0].Value != "" {
				keys = append(keys, ledger.Setting{Name: name, Value: []byte(joined[0].Value)})
			}
		case !slices.Equal(joined, own[name]):
			news[name] = m.withoutStaleToken(name, joined, source, order, result)
			cmd.Settings = append(cmd.Settings, m.settle(name, news[name], result)...)
		}
	}
	rotations, err := m.mergeKeys(keys)
	cmd.Settings, result.NewKeys = append(cmd.Settings, rotations...), len(rotations) > 0
	return news, err
}

// withoutUnseenTokens leaves out what a source from before a recovery says under the name of a token which it never
// saw. A name is only a label, so that was said of another token. The disks that a recovery merges are as good as
// the ledger that it began with, so among those a dispute over a name still ends both tokens.
func (m *Merger) withoutUnseenTokens(source Incoming, own merge.Credentials, order *merge.Order) merge.Credentials {
	if !source.BeforeRecovery || source.Unstamped {
		return source.Credentials
	}
	last := ledger.LastReopened(m.Ledger.Setting)
	missedTheLast := last != 0 && last != source.Reopened
	kept, seen := maps.Clone(source.Credentials), order.Past(source.Heads...)
	for name, value := range own {
		_, _, isNamed := ledger.ParseNamedToken(name)
		if !isNamed || len(value) != 1 || value.Has("") || seen.Covers(value[0].Stamp) {
			continue
		}
		if source.Stale || missedTheLast || m.followsTheFork(value[0].Stamp) {
			delete(kept, name)
		}
	}
	return kept
}

// followsTheFork reports whether this log has made a decision since its last recovery began.
func (m *Merger) followsTheFork(made merge.Stamp) bool {
	reached, _ := m.Ledger.Reached(made) // zero for another log's decision
	return reached == made.Index && uint64(made.Index) > m.Fork()
}

// withoutStaleToken revokes a named token that only a stale source has.
func (m *Merger) withoutStaleToken(name string, joined merge.Value[merge.Secret], source Incoming, order *merge.Order, result *api.RestoreResult) merge.Value[merge.Secret] {
	present, _ := m.Ledger.Setting(name)
	_, token, isNamed := ledger.ParseNamedToken(name)
	isNew := string(joined[0].Value) != string(present) && !joined.Has("")
	if !isNamed || !source.Stale || !isNew {
		return joined
	}
	result.LostTokens = append(result.LostTokens, token)
	return joined.Join(merge.Decided(joined[0].Stamp, merge.Secret("")), order)
}

// settle gives the settings that act for the standing decisions about one, and notes what the operator must hear of.
func (m *Merger) settle(name string, joined merge.Value[merge.Secret], result *api.RestoreResult) []ledger.Setting {
	present, _ := m.Ledger.Setting(name)
	kind := ledger.KindOf(name)
	setting := ledger.Setting{Name: name, Value: kind.Settle(joined, present)}
	isNamedIfDisputed := kind.Merge == ledger.RemovalWins || kind.Merge == ledger.Stricter
	if isNamedIfDisputed && joined.Disputed() {
		noun, _, _ := strings.Cut(name, "/")
		result.DisputedSettings = append(result.DisputedSettings, noun+" "+path.Base(name))
	}

	if _, token, isNamed := ledger.ParseNamedToken(name); isNamed && present != nil && setting.Value == nil {
		result.Revoked = append(result.Revoked, token)
	}
	for _, node := range m.Consensus.Members() {
		if name == m.Ledger.Machine(node.ID).Revocation().Name && present == nil {
			result.RemovedNodes = append(result.RemovedNodes, node.ID.String())
		}
	}
	if name == ledger.AdminToken {
		setting = m.WorkingAdminToken(setting)
	}
	if name == ledger.AdminToken && string(setting.Value) != string(present) {
		result.NewToken = true
	}
	for _, hook := range webhook.All(m.Ledger) {
		if hook.Setting().Name == name && setting.Value == nil {
			return hook.Removal(m.Ledger)
		}
	}
	return []ledger.Setting{setting}
}

// credentials adds the revocations that the source implies. If it has replaced the ledger's admin token, whoever
// held that may have created the named tokens that the source never had.
func (in Incoming) credentials(own merge.Credentials, order *merge.Order) merge.Credentials {
	all := merge.Credentials{}
	maps.Copy(all, in.Credentials)
	isNew := func(d merge.Decision[merge.Secret]) bool { return !own[ledger.AdminToken].Has(d.Value) }
	replacesAdmin := slices.ContainsFunc(own[ledger.AdminToken].Join(all[ledger.AdminToken], order), isNew)
	revokesUnknown := in.Unrecorded || replacesAdmin
	for name := range own {
		_, _, isNamed := ledger.ParseNamedToken(name)
		if revokesUnknown && isNamed && all[name] == nil {
			for _, head := range in.Heads {
				all[name] = append(all[name], merge.Decision[merge.Secret]{Stamp: head})
			}
		}
	}
	return all
}

// mergeKeys gives the settings by which the cluster takes in other rotations of the signing keys.
func (m *Merger) mergeKeys(rotations []ledger.Setting) ([]ledger.Setting, error) {
	ring, ringErr := m.Keyring()
	other, err := signing.NewKeyring(rotations, nil)
	if err := errors.Join(ringErr, err); err != nil {
		return nil, err
	}
	return ring.Merge(other), nil
}
