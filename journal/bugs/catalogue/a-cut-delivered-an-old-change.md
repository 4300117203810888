# A mended link delivered an old change, which undid later ones

**Found by** an independent test of the core under faults, by a model.

**How it showed.** A follower was cut off while it passed on a release or a deletion. The client repeated it elsewhere, and then withdrew the title or imported it again. When the link came back, the title played in 6 of 19 cuts, or was deleted for good in 4 of 8.

**Cause.** The kernel sends what was written to a socket even after it is closed. Whether the client still waits was checked only at the sender.

**Fix.** A change of titles carries the index at which it was worked out. The ledger leaves alone the values that have been decided since, and refuses a deletion of a title that has. A change that lost to another value is made again within its first 2 s, and gets 503 after that. So does one of tokens. Resetting the socket would not do, since a tunnel or a slow link holds bytes too.

**Test.** `TestACommandThatArrivesLateUndoesNoLaterDecision`, `TestAChangeThatWasHeldUpYieldsWhereItWasOvertakenAndSaysSo`, `TestARevocationThatWasHeldUpSparesALaterToken`.

**Cost.** A new field in cluster version 4. Tokens had a condition already, but [not enough of one](../access/late-edits-rotations-and-tokens-undid-later-ones.md), and keys had none.

**Its twins.** A late pin, drain, removal or pause of prewarm had no such condition, and a value can't serve as one: a resumption of what is not paused changes nothing. The ledger now keeps the index of each such switch's last decision, one small key for each title that was ever pinned or unpinned. A change of the members carries its asker's index to the coordinator, and an addition yields to a later removal of the same machine (`TestAPauseOfPrewarmThatArrivesLateUndoesNoResumption`, `TestAPinThatArrivesLateUndoesNoCancellation`, `TestAChangeOfANodeThatArrivesLateUndoesNoLaterOne`).

**Two regressions of that,** found by an independent test of the core, by a model. A pin holds its time, so two pins of one title counted as a conflict, and 6 of 144 simultaneous ones got 503. Switches now conflict only if one is on and the other off. And an addition yielded to the removal of any node, so a removal's mark now holds the node's addresses (`TestTwoPinsOfOneTitleAreNoConflict`, `TestAnAdditionDoesNotYieldToTheRemovalOfAnotherMachine`).

**Still open.** Until an upgrade is finished, nodes of 0.3 apply the same log, and would stop at the field. Their own changes carry no condition either (`TestDuringAnUpgradeOtherChangesAreRefused`).

**A wrong guess.** The first fix made the whole change again for a client who still waited. A machine that is cut off does not hear its clients hang up, so a second test undid withdrawals in 7 of 12 cuts.

The second had the ledger refuse the whole change, and the sender try again without those values. A withdrawal of 10,000 titles then lost that race for a minute to a client who changed them one by one (`TestABulkWithdrawalIsNotStarvedByChangesOfItsTitles`).

The third answered 200 to a change that had yielded, as if it had come first. But what overtook it can be an older, abandoned change, and a confirmed withdrawal was then not made (`TestAWithdrawalThatIsConfirmedIsMadeThoughAReleaseOvertookIt`).
