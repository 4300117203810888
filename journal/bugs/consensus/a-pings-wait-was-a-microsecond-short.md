# A ping's wait was a microsecond short

- **Found by:** repeated runs of the tests of `cluster/raft`, by a model.
- **How it showed:** `TestALeaderThatHalfWorksGivesWay/lossy_inwards/seed0` failed in 22 of 1,150 runs. A leader of three nodes that lost incoming packets stayed for over 4 s.
- **Cause:** A monitor adds one to a ping's stamp, so that it is never zero, and did not take it off again. A ping that had waited two heartbeats had thus waited 199.999 ms, and was not yet late. A complaint began a round later, and could end before it had lasted long enough. Real timers fire late by more than that, so this shows in simulated time.
- **Fix:** One pair of functions makes a stamp and reads it.
- **Test:** `TestALeaderIsOustedOnceAPingHasWaitedAsLongAsASilence` failed in 90 of 90 runs before the fix. The test that showed it is unchanged.
- **Figures:** Over 500 seeds with three nodes, in simulated time, the median failover fell from 1,005 to 847 ms with losses inwards, and from 735 to 633 ms with losses both ways.
- **What is left:** That test's failures fell to 1 in 4,000 runs, and not to none. A further run with tracing met another. There, one monitor's acks were lost again and again for 4 s, but never a ping. A ping that queues behind a lost ack waits less than 200 ms, which by design is not late, and with three nodes both monitors must complain. Losses are random, so no limit holds for every run.
- **Rejected, by reasoning:** Counting repeated waits of 100 ms, letting them second another monitor's complaint, or letting a complaint stand for 2 s. Each would also oust a sound leader on a busy machine, whose pauses look the same.
