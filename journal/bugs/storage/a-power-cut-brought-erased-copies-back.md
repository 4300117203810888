# A power cut brought erased copies back

**Found by** an independent test of the core, by a model.

**How it showed.** The power was cut just after `delete --wait` said that the last copy was gone, and the title's packs were back.

**Cause.** A node unlinked the files, and said that it was clear without syncing their folders.

**Fix.** A purge ends by syncing the folder of packs, and each folder of files that has had a removal. The first purge of a process syncs them all, since the last one may have died before it could.

**Test.** `TestAPowerCutBringsBackNothingThatWasPurged`.

**Cost.** Up to 257 syncs on each node for a deletion.

## The fix made a read-only disk hold up every deletion
**Found by** an independent test of storage, by a model. The syncs failed there, so `--wait` never ended, even for a title that the disk never had.

**Fix.** The store remembers which titles have lost a copy since its last purge. A read-only disk holds up a deletion only if one of those is deleted. To ask whether this erasure found a copy would be simpler, but its second try finds none.

**Test.** `TestAReadOnlyDiskHoldsUpNoDeletionOfATitleThatItNeverHad` and `TestAReadOnlyDiskNamesTheTitlesWhoseRemovalIsNotSynced`.

**Cost.** An id in memory for each such title. A new process does not know what the last one removed, so it syncs every folder when it opens the store. That is `TestARestartForgetsNoRemovalThatADiskHasYetToSync`.
