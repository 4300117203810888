# The bench's crowd came before its title

- **Found by:** CI, where `TestBenchAndCheckSignTheirURLs` failed once. That output was lost, so the cause was found by reading, by a model, and is not proved to be that run's.
- **How it showed:** `wick bench --premiere-at 0s --ramp 0s` could record a 404 as a fault of the cluster.
- **Cause:** The crowd's title is imported 3 s before the crowd comes, and that was cut short at the run's beginning. So the import raced the first viewers. The test's seed was random, and about one seed in 35 has a viewer in the first 10 ms.
- **Fix:** An import that is due before the run's beginning is made before it. The test has a fixed seed, and its whole crowd comes at once.
- **Test:** `TestACrowdsTitleIsImportedBeforeItComes`, and `TestBenchAndCheckSignTheirURLs`. Both fail without the fix.
- **Twins:** Every other test that runs the bench has a fixed seed, and none plays a new premiere so early on a real cluster.
- **Cost:** None.
