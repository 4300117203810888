# The simulation: what to make real, and how to know that it would notice

## The problem

The dangerous orders of events are rare: a claim that arrives after a takeover, a sweep between a receipt and its record. A test with real processes tries one order in tens of seconds and can't repeat it. So `internal/sim` runs a cluster in one goroutine on simulated time, and a seed fixes every delay and fault.

```sh
go test ./internal/sim -run Seeds -seeds 100000      # about 10 ms of CPU a seed
go test ./internal/sim -run Seeds -seed 180          # one seed, with its trace
go test ./internal/sim -run Planted -planted -v      # does it catch known bugs?
```

## What is real

The queue, the gates, the prewarm planner, the playhead trackers and each node's ledger are the product's code. The network, clocks, encoders, disks, origins and the log are models. So it says nothing about the goroutines, sockets and files around the rules, nor about Raft and recovery; other tests cover those.

Raft is modelled because the library draws its election jitter from `crypto/rand`, and because a model can be worse than the real thing. In the product a deposed coordinator's proposal is refused before it reaches the log, which would hide a missing epoch check in the ledger. In the model it is committed in the successor's term, so the ledger's check stands alone. For the same reason the model's worker takes a repeated answer for a second copy.

A run has 3 to 7 nodes and up to 24 faults, drawn from only some of the kinds, so that those kinds meet. One run in five has spare slots and a single fault, and there no start through a healthy node may take 3 s.

## Planted bugs

Each is one edit, compiled in through `go test -overlay`, so the product has no switches. The table gives the first seed that caught it when this was written; any change to the queue moves them.

| bug | seed | rule that it broke |
|---|---|---|
| the ledger ignores the epoch | 20 | no stale epoch accepted |
| a record after one copy | 2 | two real copies behind each record |
| one node counts as two | 3 | two real copies behind each record |
| the last hash wins | 32 | one hash a segment |
| coverage forgets a record | 32 | one hash a segment |
| a receipt outlives its boot | 145 | two real copies behind each record |
| a receipt never expires | 19 | two real copies behind each record |
| a voided receipt counts | 3 | two real copies behind each record |
| a move miscounts holders | 7 | replicas agree |
| a worker obeys any epoch | 1 | no stale epoch accepted |
| a worker claims under the newest epoch | 4 | no stale epoch accepted |
| a claim is sent only once | 24 | no lease outlives the work |
| a lost half is awaited for ever | 193 | each viewer is answered |
| a released lease keeps running | 2 | slots never oversubscribed |
| slots are taken before they are freed | 2 | slots never oversubscribed |
| prewarm is not preempted | 2 | no background part runs while a viewer's waits |
| a promoted job stays in the background | 4 | no background part runs while a viewer's waits |
| viewers are answered before the record | 1 | one hash a segment |
| a commit of unknown fate is awaited for ever | 11 | each viewer is answered |
| an expired lease's job is dropped | 10 | no lease outlives the work |
| a lost grant is not repeated | 22 | no lease outlives the work |
| a released lease still counts as load | 5 | faults leave no slot idle for good |
| leases expire after 30 s | 145 | each viewer is answered |

The first version missed two of these in 3,000 seeds, and both were holes in the simulation.

- **A receipt never expires.** Receipts lasted 64 entries, and the planted bug never led to a record without a copy. Some runs now draw receipts of 1 to 4 entries.
- **Leases expire after 30 s.** Every crashed node came back and reported that it held nothing, so expiry never mattered. Nodes can now die for good.

## What it found

- **One broken encoder could fail a viewer.** A node whose encoder fails at once always has room. While the others were full of prewarm it got every attempt of a job, and the viewer was refused with a single node at fault. Three of 6,000 seeds showed it, once the model's encoder could blame the source, which allowed only two attempts. A test with real processes found it at about the same time. A job now waits for a worker on which it has not failed.
- **A segment that failed slowly everywhere was not given up.** A job fails with its last lease, but each late attempt was hedged before it failed, so there always was another. The viewer got no error while the encodes went on. One seed in 150,000 showed it, through a hash that a sick encoder had recorded and no sound one could match. It is now a scenario, and a job that has used its attempts is not hedged.
- **A holder must remember its longest receipt, not its last.** With receipts of varying length, the model's sweep deleted a copy that an earlier receipt then got recorded. That was the model's mistake, and the product keeps the maximum, but it shows how little the rule forgives.

I expected more from the first thousands of seeds. The queue and the gate passed them as written. Workers and origins restate everything a few times a second, which turns most lost or repeated messages into a delay.

## The long run

At commit 7b42ff4, seeds 1 to 200,000 passed, in 284 s on 8 cores. They held 576,000 elections, 17.9 million saved segments, 163,000 rebuilds and 1.3 million swept copies. Workers rejected 407,000 stale orders. The ledger rejected 52,000 stale claims, 282 of them with different bytes, and 346,000 claims without two good receipts. The longest wait after faults ended was 17.1 s, against a limit of 20 s that allows for a cluster of three slow slots.

Twice the referee was wrong. It took a slow worker's 10 s out of service for lost slots, and a two-slot cluster's backlog of prewarm for a leak. It now waits for the first to end, and requires the second to keep shrinking.

## The paused coordinator

`TestAPausedCoordinatorWakesAndKeepsAssigning` pauses a coordinator for 30 s with at least 2,000 leases out, on 41 nodes of 100 slots. Five workers make bytes of their own, send their claims to it and die, and the successor has those segments made again. Then the old coordinator wakes and ignores the news for up to 3 s. Workers reject about 4,800 of its orders. The ledger rejects about 1,400 of its claims, of which 158 have bytes other than the recorded ones. No segment ever has two hashes.

## One model for two simulations
The fault simulation and `test/evening` each had a copy of the coordinator's loop, the worker's effects and the origin's request. They had drifted: only one passed rests to the planner, and only the other took events in rounds.

Running the evenings inside the fault simulation was not tried. It keeps a real ledger on every node and judges every step, and the evenings need up to 200 nodes for half an hour. Instead `test/sim/model` holds what a change of the scheduler touches, and each simulation supplies a network, an encoder and viewers. No assertion changed.
