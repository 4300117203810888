package node

import (
	"errors"
	"path/filepath"

	"github.com/wick-cluster/wick/internal/dispatch/audit"
	"github.com/wick-cluster/wick/internal/dispatch/audit/suspects"
	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/media"
)

// startAudit has a sample of this node's segments checked, and checks those of other nodes.
func (n *node) startAudit() *audit.Auditor {
	n.suspects = &suspects.List{Ledger: n.ledger, Commit: n.commit.Commit}
	auditor := audit.New(audit.Config{Members: n.owners(), Notebook: filepath.Join(n.Dir, "encoded-tracks"), Log: n.Log})
	auditor.Judge(audit.JudgeConfig{
		Life: n.life(), Encoder: n.encoder, Plan: n.planToCheck, Suspect: n.suspects.Add, Metrics: n.metrics,
		Deposits: filepath.Join(n.Dir, "workers-tracks"),
	})
	n.spawn(auditor.Run)
	return auditor
}

func (n *node) planToCheck(key media.Key) (*media.Plan, error) {
	title, found, err := n.ledger.Title(key.Title)
	if err != nil {
		return nil, err
	}
	if !found || !title.Plan.Has(key) {
		return nil, errors.New("there is no such segment")
	}
	if !repeatable(&title.Plan) {
		return nil, errors.New("sound machines may disagree about this title's segments")
	}
	return &title.Plan, nil
}

// repeatable reports whether a title's bytes are sure to be the same on every machine. Older recipes
// make a damaged picture differently, depending on where the decoder began.
func repeatable(plan *media.Plan) bool {
	if plan.Source == nil {
		return true
	}
	r, err := recipe.Of(plan)
	return err == nil && r.Rules().Decoding != recipe.Trusting
}
