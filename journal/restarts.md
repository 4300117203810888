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
- That wait was at first the price of restarting in place too: a new connection sat in the kernel's backlog until the last old reply ended. It is the 0.63 s above, and could reach the 5 s of grace.

## A reply outlives its process
So the old process no longer waits. It writes the rest of each reply to a file, and leaves the file and the socket to the new process. A request that has no reply yet is left as text, and read again. The file has the bytes as they would have gone to the socket, so a reply under TLS is encrypted already and no key has to pass. A request that waits under TLS gets a redirect to itself.

`go test -tags manual ./test/lifecycle -run AtThePeak` restarts five nodes of 16 slots at about 70% offered load, with the stand-in encoder and real sizes. Each node also has slow readers, and clients that never move or retry. The two builds took turns, on four cores of a busy machine.

| | the whole restart | late warm starts | slowest warm | late cold starts | slowest cold |
|---|---|---|---|---|---|
| waiting for replies (0c8a41c3) | 37.4, 33.8, 37.0 s | 49 of 2,623, 15 of 2,472, 20 of 2,635 | 4.12, 1.98, 1.99 s | 2, 0, 0 | 4.57, 1.96, 2.00 s |
| **handing over** (97b03219) | 9.8, 8.7, 9.7 s | none of 3,696 | 0.64, 0.49, 0.43 s | none of 370 | 1.80, 1.58, 1.87 s |

Neither refused a start or cut a reply. Both gave some new viewers short ladders while a node's slots were away. With the hand-over, the simulated viewers stalled for 0.08 to 0.29% of their time. Without it they stalled for 2.2 to 2.7%, but those runs were longer and so reached a higher load.

ffmpeg, playing real video over HTTPS through four restarts of its node, got all 960 frames.

What went wrong first:

- **A stop behind the front still cut replies,** though the port stayed open until every handler had returned. Megabytes can lie in the sockets' buffers, and HAProxy drops them once its check is refused. The node now closes its half of each connection from the front, and waits for the other.
- **With 600 stalled readers, a start took 0.8 to 3 s,** and once only 83 replies were whole. Slow replies were meant to be written while the port was still served, but one that was blocked in its first write did not count as slow. In three runs since, all 600 were whole and the slowest start took 0.21 to 0.30 s. To write only two rests at a time gained nothing by itself.
- **A client that pipelined lost the end of its reply,** since closing a socket with unread input resets it. An independent check, by a model, found that.

What is left: nobody answers while the old process closes its ledger and executes the new one, which took about 0.1 s. If that takes over 0.4 s, the shipped front takes the node for frozen and cuts its replies. An operator's change that is under way gets 5 s, and is then ended.

## Rejected by reasoning, not built
| option | why not |
|---|---|
| Start the new process beside the old, sharing the port | It has no wait at all, but two processes can't hold one folder or one Raft id. |
| Leave the replies to a helper process | It could send files, but could not answer a request that waits, and somebody would have to reap it. |
| Exit, and leave the rest to systemd with socket activation | It serves one supervisor only, and not `wick up`. |

## Traps
- Linux keeps the parent-death signal per thread, and `exec` keeps only the calling thread's. The main goroutine is locked to the first thread so that a restarted node still dies with `wick up`. `TestFormAcrossMachinesAndReplaceOne` checks it.
- In place means the same arguments and environment. A change of flags needs the supervisor.

## Reading the packs
A node read all its packs before it answered, up to 1 GiB. It now reads the newest 16 MiB, and the rest while it serves. Until then, whatever must know that a copy is absent waits: a read of an older packed copy, a small write, a removal and a survey. Video in files of its own waits for nothing. An index on the disk would spare the reading too, but would be a second format to keep true through power cuts, and was not built.
