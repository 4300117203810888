# A title that was imported before the first listing missed its archive

**Found by** a review of [an earlier fix](a-title-that-returned-missed-its-archive.md), by a model.

**How it showed.** The ledgers went back to snapshots from before an import, and the title was imported again as they started. Its evicted segments stayed without records until the next restore, and were encoded again.

**Cause.** The keeper's first listing looked only for names that the ledger lacked. By then it had this one.

**Fix.** That listing also searches each track that has objects in the archive, and no record of an evicted segment. A first search that failed halfway was never repeated, since the ledger did not say that one was due. It now is.

Noting the catalogue's version when the node starts was rejected: the keeper may start after the import, or be another node by then.

**Test.** `TestATitleThatIsImportedBeforeTheKeepersFirstListingGetsItsEvictedSegmentsBack`, and "a failed first search is repeated" in `TestArchive`.

**Cost.** After its start, a keeper reads each archived track's records up to the first evicted one, and lists the tracks that have none.

**Later.** A segment that was saved in the moments before the keeper had listed its track still got the new bytes. [Noting each cold start](../../cold-starts-of-a-cluster.md) ended that.
