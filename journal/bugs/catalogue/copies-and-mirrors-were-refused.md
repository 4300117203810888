# Copies and mirrors were refused

- **Found by:** an independent check of sources and a review, by models.
- **How it showed:** With a copy of the library on each of 16 machines, only one could encode. An import from mirrors whose dates or ETags differed was refused.
- **Cause:** Only one version of a file with no digest was the title's, and an import took two versions for a file that was being written.
- **Fix:** Until the digest, a node with another version takes its blocks from a node that has the recorded one. To trust a copy for its size and time would have let in a patched one. Mirrors that agree on a strong ETag are known by it. Others are read through twice, and known by their bytes.
- **Test:** `TestNodeWithACopyOfItsOwnReadsThatIfItIsTheSame`, `TestMirrorsAreRead`.
- **Cost:** One machine's disk and link serve a title until its digest. An import from mirrors with different ETags waits for two readings.
