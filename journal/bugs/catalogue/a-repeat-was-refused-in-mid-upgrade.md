# The repeat of a change that was made got 409 in mid-upgrade

- **Found by:** an independent test of rolling upgrades under faults, by a model.
- **How it showed:** A node of the last release replaced a title, and kept the answer. The repeat, with the same `Idempotency-Key`, reached an upgraded node. It got 409 "the cluster is being upgraded", which says that nothing was done.
- **Cause:** An upgraded node refuses most changes until the version rises, but the old nodes still take them. It refused before it looked for a kept answer.
- **Fix:** Before it refuses, it looks for the answer, and gives that. If the first node died before it kept one, the command's own `Once` shows that it was made. The repeat then gets 503, and a new answer after the upgrade.
- **Test:** `TestDuringAnUpgradeARepeatGetsTheFirstAnswer`, `TestDuringAnUpgradeAChangeThatLostItsAnswerIsNotCalledRefused`.
- **Cost:** Up to 1 MiB of a refused request is read.
- **What remains:** A repeat still gets 409 if the first attempt has committed nothing yet, or has left no answer and is an import or larger than that. An import's commands are named after what it found, so only running it again would show them.
- **Rejected:** Moving the check into `serveOnce`, after the search. The version may rise from that of 0.4 while the check waits, and the request would then be served without its key.
