# An upgrade test raced the first recipe's encoder

- **Found by:** CI, in `TestTheFoldersOfEveryReleaseOpenWhole/0.1`, with 6% of its cores stolen. The assertion was cut from that log.
- **How it showed:** After every copy was lost, a segment got 503, "not ready in time". With five copies of the test on four cores, 23 runs of 25 failed so. A single copy failed too, beside other work.
- **Cause:** Recipe 1 enlarges any source to 1080p. One segment of the test's clip took 2.1 s in release 0.1 itself, and a start is refused after about 2.5 s. That recipe's bytes are frozen, so its cost is too, and the refusal is what the third promise asks for. The test allowed none, and so measured the machine.
- **Fix:** For that release the clip has 5 frames a second, not 24. The test still allows no refusal, and compares every byte of all four rungs.
- **What is left:** Fewer frames helped less than expected, since most of the rest is the start of ffmpeg and its self-test after each part. The slowest segment takes 1.2 s on the test's own cores. With two copies on five shared cores, 1 run of 30 still failed.
- **A second fix:** The test then allowed one refusal at 1080p. That missed the cause: on two cores it failed 3 runs of 3, at 480p and 720p. Any segment takes seven ffmpeg processes and up to 2 s of CPU. When it is lost, the origin makes it beside the worker that has the lease, so all three nodes were encoding at once, on cores that each took for its own. The slowest took over 2.7 s on two cores, and 1.3 to 1.9 s on four. Both tests of every release now reserve eight, and allow no refusal again.
- **Not done:** following the retry hint. That would also pass a node that holds a segment up for no good reason.
- **Test:** the same one. The runner now ends its output with one line for each failed assertion, which `TestEachFailedAssertionTakesOneLine` checks.
