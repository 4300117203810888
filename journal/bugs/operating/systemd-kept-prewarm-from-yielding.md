# Under systemd, one node's prewarm did not yield to another's playback

**Found by** a check of the manual's limits against the promises, by a model.

**How it showed.** By reading: Linux compares priorities only within a cgroup or an autogroup, and systemd gives each service its own.

**Cause.** The shipped unit runs one service a node.

**Fix.** The services run in `wick.slice`, which has a weight and turns the CPU controller off for its children. systemd.resource-control(5) says that nice levels then decide among them.

**Test.** `TestNodesOfAMachineShareOneGroupOfTheCPUController` checks the files, and has systemd verify them. No test runs under systemd, so the effect has not been measured.

**Cost.** A CPU limit on one node no longer applies.
