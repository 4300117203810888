# Ledgers from snapshots overwrote the disks' notes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Every ledger returned from a snapshot while `segments/` stayed current. Withdrawn titles played and revoked tokens worked, though each disk had noted otherwise.
- **Cause:** Only a recovery read the notes. Such a cluster needs none, so each node wrote over its note once it was ready.
- **Fix:** A node whose note the ledger has not seen has it taken in first. Until then it is unready, and vouches for no media and no token. The ledger keeps which notes it has taken in, so a node that returns later with an older or equal one undoes no release. This also reads the note of a node that was down when a recovery ended.
- **Test:** `TestANoteOutlastsLedgersThatReturnFromSnapshots`, `TestWhatOnlyTheDisksKnowOutlastsAReturnToSnapshots`, `TestANoteThatWasTakenInCoversItsLikes`.
- **Cost:** A node whose ledger trails its note after a power cut waits for a coordinator before it serves. A newer note that comes late only restricts. A node that missed the takedown itself serves until another has passed it on. If the snapshots are from before version 4 and a member is gone, the nodes may wait for `wick remove --force`.

Letting such a note lift dates too was rejected on paper. Nodes take theirs in at the same moment, and an older one could lift what the newest had set again.

## The fix undid later decisions
- **Found by:** an independent test of recovery, by a model.
- **How it showed:** (1) A node that returned after a recovery withdrew a title that had been released since, shortened an extended date and revoked a new title token. (2) After a return to snapshots, the note of a node that had been down during a release withdrew the title again, and a backup with the release did not undo that.
- **Cause:** A note that the ledger had not seen to its end was applied whole, as a new decision. Each start moves a note's end, even if nothing is decided.
- **Fix:** (1) A note says when each value was decided, and the ledger where it was when it took in a backup or a note. A value is left alone if the ledger had been through the note's decision before it made its own. The ledger also keeps where each title token was created, and a note spares those that its own ledger can't have known. (2) A node first asks the others for their notes, and takes in the latest of the same log in place of its own. A majority made the later decision and a majority is up, so one of them has it as a rule.
- **Test:** `TestALateNoteUndoesNoLaterDecision`, `TestALateNoteRevokesTheTokensThatItsLedgerMayHaveHad`, `TestAnOlderNoteGivesWayToAnotherNodes`.
- **Cost:** Two fields in the note and two kinds of setting, all in version 4. A node with an unseen note waits up to 2.5 s for a member that does not answer.
- **Where the stricter value still stands,** with a warning in the node's log: the ledger never had the note's decision when it made its own; the backup is from before version 4, and so has no trail; no node that answers has the newer note, and no backup with the release is restored. A note that replaces the admin token still revokes every title token that it lacks, since the replaced token may have created them.

Two designs were rejected on paper. Noting the backup's content fails once the note has one piece of news. Stamping a note's withdrawal as old, so that a backup beats it, lets a backup from before the note release the title.

**That fix had a leak,** found by an independent test of it. A node took in a peer's note before that peer had passed its deletions on, so every node served deleted titles for up to 3 s. A peer is now asked as in a recovery, and passes its deletions on first. `TestAnOlderNoteGivesWayToAnotherNodes` pins that call, but not the race.
