# A test took a placeholder for a damaged segment

**Found by** CI, on a calm host, after two whole runs of the same commit had passed.

**How it showed.** `TestAnArchiveOutlivesTheLedgerAndEndsWithItsTitles` ended by reading the bucket, and one object did not have the hash in its name, `24fef017…`.

**Cause.** The test. The stand-in's bytes are fixed, so the hash could be looked up. It is that of segment 21 of the one title that the test keeps, and the set-up plays segments 0 to 20. So it was a lookahead, saved in the last second before the test kills every node. An upload writes a placeholder of five bytes first, and the kill fell between the two writes. The recovered cluster uploads the segment to a folder of its own, and the placeholder stays in the old one until the title is deleted. No node takes it for a segment.

With the bucket holding back uploads for the 3 s before the kill, the old test failed at the same line, with the same hash.

**Fix.** An object must have its hash, or be a placeholder. A placeholder never counts as an archived segment, which the old check by name alone allowed. It still counts as a leftover of a deleted title. Each one of a saved segment must be followed by the whole segment. `TestArchive/and uploads that were cut off` makes that case in every run.

**Twins, in the same two tests.**

| what | now |
|---|---|
| `TestACatalogueFiveTimesTheDisks` reads the bucket while uploads are under way. | The same check. |
| It allowed no rebuilt segment, though a read of over 250 ms is meant to get an encode. | One for each read that the bucket's front saw take so long. On a calm host that is none. |
| Its set-up filled the disks with no regard to eviction. On crowded cores they ran full, and a segment came unsaved. | Each round waits for room. The other test still holds eviction to a crowd's pace. |

**Undone, as looser.** An independent review, by a model, planted a slow read in wick itself. A first form of the bound on rebuilds also counted the viewer's times, so each rebuild excused itself. A first form also allowed two encodes for a start of over 600 ms, since a node that is silent so long has its own encode repeated elsewhere. No metric tells those two apart, so the old bound of one stays, and such a pause can still fail the test.

**Wrong guesses.** With only the test's length to go by, the best fit was a request that hung for 30 s. 185 runs with pauses never showed the failure, since the kill must fall within about 100 ms. A first try at forcing it held uploads for 2 s, and passed; why was not traced.
