# Ledgers from snapshots overwrote the disks' notes

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Every ledger returned from a snapshot while `segments/` stayed current. Withdrawn titles played and revoked tokens worked, though each disk had noted otherwise.
- **Cause:** Only a recovery read the notes. Such a cluster needs none, so each node wrote over its note once it was ready.
- **Fix:** A node whose note the ledger has not seen has it taken in first. Until then it is unready, and vouches for no media and no token. The ledger keeps which notes it has taken in, so a node that returns later with an older or equal one undoes no release. This also reads the note of a node that was down when a recovery ended.
- **Test:** `TestANoteOutlastsLedgersThatReturnFromSnapshots`, `TestWhatOnlyTheDisksKnowOutlastsAReturnToSnapshots`, `TestANoteThatWasTakenInCoversItsLikes`.
- **Cost:** A node whose ledger trails its note after a power cut waits for a coordinator before it serves. A newer note that comes late only restricts, so it revokes the title tokens that were created meanwhile. A node that missed the takedown itself serves until another has passed it on. If the snapshots are from before version 4 and a member is gone, the nodes may wait for `wick remove --force`.

Letting such a note lift dates too was rejected on paper. Nodes take theirs in at the same moment, and an older one could lift what the newest had set again.
