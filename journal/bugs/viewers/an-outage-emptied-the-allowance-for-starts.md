# An outage emptied the allowance for starts

- **Found by:** CI, in `TestCommitsRecoverAfterEveryTimeout`, which freezes every disk for 35 s.
- **How it showed:** A start got 503 at 2.56 s after the thaw, on an idle machine. With ten copies of the test on four busy cores, 3 runs of 34 failed.
- **Cause:** A start that admission has not let in ranks as one only while an allowance covers it. The allowance was capped by the slots in service, and with every disk stalled there were none. So it was empty at the thaw, when all viewers come at once. Traces of the coordinator showed the test's starts ranked as playback, on one slot a part. They waited up to 1 s for a lease, and every later start suspended them.
- **Fix:** The queue counts what was spent, and not what is left. Slots that return bring their share with them.
- **Test:** `TestStartsRankAsHighAfterAnOutageOfEveryWorkerAsBefore`.
- **Cost:** A crawler gets one more second of the slots after an outage.
- **Wrong guesses:** that a stale report of the disks held the starts up, and that the start of 6.4 s in the same log was a second fault. The reports cleared within 0.5 s. Starts that begin before the thaw take as long in runs that pass.
- **What it does not cure:** With five clusters on each two cores, beside compilers, 7 runs of 50 still failed. In the two that were read, the starts ranked rightly, and saves took 0.5 to 1.3 s for want of CPU.
