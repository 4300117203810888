# A lost cluster file could not be replaced once machines had been

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The members were n3, n4 and n5. After the manual's steps for a lost file, the machines ran as n1 to n3 on empty folders, and none became ready.

**Cause.** `wick init` always numbered the nodes from n1.

**Fix.** `wick init --ids` takes their ids. `wick up` refuses to begin an empty folder beside an unmarked one that the file does not name.

**Test.** `TestALostClusterFileIsReplacedWhateverTheMembersIDs`.

**Cost.** None.
