# A lack of inodes evicts nothing

- **Found by:** an independent test of [an earlier fix](copies-took-the-ledgers-last-inode.md), by a model.
- **How it showed:** Three nodes had an archive, and disks of 400 MB with 380 inodes. Saving stopped with 375 MB free, nothing was evicted, and viewers of unsaved titles got 503.
- **Cause:** Eviction and the stages of a filling disk go by bytes alone.
- **Fix:** None was tried.
- **Test:** None yet.
