# A title that was known to be edited went on mixing cuts

**Found by** an independent test of sources, by a model.

**How it showed.** 0.3 had digested a master of 600 MiB. After the upgrade it was patched behind a weak `ETag`. A node found the edit and marked the title broken, and yet the new cut was saved beside the old.

**Cause.** While no node has a large file's sums, its store's word is taken. A reading that fails keeps no sums, so that lasted for ever.

**Fix.** For a broken title, the block's whole stretch is read and held to the digest.

**Test.** `TestHiddenEditOfALargeFileIsNeverReadBeforeItsSumsAre`.

**Cost.** A cold start of such a title waits for a stretch to be read.

**Still open.** The store's word is taken until the first reading after the upgrade ends. To read a stretch first would cost every large title's first viewers many seconds, for an edit that keeps the size, the times and the `ETag`. `TestHiddenEditOfALargeFileIsNeverReadBeforeItsSumsAre` shows it.

**Tried, and undone.** ef85c06 never took the store's word for a digested file. A node read a stretch whose sums nobody had, once for all its readers. That closed the gap, and was expected to cost a cold segment one 64th of the file. An independent test of media, by a model, measured 9 to 12. It used a 5 GB film over HTTP, digested by 0.3, on three upgraded nodes, with one run for each cell:

| link | viewer | with ef85c06 | without |
|---|---|---|---|
| 25 MB/s | starts cold | 10 refusals, plays after 37 s and 867 MiB | not run |
| 8 MB/s | starts cold | 28 refusals, no start in 100 s and 771 MiB | 1 refusal, plays after 3.5 s and 24 MiB, then stalls 16 s in 100 s |
| 25 MB/s | plays on from saved segments | waits 28.2 s, stalls 4.3 s | no wait over 3 s, no stall |
| 18 MB/s | plays on from saved segments | 503 after 30 s, stalls 22.7 s | no wait over 3 s, no stall |

Opening a file needs the stretches of its header and its index, besides the segment's own. Each was read about twice, probably because a second node hedged the work. The background reading of the whole file shared the link, and did not give way.

It was undone because the new bug was worse. It met every large title after a plain upgrade, while the old one needs a hidden edit before the first reading ends. There was no time to try the next step: one node owns a stretch's reading, and the background reading waits while a viewer does.

**Why that step would not do.** It was weighed, and no second attempt was made. An earlier release's digest has one hash for each 64th of the file, so no byte can be checked before its whole stretch has been read. A cold segment needs up to three. Even if each is read only once, and has the link to itself, that is 234 MB of the 5 GB film, or 9 s at 25 MB/s. For a 40 GiB master it is 16 s of a gigabit link. So until the sums exist, a segment either waits far past its deadline or rests on the store's word, as every segment of 0.3 did. It can't be served first and checked later, since what is served is saved for ever.
