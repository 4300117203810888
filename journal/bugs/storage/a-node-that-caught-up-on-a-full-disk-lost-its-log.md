# A node that caught up on a full disk lost its log

- **Found by:** an independent test of the core, by a model.
- **How it showed:** One node of three returned from a long absence with a full disk, became ready, and helped to confirm an import. After a power cut and the loss of one other node, the cluster did not heal, and after `wick recover` none of the five titles was left. Freeing that disk beside a dead node also ended the majority for good, since the node restarted itself.
- **Cause:** A ledger that opens on a full disk keeps its changes in memory, a snapshot too. Consensus took the snapshot for durable, and moved the log's base to it. The next start found a log that began after the ledger's end, emptied it, and counted as a lost folder.
- **Twin:** A damaged ledger met the same lines. Beside one dead node of three, it ended the majority, though the log was sound.
- **Fix:** Two rules.
  - A node acknowledges only what its disk can rebuild. If its snapshot is only in memory, it *observes* (`raft/observe.go`): it copies committed entries from the leader, serves viewers and erases deleted titles, but writes no log and gives no vote. With room, it restarts at once, since it has no vote to miss.
  - No start drops a sound log. A node whose ledger is lost copies a ledger from any peer that reaches its log's base, replays its own log, and counts as intact. It drops the log only if that has rotted, or for a recovery that gave those entries up.
- **Test:** `TestASnapshotInMemoryIsFollowedButNotAcknowledged`, `TestALogOutlivesItsStateMachine`, `TestRandomAbsencesAndFullDisks`, `TestANodeThatCaughtUpOnAFullDiskKeepsItsPlaceInTheMajority`.
- **What failed:** At first the peer refused the snapshot in 8 seeds of 12. After a crash its ledger is often ahead of the commit index in its log, so it can't name the snapshot's term. The asker keeps its own log and needs no term, so it now says so, and gets none. An observer also missed its own removal, until it asked for the members whenever it had no leader.
- **What the drawn test found later,** in about one run of five of one seed: such a snapshot can leave a ledger far ahead of its log, and of all that the survivors know to be committed. No source would give that node an older snapshot, and none could commit without it. A crash between a snapshot and the log's next write could do the same before. The source now tells such a node where its log may go on, and sends no snapshot (`TestANodeWhoseMachineIsFarAheadOfItsLogRejoinsABareMajority`).
- **Rejected by reasoning:**
  - Keeping the log, and letting the node acknowledge as before. If two nodes of three do that in turn, each has given up the entries that the other's log needs before it, and the loss of the third loses them.
  - Refusing a snapshot that can't be stored. The node would serve nobody, and never learn of the deletions that free its disk.
- **Cost:** An observer does not count toward a majority, so a cluster of three stops committing if another node fails before that disk has room. Each observer asks the leader for entries up to ten times a second. The request for a copy has two new fields, which the last release ignores.
