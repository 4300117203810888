package coordinator

import (
	"crypto/rand"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/sleep"
)

const (
	ticketKeySize = 32
	// ticketKeyRetry is short, since a new cluster refuses the key until its version has risen, and then needs it at once.
	ticketKeyRetry = 10 * time.Millisecond
)

// createTicketKey gives the cluster its key for viewers' tickets, unless it has one.
func (o *office) createTicketKey() {
	for o.Ledger.TicketKey() == nil {
		key := make([]byte, ticketKeySize)
		rand.Read(key)
		o.commit(ledger.CreateTicketKey(key))
		if !sleep.For(o.ctx, ticketKeyRetry) {
			return
		}
	}
}
