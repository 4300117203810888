# A ready node refused every viewer

**Found by** an independent test of the manual, by a model.

**How it showed.** Between `wick recover` and the restore, `/readyz` answered 200 and `wick_ready` was 1, while every viewer got 503.

**Cause.** Readiness had two readers: balancers, and wick's own commands, which must find a node to give the backup to.

**Fix.** `/readyz` and `wick_ready` speak for viewers. Commands and `wick up` ask `/readyz?for=commands`, which older nodes answer as before. The chart needs no change: its pods start in parallel, peers use unready addresses, and the manual forwards a pod's port.

**Test.** `TestANodeThatAwaitsItsBackupAsksForNoViewers`.

**Cost.** A script that waits for `/readyz` before its restore must change. No answer there can suit both it and a balancer.
