# Tests of the archive raced a slow bucket

- **Found by:** repeated runs of `TestArchive` on an overloaded machine, by a model.
- **How it showed:** A read failed with "no copy is within reach". In one other run, two cases waited in vain for an evicted segment to have holders again.
- **Cause:** The test gave a read up after 750 ms. The second failure did not recur in 48 runs of one of its cases, so its cause is a guess: both holders upload a segment, and the later upload ended after the test had recalled the segment or removed its object. A recall may also fail, and is then not repeated unasked.
- **Fix:** A read has the 5 s that the product gives it. The test waits for uploads to end before its next step, and watches again a segment that has not returned in 2 s. Scrubbers run in all cases but those whose fault they would mend.
- **Cost:** A recall that works only at the second try now passes.
