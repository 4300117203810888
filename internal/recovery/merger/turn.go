package merger

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

// After a recovery every node has much the same file, and all start at once. Each would send the whole of it
// through the log. So a node takes a turn for a large merge, and the others then look again at what is left.
// The turn only saves work: two merges at once are safe.

const (
	// TurnSetting is the setting that names the node whose turn it is, and when it took it.
	TurnSetting = "merging-disk"
	// longestTurn ends the wait for a node that is up, and yet does not finish.
	longestTurn = 2 * time.Minute
)

var errLookAgain = errors.New("another node has merged its disk meanwhile")

// takeDiskTurn fails with errLookAgain if another node had the turn, once that is over.
func (m *Merger) takeDiskTurn(ctx context.Context) (giveBack func(), _ error) {
	held, _ := m.Ledger.Setting(TurnSetting)
	for began := time.Now(); m.isAnothersTurn(held) && time.Since(began) < longestTurn; {
		if !sleep.For(ctx, diskRetry) {
			return nil, ctx.Err()
		}
		if now, _ := m.Ledger.Setting(TurnSetting); string(now) != string(held) {
			return nil, errLookAgain
		}
	}
	own := ledger.Setting{Name: TurnSetting, Value: fmt.Appendf(nil, "%s %d", m.Self, m.Ledger.Applied())}
	result, err := m.Commit(ctx, ledger.Command{If: []ledger.Setting{{Name: TurnSetting, Value: held}}, Settings: []ledger.Setting{own}})
	if err != nil {
		return nil, err
	}
	if result.Refused != "" {
		if err := m.Current(ctx); err != nil {
			return nil, err
		}
		return m.takeDiskTurn(ctx)
	}
	return func() {
		_, _ = m.Commit(ctx, ledger.Command{If: []ledger.Setting{own}, Settings: []ledger.Setting{{Name: TurnSetting}}}) // or it runs out
	}, nil
}

func (m *Merger) isAnothersTurn(held []byte) bool {
	name, _, _ := strings.Cut(string(held), " ")
	node, err := member.ParseID(name)
	return err == nil && node != m.Self && m.Up().Has(node)
}
