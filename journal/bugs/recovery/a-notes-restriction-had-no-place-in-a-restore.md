# A note's restriction had no place in a restore's order

- **Found by:** an independent test of recovery, by a model. The second case came from reading the code for the first, by a model.
- **How it showed:** After a return to snapshots: (1) The only note in reach had a withdrawal, and a backup with the release that followed did not lift it. (2) A title was withdrawn, released, backed up and withdrawn again, and the snapshots had the first withdrawal. The restore released it, though every disk had noted the second.
- **Cause:** The ledger took a note's value as a new decision of its own if it differed, and did not take it at all if it was the same. Neither said where in the lost log it had been decided.
- **Fix:** The ledger keeps each such value as a quote: the place of the decision, and what the ledger had before. A restore compares the backup with the ledger's own value, and then applies the quote unless the backup's log has passed that place and decided again. Any decision of the value ends the quote. Two notes count as alike only if their decisions have the same places.
- **Test:** `TestAnOlderNoteThatIsTheOnlyOneInReachGivesWayToABackup`, `TestARestoreOrdersABackupAgainstTheDecisionThatANoteHad`.
- **Cost:** A field in an edit and in a title's listing, in version 4. Until a newer note or a backup shows the release, the title stays withdrawn, since nothing in reach says otherwise.

The first plan was to mark only the values that a note had changed, and to lift them by any backup that had seen the note. That would have released a title which a newer note had withdrawn again. The test then caught the same mistake in the rule for notes that are alike.
