# Restarting a node in place

## The problem
A rolling restart must be one command, and must fail no playback. A command on the operator's laptop can't start a process on another machine, and `wick up` by design restarts nothing. So something has to bring the node back, and the port must not be closed meanwhile: ffmpeg skips a segment that fails, and Media3 bans its rendition for a minute.

`wick bench` does not show the damage, since its viewers move to another node as a load balancer would move them. The measurement therefore used clients that stay with one node, open a new connection for each request, and never try twice.

## Options
Three nodes of 16 slots on a busy 32-core AMD EPYC VM, `--burn 0.002 --bytes-scale 0.005`, each restarted in turn with the coordinator last. On every node one client fetched a saved segment every 20 ms and another sought to cold 1080p segments. Each cell gives two runs.

| how | warm requests failed | cold requests failed | slowest warm | slowest cold |
|---|---|---|---|---|
| SIGKILL, then `argv` at once | 1 of 617, 3 of 594 | 3 of 30, 3 of 30 | 0.02, 0.01 s | 1.32, 0.77 s |
| SIGTERM, then `argv` on exit | 24 of 914, 12 of 878 | 1 of 46, 2 of 45 | 0.02, 0.01 s | 0.66, 0.67 s |
| **execute in place, keeping the socket** | 0 of 691, 0 of 739 | 0 of 33, 0 of 37 | 0.08, 0.63 s | 0.85, 0.78 s |

The first two remain, as a crash and as a stop. `wick restart` uses the third, and `TestRollingRestartFailsNoPlayback` has such clients beside the simulator's.

## What was not expected
- A graceful stop fails *more* warm requests than a kill. A node listens again within tens of milliseconds of starting, but a stopping one keeps its port closed for as long as its slowest cold reply takes. Finishing replies and keeping the port open are needed together.
- That wait is the price of restarting in place too: a new connection sits in the kernel's backlog until the last old reply ends. It is the 0.63 s above, and can reach the 5 s of grace.

## Rejected by reasoning, not built
| option | why not |
|---|---|
| Start the new process beside the old, sharing the port | It has no wait at all, but two processes can't hold one folder or one Raft id. |
| Exit, and leave the rest to systemd with socket activation | It serves one supervisor only, and not `wick up`. |

## Traps
- Linux keeps the parent-death signal per thread, and `exec` keeps only the calling thread's. The main goroutine is locked to the first thread so that a restarted node still dies with `wick up`. `TestFormAcrossMachinesAndReplaceOne` checks it.
- In place means the same arguments and environment. A change of flags needs the supervisor.
