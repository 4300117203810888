# A second recovery mixed up members and tokens

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** A given-up node knew the removal of an earlier n4. A second recovery passed over the new n4, which had the best ledger. If the node returned later, it removed the new n4, and revoked a token from between the recoveries.
- **Cause:** The survey compared bare ids. The names of joins were lost with the ledgers. A token counted as new only if it followed the last recovery.
- **Fix:** A removal counts only against the machine that it meant. The survey compares the names of joins, and a member's own disk gives its name back to the ledger. The log notes where each recovery ended, so a token is spared if it follows the first one that the disk or backup missed.
- **Test:** `TestTheRemovalOfAnEarlierMachineHidesNoLedger`, `TestAMembersOwnDiskSaysWhichMachineHasItsID`, `TestATokenThatWasMadeBetweenTwoRecoveriesOutlastsWhatTheFirstGaveUp`.
- **Still open:** Where nothing tells the two machines or tokens apart, the removal acts. The README lists those cases.
