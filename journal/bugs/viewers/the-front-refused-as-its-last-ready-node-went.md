# The front refused a watcher as its last ready node went

**Found by** `TestAViewerPlaysOnWhileABareMajorityStalls`, once in a whole run on a calm host.

**How it showed.** A viewer who was watching got 503, "no node answered", after 1.64 s. That was the moment at which the last two nodes turned unready. Both still held their leases, and served their own viewers.

**Cause.** HAProxy chooses among the ready nodes, or else those with a lease, only as a request enters. A node that hands a request back has it tried again in the same group. If that group has emptied meanwhile, HAProxy answers 503 itself, and the stage before it sends only a 425 or a 502 again.

**Fix.** In the first two groups, a 503 with no retry hint becomes a 502. A node's own refusal always has the hint. The request then enters again, and goes to the best group that has a node. The last group's 503 stays final.

**Test.** `TestARequestThatTheLastReadyNodeHandsBackGoesToOneWithALease`.
