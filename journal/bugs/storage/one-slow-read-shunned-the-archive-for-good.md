# One slow read had every later evicted segment encoded again

**Found by** CI, in `TestAnArchiveOutlivesTheLedgerAndEndsWithItsTitles`, which counted 2 encodes where it allowed none.

**How it showed.** Only on a busy machine. After a recovery a read takes about 130 ms there, since it tries the new folder first.

**Cause.** The archive gets 250 ms before an encode begins beside it, and then only 100 ms for the next 2 s. A bucket that needs 130 ms missed that too, which renewed the 2 s.

**Fix.** An answer from the archive gives it back its full time.

**Test.** `TestOneSlowReadOfTheArchiveCallsForOneEncode`.

**Cost.** With a bucket that answers, but always late, a start waits 250 ms for its encode and not 100.

The cluster test was wrong too, since the encode beside a read of over 250 ms is meant. It now allows encodes only after such a start. In every run it requires none before the starts, none by repair, no new segment, and that all nine reads succeed.
