# A seek was held when the majority returned

- **Found by:** `TestThroughTheFront`, once in 132 runs, most on busy cores. It had failed in CI too, but that log was cut before the reason. A failed fault test now puts the broken promise first.
- **How it showed:** A seek came while three nodes of five were down. They returned just before its refusal was due, and it was served after 3.2 s.
- **Cause:** The segment before it was saved, so it might have been a viewer's who plays on, and such a request is refused only while the majority is gone.
- **Fix:** A ticket's request that the outage has refused once, and that comes again before it ends, is refused at its deadline unless it is ready. A request that is known to play on still waits.
- **What failed:** The first fix did so for every request that came during the outage, and added that to the guarantee. A review by a model showed that this traded P5 for P3. It now reaches only viewers whom the outage had refused already.
- **Test:** `TestWhatMayBeASeekIsAnsweredInTimeThoughTheMajorityReturnsMeanwhile`, and `TestARequestThatCameDuringANodesOwnPauseWaitsOn` for its limit.
- **Cost:** After an outage of over 2.5 s, a few viewers who are watching are refused once more. That is a known issue. A seek whose first request spans the end of an outage can still be late.
