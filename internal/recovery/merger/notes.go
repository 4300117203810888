package merger

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/wick-cluster/wick/internal/cluster/peer"
	"github.com/wick-cluster/wick/internal/ledger"
)

// note commits what a backup or a disk shows beside its decisions, unless the ledger has that. It works the
// command out again whenever one of its conditions fails.
func (m *Merger) note(ctx context.Context, work func() (_ ledger.Command, isNews bool)) error {
	for {
		cmd, isNews := work()
		if !isNews {
			return nil
		}
		result, err := m.Commit(ctx, cmd)
		if err != nil {
			return err
		}
		if err := m.Current(ctx); err != nil || result.Refused != ledger.Unmet {
			return err
		}
	}
}

// ChangeDoubts edits the ledger's doubts.
func (m *Merger) ChangeDoubts(ctx context.Context, edit func(*ledger.Doubts)) error {
	return m.note(ctx, func() (ledger.Command, bool) { return m.Ledger.ChangeDoubts(edit) })
}

// inheritDoubts takes over those of a disk or a backup, before the recovery that it is merged into can end.
func (m *Merger) inheritDoubts(ctx context.Context, setting []byte) error {
	if !m.Ledger.AwaitsRestore(m.Consensus.History()) {
		return nil
	}
	return m.ChangeDoubts(ctx, func(doubts *ledger.Doubts) { doubts.Inherit(ledger.ParseDoubts(setting)) })
}

// Successions lists the rotations that the outgoing secret has signed.
func Successions(l *ledger.Ledger) []peer.Succession {
	value, _ := l.Setting(ledger.Successions)
	return parseSuccessions(value)
}

func parseSuccessions(value []byte) (all []peer.Succession) {
	_ = json.Unmarshal(value, &all) // none if there is no value
	return all
}

// AddSuccessions adds those of a backup or a disk to the ledger's, since a worker may have missed any of them.
func (m *Merger) AddSuccessions(ctx context.Context, others []peer.Succession) error {
	return m.note(ctx, func() (cmd ledger.Command, isNews bool) {
		m.Ledger.RestOn(&cmd, ledger.Successions)
		all := Successions(m.Ledger)
		for _, s := range others {
			if !slices.ContainsFunc(all, func(p peer.Succession) bool { return p.From == s.From && p.To == s.To }) {
				all, isNews = append(all, s), true
			}
		}
		text, _ := json.Marshal(all) // which has nothing that could fail
		cmd.Settings = []ledger.Setting{{Name: ledger.Successions, Value: text}}
		return cmd, isNews
	})
}
