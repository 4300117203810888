# An edit that the store hid mixed two cuts

- **Found by:** a review, by a model. A test of clients, by a model, found the slow starts.
- **How it showed:** Behind a weak ETag, or on a mount whose ctime is its mtime, a digested master was edited, and both cuts played. After a mere touch of a large one, every cold start took 13 to 21 s.
- **Cause:** Both had one cause. The digest has a hash for each 64th of a file, so to check one block took reading all of that. The check was therefore skipped while the store's version stayed, and slow once it changed.
- **Fix:** Nodes keep the hash of every block in `sums/`, give them to each other, and believe them if they add up to the digest. Every block is checked before it is used. A weak ETag with no date is no version. A finer digest in the ledger was rejected: 40,000 films of 100 GB would take 32 GB.
- **Test:** `TestEditThatTheStoreHidesIsNeverRead`, `TestBlockOfALargeFileIsProvedByItself`.
- **Cost:** A hash of each block that is read, and 8 bytes of disk for each MiB of source, which are not erased with a title. A title that an earlier release digested is read through once more when it is first encoded, and the store's word is taken until then. `--replace` reads unchanged files through while the import's allowance lasts.
