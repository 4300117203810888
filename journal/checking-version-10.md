# Checking version 10 through the front

[The independent check](independent-check.md) asks nodes directly, and is older than zones, shares, prepared ladders, pruning,
settings and subjects. So a model that wrote none of the code checked this build again, with a recorder and a checker that share no code with wick.
They are not in this repository, since a run's deadlines depend on the machine.

## Method
It wrote 34 rules from the five promises and the manual before any run. Where [the guarantees](../docs/design/guarantees.md) excuse more
than the promise does, the promise counts. So with a majority up, any refusal, stall, or warm start over 1 s is a breach, whatever its cause.

| part | what it is |
|---|---|
| machines | A network namespace for each node, worker and front, on 8 cores, with the disks in memory. |
| front | `deploy/haproxy.cfg` and `deploy/nginx.conf`, over TLS. Viewers reach nothing else. Probes of takedowns also go to every node. |
| video | 85 films of 256×144 at 10 frames a second, through the real encoder. Each frame spells its film and its number, so the checker decodes, and decrypts, the segments that were sent. |
| viewers | 1.3 new ones a second, and premieres of 40. They use HLS and DASH, with and without CMCD, and resume, seek and switch. |
| operators | Meanwhile they withdraw, release, delete, protect, unprotect, prepare and prune titles, revoke subjects, change settings, back up and restore. |
| faults | One follows another after 2 to 5 s: a kill, a stop, a pause, a silent machine, a cut in one or both directions, an old or empty disk, a rolling restart, and the loss of the majority. |

| scene | cluster | what its faults strike |
|---|---|---|
| zones | 6 nodes in 3 zones | whole zones, the coordinator, or all nodes at once |
| shares | 5 nodes, and 7 workers of 1,024 slots, so two shares | deputies, alone or with the coordinator |
| recovery | 3 zones with a front each, and an archive | zones; then four folders, and then every ledger, each with `wick recover` and a restore |
| upgrade | 5 nodes of 3e978b05 | a pause and a cut in mid-upgrade; then the cluster gets zones and the other new features, under more faults |

To test the checker, events that had passed each rule were spoiled. All 34 rules caught theirs.

## The runs
Each check is the four scenes. The first three ran two clusters at once, which was too much for 8 cores. No rule was relaxed afterwards, but the load was. The fifth came after the last fix to wick, and its cores were three quarters idle.

| check | clusters at once | requests | faults | steal | P1 | P2 | P3 | P4 | P5 | takedowns and settings |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2, with 2 new viewers a second in most | 100,881 | 68 | 0.1 to 1.3% | 0 | 0 | 6 | 0 | 0 | 1 |
| 2 | 2 | 93,304 | 71 | 0.4 to 1.3% | 1 | 0 | 64 | 0 | 243 | 19 |
| 3, with the seed of 2 | 2 | 97,890 | 72 | 0.3 to 0.7% | 0 | 0 | 2 | 0 | 10 | 24 |
| 4, with that seed too | 1 | 59,075 | 37 | 1.4 to 12% | 1 | 0 | 0 | 0 | 0 | 2 |
| 5, of 843ea6d6, with a new seed | 2, on 12 cores each | 114,982 | 99 | 0.4 to 0.9% | 0 | 0 | 0 | 0 | 0 | 30 |

In no run did a segment have other bytes or the wrong frames, lose its copies, or play after a withdrawal, a deletion, `protect` or a revocation. No deposed epoch
recorded anything. The next save came at most 2.8 s after a fault at a coordinator or a deputy. Nobody was refused or stalled during any of the five upgrades.

## What broke
| breaches | what happened |
|---|---|
| P3 and P5, in checks 2 and 3 | Both clusters restarted all their nodes at once, with nearly everything cold, and no core was idle for 85 s and 40 s. Encodes took seconds, and nodes were taken out of service as slow. Viewers were refused and stalled, and 72 requests timed out. The [known issues](../docs/known-issues.md) have this as a lack of CPU. Alone on the cores, the same first faults broke neither promise. |
| P3, in check 1 | Warm starts took up to 2.4 s, while the other cluster's import starved the recorder and the front. In the two that were traced, the recorder was 0.3 s late at each step. |
| all takedowns but one | After `wick catalog unprotect` had returned, the cache or a node that was behind still served encrypted URLs, with the right bytes. The manual promises no wait there, but the rule did. It is now a known issue. |
| one setting | During a recovery, a wiped node reported a setting's default, 0.1 s before the other disks' decisions were merged. Viewers got 503 at the time. |
| P1, twice | Only the archive had a segment. A node that reached only its own zone served it and wrote two copies there, which the rule for zones forbids. The second time, the record was looked up: it named the archive and no holder. So those were spare copies that could not be committed, and a zone's loss would take nothing. |

## Wrong guesses
- **Small pictures would make the encodes cheap.** A segment of video took 40 ms, but one of sound took 160 ms, so only one film in four has sound.
  Each new spare encoder also touches 640 MB, in case of a start at 1080p. From the third check on, the nodes left those out, with `--encode-memory 2400`.
- **A `warm` reply shows that a segment has copies.** A node's memory still has a pruned segment, with the right bytes.
  The checker took that for a new save, which its rule did not say, and was corrected.
- **Only a track's files have encrypted paths.** `steering.json` can too, and is rightly 404 after `unprotect`. The checker took one such reply for a stale 404.

## What it can't show
A missing sync, since the disks are in memory. Overload, full disks and eviction. Lossy or distant links, wrong clocks, joins and removals, and the edge function.
