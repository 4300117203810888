# Two tests failed on rightful refusals

- **Found by:** runs of three to six tests at once on four cores, after each had failed once in CI on a busy machine. Those first failures left no log, so their causes may have been others.
- **How it showed:** `TestOneMoreMachineIsEnoughForAFullCluster` got 503 while it filled its disks. `TestSourceThatNeverAnswers` reported a start of 6.8 s, which its node had answered in 1.2 s.
- **Cause:** The first sent 20 cold starts at 1080p to 48 slots. By their price alone the last took 1.4 to 2 s, and a start is refused at 2.5 s. The second allows a viewer any number of prompt refusals. But `rig.Get` asks again by itself after "still being encoded", and the test timed those refusals and the success as one request.
- **Fix:** The same 120 segments are saved six at a time, and still none may be refused. The second test holds each request to 3 s, as it did already for those that ended in a refusal.
- **Test:** the same two.
- **What is left:** Both still miss deadlines with a sixth of their cores, and the second with a third.
- **Undone since:** The second change put no limit on the last run of refusals. That run and its success must again fit in 3 s together. They did in 6 runs of 6, two at a time on three busy cores. One of those ran five times as long as usual, and failed on a short ladder.
