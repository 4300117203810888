# A seek at a node that was starting was answered late

- **Found by:** CI, in `TestPowerCutRightAfterSaved`, on a host that withheld a third of the CPU.
- **How it showed:** After a power cut, two requests for segments in the middle of a title were held for 3.06 and 3.08 s. The promise is an answer or a refusal within 3 s.
- **Cause:** A node listens before it opens its folder. The time that a request lay in its socket meanwhile counted only if its URL or its CMCD showed it to be a start. A bare seek got its whole 2.5 s afresh. That is inferred from the log, since the run was not repeated.
- **Fix:** After a crash, that time counts for every request for media.
- **Test:** `TestASeekThatWaitedForItsNodeToStartHasOnlyTheRestOfItsTime`.
