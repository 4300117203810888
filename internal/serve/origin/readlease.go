package origin

import (
	"context"
	"time"
)

// A node answers viewers from its own copy of the ledger, which may lag. The two kinds of stale answer are
// prevented in different ways. A read lease keeps the node from serving a title that was taken down, and costs a
// request nothing. A barrier keeps it from denying a title that was just imported, and is paid for only after a
// miss.

// AwaitReadLease returns once the node holds a read lease, and so may answer viewers from its ledger. If it has
// none by the given time, it fails with one of the errors below.
type AwaitReadLease func(ctx context.Context, until time.Time) error

// The reasons for which a node may not answer.
var (
	ErrCatchingUp    error = newRefusal("catching_up", "this node is catching up with the cluster", "1")
	ErrNoMajority    error = errNoMajority
	ErrSuperseded    error = newRefusal("superseded", "this node is out of service", "1")
	ErrAwaitsRestore error = newRefusal("awaits_restore", "the cluster was recovered, and waits for its operator to restore and open it; wick status has the cause", "10")
)
