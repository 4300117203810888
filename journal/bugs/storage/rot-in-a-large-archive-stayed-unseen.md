# Rot in a large archive stayed unseen

**Found by** a review of the journal, by a model.

**How it showed.** By arithmetic. The check read 128 KiB a second, which is 30 months for 10 TB.

**Cause.** One walk looked at sizes, and read whichever object it had reached when its budget allowed. So it sampled, and no time was long enough to be sure of an object. Its place was on the keeper's disk, and a new keeper began again.

**Fix.** A second walk reads every object in order. Each gets its time at the old rate, or its share of 28 days if that is less. Up to 16 checks overlap, so latency sets no pace. Both walks keep their place in the ledger.

**Test.** `TestAnArchiveOfAnySizeIsReadBackInFourWeeks`, and `TestArchive` in "the check goes on where it was".

**Cost.** An archive of over 300 GB is read whole every 28 days: 41 MB a second for 100 TB, all through the keeper, whose link is the limit. Two small commits every five minutes.

**Rejected by reasoning.** The checksums that a bucket lists are stored values, which do not change when the bytes rot. To read at the disks' rate would move 10 TB a month for the smallest archive, and bound nothing for the largest.
