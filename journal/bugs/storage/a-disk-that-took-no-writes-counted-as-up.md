# A disk that took no writes counted as up

- **Found by:** an independent test of consensus, by a model, and one of the operator's tools.
- **How it showed:** One disk of three was full. Another node restarted, and nothing was ever committed again. With two failed disks of five, `wick remove` took a sound node away.
- **Cause:** A node with a stuck log answers heartbeats, so the leader stayed. The restarted node needed a commit to be readmitted, and called no roll while it heard a leader. The checks of a removal counted answers too.
- **Fix:** A leader resigns once an entry has waited 3 s, if those who synced it and those who ask to be readmitted are a majority. A roll call then lets them in. Before a removal or a restart, the leader appends an empty entry and counts who syncs it.
- **Why it is safe:** A leader may resign at any time, and a refusal changes nothing.
- **Test:** `TestARestartBesideSickDisksEndsInCommits`, `TestNoNodeIsSparedThatTheSoundOnesNeed`, `TestNoNodeGoesThatAHungDiskMakesNeeded`.
- **Cost:** Such a kill stops commits for about 5 s. A refusal takes 3 s.
- **Rejected by reasoning:** Resigning whenever commits stall would turn a stall that all disks share into elections. A wait of 1 s would let a disk with 1.2 s syncs win each election, and so break off each roll call.
