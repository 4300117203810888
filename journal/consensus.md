# Raft with every node a voter

## The problem
A hash must survive any minority, so it has to be on a majority: 101 of 200 nodes, or 501 of 1,000. A cold start waits for one commit, and has under 100 ms for everything but its encode.

All figures are from a 32-core AMD EPYC VM that was running other builds and benchmarks, with a load average of 10 to 400. CPU figures repeat to about 20%. Tail latencies are upper bounds.

## How much of the library to use
`go.etcd.io/raft` is built for five voters. For each acknowledgement it sorts every voter's index, and after each commit it sends everyone an empty append. `BenchmarkLibraryCommit` times one commit on the leader, without any I/O (median of 3):

| voters that the library sees | leader's CPU | messages |
|---|---|---|
| 2 | 0.004 ms | 2 |
| 200 | 1.4 ms | 398 |
| 1,000 | 34 ms | 1,998 |

At 1,000 voters that is 30 commits a second at most, on the goroutine that also sends heartbeats.

| option | verdict |
|---|---|
| Show the library every voter, and filter its messages. | Fine at 200. At 1,000 the cost is inside `Step`, where no filter reaches. |
| Write all of Raft. | It would give up years of testing of the subtlest rules. |
| Show it two voters: this node and "the quorum". | Chosen. The library keeps terms, votes, log matching and the rule that a leader commits only its own term's entries. wick counts the answers, and speaks for the quorum once a majority has. |

The price is that replication's progress, read barriers and changes of members are wick's own code. The gain beyond CPU is freedom in [whom to send what](fan-out.md).

## The leader does not wait for its own disk
Its own sync is one vote among 200. A commit takes as long as the 101st disk, not the slower of that and one particular disk, and a leader with a full disk commits until it has stepped down.

So a state machine can be ahead of its log after a crash. I took that for harmless, since the node skips entries that it has. It caused two bugs:

- A new leader would give no snapshot, because its machine was past the commit index that it had stored. It needed those same followers to commit anything, so the cluster stood still. A leader now vouches for its log as far as its machine has applied.
- After a rescue, the survivor's machine could hold entries that no log had, and the others would write different ones there. The rescued node's machine now wins. Any other node that sees such a loss stops.

## Writing the log
116 files, one 2,450-byte write and sync to each every 20 ms, three runs of 200 rounds. The time is until the 101st is done.

| way | CPU a write | p50 | p99 |
|---|---|---|---|
| append | 183 to 220 µs | 5.9 to 6.9 ms | 10 to 16 ms |
| into `fallocate`d space | 161 to 191 µs | 4.7 to 6.3 ms | 7 to 16 ms |
| **over zeros written earlier** | 148 to 161 µs | 4.5 to 4.8 ms | 6 to 25 ms |
| the same with `O_DIRECT` | 105 to 148 µs | 3.9 to 4.5 ms | 6 to 13 ms |

This ext4 volume has no journal, so the table understates what appending costs on a usual one.

Direct I/O looked best, so it was built (commit `b36fcf0`) and run alternately with the cached log in `BenchmarkFleet`, at 200 nodes, four times each:

| | cores, all nodes | commit p50 | commit p99 |
|---|---|---|---|
| **through the page cache** | 4.5 to 5.0 | 6.5 to 7.4 ms | 18 to 26 ms |
| direct | 4.3 to 4.6 | 5.9 to 9.2 ms | 14 to 35 ms |

Five percent of the CPU does not pay for aligned buffers and a fallback.

I had guessed that the sync was most of a follower's cost. In a `perf` profile of 40 nodes it was 13%. Go's `sysmon` thread, which polls while any system call blocks and which `pprof` does not show, was 27%, and the scheduler 18%. Raising the timer slack from 50 µs to 1 ms cut the total from 1.11 and 1.28 cores to 1.02 and 0.94, but raised p99 from 5.2 and 6.7 ms to 7.9 and 8.3 ms. It was left alone.

A test of the log against a model, with failing syncs and torn writes, found one bug. A write that failed, and was retried just as the next file became ready, left its record in both. The next start took that for rot and dropped all that followed.

## Changing members
A change takes effect on commit, one node at a time. A new node joins without a vote, and gets one when it has caught up. With a vote from the start, a second node could never join the first: admitting it takes a commit that it has no part in.

Random faults during changes found two deadlocks:

- A leader of two removed the other, reported success, and crashed before storing that. It came back needing a node that had been destroyed. A change is now reported only once the leader has stored it.
- The only node that could win an election did not know that it had been given a vote. Candidates and voters now swap rosters when theirs differ, and a roll call counts only voters' logs.
