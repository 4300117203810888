# The rig took silence for an answer, and went on before its cluster was up

**Found by** a study of why whole runs failed by chance, by a model. Some 300 tests start a cluster, so one failure in 300 runs of each fails most whole runs.

| how it showed | cause | fix | test |
|---|---|---|---|
| A test that expected a fault found none. One that expected none passed without having looked. | `Sees` and `Status` gave a zero value after a time-out, or when the coordinator's part was missing. `!Ready()` took silence for a refusal. | A look is repeated until it is whole, and fails the test after a minute. Polls of a node that may be silent use `Peek` and `Unready`. | `TestALookAtANodeThatIsCutOffWaitsForAWholeAnswer` |
| A panic in a handler or in background work failed no test, if a retry then worked. | The rig searched the logs only for a process that had died. | It also searches for contained panics, in workers' logs too. | `TestAPanicInALogFailsTheTestEvenIfItWasContained` |
| The first request of a test was late. | After the rig's own restart, a node that was ready could still count another as down. And nodes test and start their encoders for a second or two. Four tests had each gained a wait of their own. | `Settle`, in `Up`, `Restart` and `Unbundle`. | `TestRealVideoStartsInTimeAsSoonAsWickIsUp` holds that deadline, once. |
| A set-up was refused a start. | `Save(30)` is 30 starts at once, each with 2.5 s, though the test wanted only their segments. | `Fill` asks as a watcher does, and awaits the record. | `TestBurstsOfNewTitlesStartBesideOtherViewers` holds that deadline, once. |
| A request hung for 30 s, and nothing told why. | The nodes were stopped before anybody asked them. | After 10 s the rig keeps each node's jobs and goroutines. A failure prints them, and the epochs. | `TestARequestThatHangsLeavesTheNodesJobsAndGoroutines` |

`Fill` puts the copies where `Save` did. Of 24 segments asked of one node of five, that node held all 24 either way, after 47 to 49 encodes.

**Wrong guess.** An encoder counted as idle only if its CPU time stood still. Under a tool that pauses processes, each signal cost it a little, and 9 runs of 12 never settled. It may now use 50 ms in 2 s.

**Not done.**
- `Settle` does not wait for an absence of faults, since some tests restart onto full disks on purpose.
- `Coordinator` does not settle. A start just after a fault has found real bugs.
- `Get` is no more patient than before. [That loosened tests once](tests-had-become-looser.md).
- The test of a power cut keeps `Save`, since the cut must come straight after a start's answer. So do five whose bursts a review found in no other test: after a failover or a pause, through one node of three, beside prewarm, and with 40,000 titles.

**Cost.** In a package with real video, each start of a cluster takes about 3 s longer.
