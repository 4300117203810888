# The checkers mixed two clocks

- **Found by:** CI, on a virtual machine whose wall clock jumped by 40 s after its host had paused it.
- **How it showed:** `TestACataloguesWeek` and `TestAShardBeginsByTheNodesClocks` failed. To repeat that without setting the machine's clock, the tests and programs were built with `-overlay` on Go's `time.Now`, which added 40.37 s from a given moment on.
- **Cause:** Records count time by the monotonic clock, and four things that are compared with them went by the wall clock.
  - The rig's stated faults all lay 40 s after the viewers had met them.
  - `wick bench` aimed its readings of a node's clock at the wrong part of the second, so their bounds never narrowed.
  - The witness dated its census 40 s late.
  - It also gave titles an end that had passed already.
- **Fix:** The first three use the monotonic clock, and the witness converts a date when it sends it. The imitation nodes in the test of shards have steady clocks, since its assertions are about fixed offsets.
- **Test:** `TestAShardBeginsByTheNodesClocks` failed 8 of 8 runs with the jump, 6 of 8 with only its nodes' clocks steadied, and none of 8 with the fix. `TestACataloguesWeek` and the witness's test of a cluster each failed in one run before it, and passed in one after. CI has no test with a jump, since Go gives a test no way to make one.
- **What is left:** A jump in the second or two between setting a title's date and that date still fails those tests. wick is right to follow the wall clock there.
