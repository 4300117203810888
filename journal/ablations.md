# wick without its mechanisms

Coalescing, gates and fencing each answer one failure. To see that they do, I took each out. The first two are switches in commit 5122994, set through `EXPERIMENT`. Each was run once, on 20 emulated nodes × 10 slots, with `--nodes 20 --seed 1 --data /dev/shm`, on a machine that had other work.

## No coalescing

`premiere-alone`: 3,000 viewers in 10 s on an idle cluster, for 30 s. Jobs are keyed by segment all through the code, so `no-coalescing` imitates their absence: each request for an unsaved segment also waits for a job of its own, on another segment of the same price.

| | encodes | start p99 | time stalled |
|---|---|---|---|
| as built | 60 | 187 ms | none |
| `no-coalescing` | 3,618 | 1,006 ms | 48% |

I expected 3,000 encodes of the first segment. There were only 82 cold starts, since the first copy to be saved serves everyone after it. The harm comes later: the duplicates fill the slots, the crowd piles up at each next segment, and every one of them asks for it again.

## No gates

`peak --viewers 0 --fold 0 --load 0.4 --ramp 45s --duration 45s`, with prewarm on. `no-gates` makes a worker run its leases in order of arrival, with no preemption. `no-gates-flood` also lets prewarm queue 16 jobs a slot on each worker, as a scheduler with one queue would.

| | about 30 cold starts: p50 / slowest | time stalled, cold viewers |
|---|---|---|
| as built | 245 / 308 ms | none |
| `no-gates` | 667 / 976 ms | none |
| `no-gates-flood` | 9,662 / 10,744 ms | 71% |

So there are two gates, and I had thought only of one. Holding prewarm to the idle slots keeps a start within 3 s; preemption takes it from there to 0.3 s. The flood's 10 s is simply the depth that I chose. These runs burn little CPU, so they say nothing of OS priorities.

## No fencing

The [simulation](simulation.md) plants these bugs, one at a time: the ledger ignores the epoch, a worker obeys any epoch, a worker claims under the newest epoch, and the last hash wins. Each breaks a rule within 32 seeds; the last gives one segment two hashes. With real processes, the [fault tests](fault-tests.md) catch the first two.

With fencing in, a coordinator that was paused for 30 s at the fleet's peak woke and went on: 170 stale orders and claims were rejected, and no segment had two bodies.
