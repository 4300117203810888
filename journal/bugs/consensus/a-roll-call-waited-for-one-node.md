# A roll call waited for one node

- **Found by:** an independent test of consensus, by a model.
- **How it showed:** After a power cut a sound majority never elected, beside one slow disk, two conveners with failed disks, or a node in a crash loop. Nor did it if the longest log was on a slow disk, or its holder died just after the call.
- **Cause:** The fence needed every node of the first round. Each new boot began the grace again. One convener's call cut another's pause short. And a verdict's best log bound a node for as long as it ran.
- **Fix:** A node whose disk is busy answers from memory. Its term and log count, but it is not of the majority and gets no verdict. A node that falls silent is left out after 4 s, and only a node's first boot in a call counts. The convener copies the best log at once, committed or not. A node that is still behind it after 3 s without a leader rejoins, and then copies it too.
- **Why it is safe:**
  - *An old disk beside a slow one.* The slow node's log stays the best, so nobody leads without it. It used to be left out after a second. Only a node that can't read its log, or does not answer, is silent.
  - *A fence in memory.* The node first stops its waiting acks, and then reads where its log ends, so the answer covers all that it acknowledged. If it crashes it must rejoin, and a majority is fenced on disk.
  - *Copying entries that are not committed.* The node is fenced and not yet a replica, so it acknowledges them to nobody. It stores all or none, and only if its own log is less up to date, so it drops nothing that a commit counted on.
  - *A lower best log.* No timer lowers it. The node leaves Raft and draws a new boot, just as in a restart, so no earlier verdict counts. The new call needs its own witnesses, and a rotten log is none.
  - *Leaving a node out.* It has then been silent for longer than a vote lives.
- **Test:** `TestAPowerCutWithSickDisksEndsInCommits`, `TestTheLongestLogOnASickDiskHoldsNobodyUp`, `TestTheHolderOfTheLongestLogMayDieAfterTheRollCall`, `TestANodeThatKeepsCrashingDoesNotHoldTheRollCallOpen`, and for safety `TestASickDiskGivesTheOnlyCopyOfACommit`.
- **Cost:** A convener that lags copies before it votes. Nodes of 0.3 give no answer from memory and no entries that are not committed.
- **Wrong at first:** The sick holder could give no snapshot if its ledger was ahead of its stored commit index.
