# One test's crowd stopped other tests' clusters

- **Found by:** CI, where `TestCoordinatorsDiskStallsWith2000Leases` failed. Its output was lost, so this is the one cause that a model could reproduce.
- **How it showed:** Alone, the test passed 12 runs of 12. Beside `TestFirstWaiterCancelsAndTheEncodeCrashes` it failed 6 of 6 on eight cores, as did the other test of 2,000 leases and the power cuts. Each cluster stood still for about 7 s.
- **Cause:** The tests. The nodes' traffic crossed a proxy in the test's process. The crowd of 3,000 reads gigabytes in that process, and the proxy's goroutines waited their turn behind it. Chance decides which tests run together.
- **Fix:** The crowd's test runs alone, on four cores. Clusters with mounted disks have no proxy, since none of their tests cuts a link. No limit, timing or workload changed.
- **Twins:** Two tests counted on winning a race to set their fault up: a kill within an encode's 300 ms, and a start for the one worker that had gone. Each now repeats its set-up until it has happened.
- **Cost:** The package takes about 15 s more.
