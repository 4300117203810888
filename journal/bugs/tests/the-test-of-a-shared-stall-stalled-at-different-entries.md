# The test of a shared stall stalled at different entries

- **Found by:** the project's CI, on a second run of a commit that had passed.
- **How it showed:** `TestLagShowsAFollowerThatStopsApplying` failed in 9 of 960 runs, and later in 1 of 1,200, with a lag of 3 s where it allows 0.3 s.
- **Cause:** The test was wrong. To imitate a large import, it stopped the three state machines one after another, under load. An entry that was on its way could pass the leader and not a follower. That follower was then truly behind, as `Lag` said.
- **Fix:** The test proposes one command at which every machine stalls, as at a real import. Its limits and its load are the same.
- **Test:** The same one.
