# A recovery forgot a lost folder

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The surviving ledger was from before n4 joined, and the recovery gave n4 up. `wick catalog delete --wait` then said that the last copy was gone, while n4's disk had the title.

**Cause.** Only the surviving ledger's own notes said which folders exist.

**Fix.** The recovery lists a folder for each node that it leaves out and the ledger never knew. The restore that ends the recovery adds the folders that its backup knows. A folder that no node, file or backup knows of stays unknown.

**Test.** `TestTheFolderOfAGivenUpNodeIsLostThoughTheLedgerNeverKnewTheNode` and `TestARestoreBringsBackTheFoldersThatTheSurvivingLedgerNeverKnew`.

**Cost.** After a recovery, an operator may have to say `--folders-gone` of a folder once more.
