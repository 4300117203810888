# A stopped leader's last writes raced

**Found by** the race detector, in two simulations of slow disks on a busy machine.

**How it showed.** Two goroutines noted how far the leader's log was synced. Nothing reads that after a stop, so only the tests failed.

**Cause.** Once a node has stopped, each call runs on a goroutine of its own, with no replica. This call did not check for that.

**Fix.** It does.

**Test.** `TestNoFollowerAilsForOnePauseOrForWhatAllShare` and `TestALeaderThatIsNoWorseThanTheOthersStays`, by chance.

The same run failed `TestAnOustedLeaderAilsAtItsNextLapse`, as did 3 of 1,200 repeats. In the runs whose logs were read, nobody was ousted: the first pause followed a gap between heartbeats, so the leader counted as silent. The test now begins just after a commit.
