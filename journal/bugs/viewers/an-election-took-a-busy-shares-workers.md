# An election took a busy share's workers

**Found by** an independent test of the core, by a model.

**How it showed.** One share had 98 viewers and 84 of the 101 slots. Within 10 s of an election, 4 of its 10 workers went to a share with no viewers, and stayed for 55 s. All 98 stalled, for 657 s in all.

**Cause.** For a minute after titles move, workers go by titles and not by viewers, since the share that lost a title still books its viewers. A new coordinator could not know when titles last moved, so it assumed that they just had.

**Fix.** It assumes that they have not. The same run then had 3 s of stalls.

**Cost.** If an election does follow a move, the old share's stale bookings hold some workers for under a minute.

**Test.** `TestAnElectionTakesNoWorkersFromABusyShare`.
