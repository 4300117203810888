package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/recovery/merger"
)

// newMerger gives a merger that commits as the API does, so that a restore keeps to its caller's token and place.
func (d *decider) newMerger(signer *signingHandler) *merger.Merger {
	return &merger.Merger{
		Self: d.Self, Ledger: d.Ledger, Decisions: d.Decisions, Consensus: d.Consensus, Net: d.Net, CallPeer: d.Net.Call, Life: d.Life, Log: d.Log,
		Current: d.current, Submit: d.submit, Keyring: signer.keyring, WorkingAdminToken: d.workingAdminToken,
		Up:         func() member.Set { return d.Coordinator.View().Up },
		Apart:      func() []string { return d.Process().Apart },
		Superseded: func() bool { return d.Superseded() },
		Fork:       func() uint64 { return d.Remains().Fork },
		Commit: func(ctx context.Context, cmd ledger.Command) (*ledger.Result, error) {
			result, err := d.Commit.Commit(ctx, cmd)
			if err != nil {
				return nil, outcomeUnknown(err)
			}
			return result, nil
		},
	}
}

// workingAdminToken replaces a setting that is revoked, or whose token was derived from a secret that has ended.
func (g *guard) workingAdminToken(setting ledger.Setting) ledger.Setting {
	var tokens adminTokens
	isRevoked := json.Unmarshal(setting.Value, &tokens) != nil
	lacksSecret := len(tokens.Hash) == 0 && !g.Cluster.Shared
	if isRevoked || lacksSecret {
		_, setting = g.drawToken(nil)
	}
	return setting
}

// mergeDisks is current, for a change that may end a recovery.
func (d *decider) mergeDisks(ctx context.Context) error {
	err := d.merger.MergeDisks(ctx)
	if errors.Is(err, merger.ErrDisksUnheard) {
		return refusal(http.StatusServiceUnavailable, "%v", err)
	}
	return err
}
