package coordinator

import (
	"crypto/rand"
	"time"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	ticketKeySize = 32
	// upgradePoll is how soon after an upgrade the cluster gets its key.
	upgradePoll = 10 * time.Millisecond
)

// createTicketKey gives the cluster its key for viewers' tickets, unless it has one. It waits for the
// end of an upgrade, since a node of the last release does not know the playlists that carry tickets.
func (t *term) createTicketKey() {
	for pause := time.Duration(0); sleep.For(t.ctx, pause); {
		if t.Ledger.TicketKey() != nil {
			return
		}
		pause = upgradePoll
		if t.Ledger.Has(member.Version5) {
			key := make([]byte, ticketKeySize)
			rand.Read(key)
			t.submit(ledger.CreateTicketKey(key), func(any, error) {}) // the next turn shows whether it worked
			pause = time.Second
		}
	}
}
