# A seek was held when the majority returned

- **Found by:** `TestThroughTheFront`, once in 132 runs, most on busy cores. It had failed in CI too, but that log was cut before the reason. A failed fault test now puts the broken promise first.
- **How it showed:** A seek came while three nodes of five were down. They returned just before its refusal was due, and it was served after 3.2 s.
- **Cause:** The segment before it was saved, so it might have been a viewer's who plays on, and such a request is refused only while the majority is gone.
- **Fix:** If it came when the majority was known to be gone, it is refused at its deadline unless it is ready. That is right for a seek, and a viewer who is watching was promised no more. A request that is known to play on still waits.
- **Test:** `TestWhatMayBeASeekIsAnsweredInTimeThoughTheMajorityReturnsMeanwhile`, and `TestARequestThatCameDuringANodesOwnPauseWaitsOn` for its limit.
- **Cost:** After an outage of over 2.5 s, a few viewers who are watching are refused once more.
