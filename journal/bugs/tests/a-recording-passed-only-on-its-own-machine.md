# The releases' recordings passed only on the machine that made them

**Found by** the first whole run on a fresh machine.

**How it showed.** `TestTheFoldersOfEveryReleaseOpenWhole` failed for 8 releases of 9. An import of an old title's row said "1 updated", where the test wanted "1 unchanged".

**Cause.** The test. A ledger notes a file's time of change, which no program can set. The test unpacks the sources once and leaves them in `/tmp`, so on the recording machine it always met the very files of the recording. Anywhere else they are new, and the import rightly notes that.

**Fix.** The first import may note the file, and the second must find it unchanged. That an untouched file of the last release is unchanged at once is now checked by `TestARollingUpgradeChangesNothingThatWasServed`.

**Cost.** That is no longer checked for the older releases.
