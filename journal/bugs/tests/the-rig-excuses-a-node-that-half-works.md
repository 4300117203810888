# The rig excuses a node that half works

- **Found by:** the list of known bugs at release 0.3.
- **How it showed:** Starts at a node that lost packets were late, and the fault tests passed.
- **Cause:** The rig tells the checker that a lossy node is cut off, and that a slow one is down. The checker charges no time at such a node. By the manual, both are up.
- **Not fixed:** Starts at such a node are late, which is a known issue of its own. To charge them would fail every test of these faults, and so end their check of the other nodes. The excuse must go when that issue does.
- **Test:** `TestALateStartAtALossyOrSlowNodeIsCharged`, which is expected to fail.

What is called open above was taken up later: see [health.md](../../health.md).
