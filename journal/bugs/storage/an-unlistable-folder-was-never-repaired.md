# Copies in a folder that could not be listed were never repaired or drained

**Found by** an independent test of storage, by a model.

**How it showed.** A drain stuck at 13 copies.

**Cause.** The walk missed them, and the scan of the ledger acted only on files that were missing.

**Fix.** The walk says which folders it missed, and the scan takes up the copies that lie there.

**Test.** `TestAFolderThatCannotBeListedIsDrained`.

**Cost.** None measured.
