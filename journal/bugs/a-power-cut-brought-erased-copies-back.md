# A power cut brought erased copies back

**Found by** an independent test of the core, by a model.

**How it showed.** The power was cut just after `delete --wait` said that the last copy was gone, and the title's packs were back.

**Cause.** A node unlinked the files, and said that it was clear without syncing their folders.

**Fix.** A purge ends by syncing the folder of packs, and each folder of files that has had a removal. The first purge of a process syncs them all, since the last one may have died before it could.

**Test.** `TestAPowerCutBringsBackNothingThatWasPurged`.

**Cost.** Up to 257 syncs on each node for a deletion.
