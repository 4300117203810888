# A deletion's note waited for the last erasure

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A withdrawn title was deleted just after a hundred others, and every ledger was lost a second later. After the restore it played.

**Cause.** One loop both noted deletions on the disk and erased copies, so a note waited for the walk before it. Meanwhile the note of restrictions, which names no deleted title, dropped the withdrawal.

**Fix.** Deletions are noted by a loop of their own. The note of restrictions is rewritten only after that has been tried.

**Test.** `TestADeletionIsNotedWhileAnEarlierOneIsBeingErased`. The order of the two notes has no test of its own.

**Cost.** A large deletion rewrites the note more often. It is still written just after the answer, not before.
