package admin

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/ledger/merge"
	"github.com/wick-cluster/wick/internal/operate/admin/backup"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/webhook"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// merging is a backup or a disk's file on its way into the ledger.
type merging struct {
	merge.Source
	// unrecorded says that the source revoked named tokens by leaving them out, as releases up to 0.4 did.
	unrecorded bool
	// stale says that a named token may have been revoked after the source was made, as is true of any backup.
	// It is also true of a disk that returns after a recovery has ended, since nobody could revoke its tokens meanwhile.
	stale bool
	// beforeRecovery says that the source is from before the cluster's last recovery.
	beforeRecovery bool
	// reopened is the last recovery that the source has been through, or zero.
	reopened member.History
	// joins are those that the source has seen.
	joins ledger.Joins
}

// merger brings into the ledger the decisions that only a backup or a node's disk remembers.
type merger struct {
	*decider
	signer   *signingHandler
	callPeer func(ctx context.Context, to member.ID, path string, request, reply any) error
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
		if !source.Foreign {
			cmd.Settings = append(cmd.Settings, m.Ledger.HearJoins(source.joins)...)
		}
		plan.Stage(cmd, credentials)
		return err
	})
	if errors.Is(err, errNothingToMerge) {
		return nil
	} else if err != nil {
		return err
	}
	result.Titles, result.Restricted, result.StillDeleted = committed.Added, plan.Restricted, plan.StillDeleted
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
	source.Credentials = m.withoutRemadeTokens(source, own, order)
	incoming := source.credentials(own, order)
	m.spareLaterMembers(incoming, source.joins)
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

// spareLaterMembers drops the revocations of other machines, whose ids the cluster has given out again.
func (m *merger) spareLaterMembers(incoming merge.Credentials, seen ledger.Joins) {
	for _, node := range m.Consensus.Members() {
		id, name := node.ID.String(), ledger.Revoke(node.ID).Name
		if incoming[name] != nil && m.Ledger.JoinedUnseen(node.ID, seen) {
			delete(incoming, name)
			m.Log.Warn(`a lost ledger had removed another machine with this id, whose file works until "wick secret rotate"`, "member", id)
		}
	}
}

// withoutRemadeTokens leaves out what a source says of the names that have been given a token since a recovery
// left it behind. It never saw that token, so it can't have meant to revoke it.
func (m *merger) withoutRemadeTokens(source merging, own merge.Credentials, order *merge.Order) merge.Credentials {
	if !source.beforeRecovery || m.Remains == nil {
		return source.Credentials
	}
	kept, seen, fork := maps.Clone(source.Credentials), order.Past(source.Heads...), m.forkAfter(source.reopened)
	for name, value := range own {
		_, _, isNamed := parseNamedSetting(name)
		if !isNamed || len(value) != 1 || value.Has("") {
			continue
		}
		made := value[0].Stamp
		reached, _ := m.Ledger.Reached(made) // zero for another log's decision
		if reached == made.Index && made.Index > fork && !seen.Covers(made) {
			delete(kept, name)
		}
	}
	return kept
}

// withoutStaleToken revokes a named token that only a stale source has.
func (m *merger) withoutStaleToken(name string, joined merge.Value[merge.Secret], source merging, order *merge.Order, result *api.RestoreResult) merge.Value[merge.Secret] {
	present, _ := m.Ledger.Setting(name)
	_, token, isNamed := parseNamedSetting(name)
	isNew := string(joined[0].Value) != string(present) && !joined.Has("")
	if !isNamed || !source.stale || !isNew {
		return joined
	}
	result.LostTokens = append(result.LostTokens, token)
	return joined.Join(merge.Decided(joined[0].Stamp, merge.Secret("")), order)
}

// settle gives the settings that act for the standing decisions about one, and notes what the operator must hear of.
func (m *merger) settle(name string, joined merge.Value[merge.Secret], result *api.RestoreResult) []ledger.Setting {
	present, _ := m.Ledger.Setting(name)
	rule := ledger.KindOf(name).Merge
	setting := ledger.Setting{Name: name, Value: rule.Settle(joined, present)}
	if rule == ledger.RemovalWins && joined.Disputed() {
		kind, _, _ := strings.Cut(name, "/")
		result.DisputedSettings = append(result.DisputedSettings, kind+" "+path.Base(name))
	}

	if _, token, isNamed := parseNamedSetting(name); isNamed && present != nil && setting.Value == nil {
		result.Revoked = append(result.Revoked, token)
	}
	for _, node := range m.Consensus.Members() {
		if name == ledger.Revoke(node.ID).Name && present == nil {
			result.RemovedNodes = append(result.RemovedNodes, node.ID.String())
		}
	}
	if name == tokenSetting && !m.givesAdminToken(setting) {
		_, setting = m.drawToken(nil)
	}
	if name == tokenSetting && string(setting.Value) != string(present) {
		result.NewToken = true
	}
	for _, hook := range webhook.All(m.Ledger) {
		if hook.Setting().Name == name && setting.Value == nil {
			return hook.Removal(m.Ledger)
		}
	}
	return []ledger.Setting{setting}
}

// givesAdminToken is false for a setting that is revoked, or whose token was derived from a secret that has ended.
func (m *merger) givesAdminToken(setting ledger.Setting) bool {
	var tokens adminTokens
	if json.Unmarshal(setting.Value, &tokens) != nil {
		return false
	}
	return len(tokens.Hash) > 0 || m.Cluster.Shared
}

// credentials adds the revocations that the source implies. If it has replaced the ledger's admin token, whoever
// held that may have created the named tokens that the source never had.
func (m merging) credentials(own merge.Credentials, order *merge.Order) merge.Credentials {
	all := merge.Credentials{}
	maps.Copy(all, m.Credentials)
	isNew := func(d merge.Decision[merge.Secret]) bool { return !own[tokenSetting].Has(d.Value) }
	replacesAdmin := slices.ContainsFunc(own[tokenSetting].Join(all[tokenSetting], order), isNew)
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

// note commits what a backup or a disk shows beside its decisions, unless the ledger has that. It works the
// command out again whenever one of its conditions fails.
func (d *decider) note(ctx context.Context, work func() (_ ledger.Command, isNews bool)) error {
	for {
		cmd, isNews := work()
		if !isNews {
			return nil
		}
		result, err := d.Commit.Commit(ctx, cmd)
		if err != nil {
			return outcomeUnknown(err)
		}
		if err := d.current(ctx); err != nil || result.Refused != ledger.Unmet {
			return err
		}
	}
}
