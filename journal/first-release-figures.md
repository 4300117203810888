# What release 0.1 measured

These runs were made on release 0.1 (commit 8f390b0), or on commits shortly before it. The scheduler, admission, prewarm and the transport of segments have changed since, so they are not today's figures. [Performance](../docs/design/performance.md) has those, and [Testing under load](../docs/cluster/bench.md) defines the terms.

## On separate machines
These runs are on separate 8-core AMD EPYC virtual machines, with the load generator on machines of its own. The network is a tunnel that runs on the machines' own cores. Speeds differ between machines and between hours, and each row is one run. Times are p50 / p99.

*Emulated* runs use `--burn 0.001 --bytes-scale 0.002`: encodes take their full time, but little CPU, disk or network.

### An evening: 200 nodes
Emulated, on 8 machines: 200 nodes × 10 slots, 40,000 titles of 20 to 120 minutes, and 25,000 viewers at 82% load for 20 minutes, with prewarm on. A premiere of 3,000 comes at minute 2. The coordinator is paused for 30 s at minute 5. One machine is destroyed before minute 8, and returns empty five minutes later.

| | goal | about 1 ms between machines | 2 ms | two sites: 20 ms and 0.1% loss |
|---|---|---|---|---|
| cold start (17,000 of them) | p99 ≤ 500 ms | 260 / **342 ms** | 264 / 361 ms | 341 / 564 ms: **missed** |
| warm start | p99 ≤ 100 ms | 6 / 21 ms | 8 / 24 ms | 26 / 120 ms: **missed** |
| premiere crowd | | 8 / 163 ms | 7 / 206 ms | 80 / 296 ms |
| slowest start | ≤ 3 s | 1.06 s | 0.90 s | 1.30 s |
| stalls, refusals | < 0.1% | none | none | none |
| dispatch resumes after the pause | | 0.49 s | 0.54 s | 0.59 s |
| the lost machine's 220,000 copies are restored | | in 10 to 13 minutes | in 10.5 minutes | in 9.5 minutes |
| `wick check` | clean | clean | clean | clean |
| CPU of the busiest machine, from outside | | 64% | 66% | 73% |
| load generator: cores; lateness at p99 | | 1.4; 1 ms | 1.4; 1 ms | 1.5; 1 ms |

In the 2 ms run, the lost machine's nodes were killed and wiped, and the machine itself stayed up. With two sites, the viewers were all at one and spread over the nodes of both. Half of them thus paid 80 ms for their own four round trips, and 100 ms if the holder was across the link. Send viewers to their own site.

```sh
wick init m1 m2 m3 m4 m5 m6 m7 m8 --nodes-per-host 25 --public --burn 0.001 --bytes-scale 0.002
wick up --cluster wick.cluster --host m1 --slots 10       # on each machine, with its name

# on the load machine
awk 'BEGIN { print "id,duration,popularity"; for (i = 1; i <= 40000; i++) print "t" i "," 1200 + int(6000 * rand()) "," 1e7 / i }' > titles.csv
wick catalog import titles.csv --cluster wick.cluster
wick bench --cluster wick.cluster --viewers 25000 --load 0.8 --fold 10 --duration 20m \
  --premiere 3000 --premiere-at 2m --record evening.rec
wick check --cluster wick.cluster evening.rec
```

For the faults, `wick status` names the coordinator, and `cluster.json` on its machine has its process id for `kill -STOP` and `kill -CONT`. Switch a machine off, delete its data, and start it again with `wick up --rejoin`.

### Real cores
No emulation: one node of 7 slots a machine, at full burn and full bitrate. Most of these machines took 1.2 to 1.3 times the list price, so 60% of list price is about 80% of them. Sessions are 100 s with one seek, to get more starts.

| | 203 real cores, 60% | 210 emulated slots, 80% |
|---|---|---|
| slots that viewers kept busy | 78% | 83% |
| cold start (493 and 781) | 320 / 616 ms | 267 / 351 ms |
| of which the encode | 252 / 406 ms | 246 / 326 ms |
| of which the second copy | 28 / 120 ms | 4 / 7 ms |
| of which the commit | 7 / 14 ms | 4 / 6 ms |
| warm start | 56 / 136 ms | 13 / 24 ms |
| later segments ready when asked for | 66% | 68% |
| stalls | none | none |

Emulation predicts scheduling well. It knows nothing of slow cores, or of moving 2.5 MB twice through this network, and so understates p99 by 265 ms. Use it to judge coordination, and not to promise a start time.

Cold viewers a core, with standard viewers offering 115 to 130% so that admission decides, and prewarm off. The goal is to stay within 10% of linear.

| cores | 28 | 49 | 98 | 203 |
|---|---|---|---|---|
| cold viewers a core | 2.42 | 2.47 | 2.59 | 2.59 |
| list price fetched, over slot time | 77% | 72% | 87% | 73% |
| their stalls | 0.03% | 0.06% | 0.01% | 0.01% |

The 98 cores were faster ones. Starts go to the workers with the lowest measured cost, which `wick status --json` shows for each node.

```sh
wick init m1 … m29 --public
wick up --cluster wick.cluster --host m1 --slots 7
wick bench --cluster wick.cluster --load 0.6 --session 100s --seeks 1 --ramp 40s --duration 140s
wick bench --cluster wick.cluster --load 1.3 --ramp 70s --duration 80s
```

### Five times the evening: 1,008 nodes
Emulated, on 63 machines: 1,008 nodes × 10 slots, 200,000 titles and 125,000 viewers at 80% load for 60 s, with prewarm on.

| | goal | measured |
|---|---|---|
| cold start (5,333) | p99 ≤ 600 ms | 309 / **425 ms**; 1080p p99 443 ms |
| warm start | | 6 / 19 ms |
| stalls, refusals, `wick check` | | none, none, clean |
| the coordinator | < 4 cores, < 1 Gbit/s | 1.7 cores, 0.60 Gbit/s, 354 MB |
| the coordinator is killed, in a second run | dispatch in ≤ 2 s | 1.36 s; the slowest start took 2.48 s |
| CPU of a machine: median, the coordinator's | | 42%, 80% |
| five load generators | | 1.3 cores each; 1 ms late at p99 |

Form the cluster with `--nodes-per-host 16`, import 200,000 titles, and share the script between five machines:

```sh
wick bench --cluster wick.cluster --viewers 125000 --load 0.8 --fold 10 --warm-only
wick bench --cluster wick.cluster --viewers 125000 --load 0.8 --fold 10 --duration 60s \
  --seed 7 --start-at "$soon" --shard 0/5 --record 0.rec      # 0/5 to 4/5
wick bench report ?.rec
```

### An old cluster
Five nodes of 32 slots on one busy 32-core machine, with emulated encodes and 20 seeks a second. 200 million segments is a whole catalogue of 40,000 titles.

| saved segments | goal | 1,000 | 20 million | 200 million (two runs) |
|---|---|---|---|---|
| ledger on disk | | 5 MB | 1.0 GB | 9.9 GB |
| a random lookup, in process | as on an empty one | 1.3 µs | 17 µs: **missed** | 21 and 38 µs |
| a warm segment, p50 | | 1.1 ms | 1.1 ms | 1.1 and 1.5 ms |
| a cold segment less its encode, p50 | | 4.0 ms | 3.9 ms | 3.7 and 5.8 ms |
| a node's peak memory | < 1 GB | 49 MB | 85 MB | 123 and 115 MB |
| a killed node is ready again | ≤ 5 s | 0.55 s | 0.55 s | 0.57 s |
| an empty node is ready | ≤ 60 s | 0.3 s | 4.8 s | 46 and 75 s |
| a cold segment meanwhile, less its encode, p99 | | | 16 ms | 19 and 26 ms |
| the coordinator's death to a saved segment, less its encode | ≤ 1 s | 0.66 s | 0.75 s | 0.72 s |

The ledgers fit in the page cache and were copied over loopback, and the old segments have records but no files. At 1 Gbit/s an empty node would need about 10 s and 100 s.

```sh
go test ./test/old -run '^$' -bench Age -benchtime 1x -timeout 60m    # add -records 200000000 for 22 GB
```

### The ceiling
- **The coordinator.** One goroutine runs the queue, and it needs most of a free core at 1,000 nodes. If it falls behind, cold starts collapse rather than slow down. Earlier versions did so with 25 nodes on each 8-core machine ([journal](headroom.md)), and that crowding has not been tried again. Expect the limit near 2,000 nodes.
- **Every node applies every record.** The cluster's ledger work and the coordinator's traffic grow with the square of its size. Of 1,008 nodes, each used 0.1 of a core in all.
- **Connections.** A busy node keeps one to every other, at about 33 kB an end.

## Crowds and failures, on one machine

Each command follows `go run ./bench/benchmarks`, on a 32-core AMD EPYC virtual machine, and is one run with `--seed 1` unless it says otherwise. The fleet is 200 nodes × 10 slots, 40,000 titles and 25,000 viewers, at 80% offered load with prewarm on. Encodes burn 0.1% of the CPU and make 0.5% of the bytes, and a warm head of about 6,800 titles is folded onto one or two.

Unless a row says that it ran on the disk, it had `--fold 2 --data /dev/shm`, so that syncs cost nothing. That takes about 15 ms off a cold start's p50 and 30 ms off its p99. These rows are from commits between 8156b70 and 90904d2, except `kill-half`, `trend` and `idle`.

| command | goal | measured |
|---|---|---|
| `premiere --duration 20s` | one encode a segment; p99 ≤ 0.5 s; no hot spot | The 3,000 started in 3 / 180 ms, and other cold starts in 260 / 332 ms. 0.996 encodes a saved segment. The busiest node was still the coordinator. |
| `premiere-alone --duration 18s`, at 8156b70, on the disk | one encode a segment | 48 encodes for 48 segments. |
| `kill --duration 15s` | dispatch in ≤ 1 s; no start over 3 s | Dispatch resumed in 0.47 s and saves in 0.58 s. The slowest start took 0.78 s. |
| `pause --duration 40s` | the same; running encodes are kept | With up to 1,812 leases out, saves resumed in 0.61 s. The slowest start took 0.82 s. 0.996 encodes a saved segment; 170 stale orders and claims were rejected. |
| `cut-off --duration 36s` | the same | Dispatch resumed in 0.48 s and saves in 0.58 s. The slowest start took 0.80 s. |
| `kill-half --duration 15s --ramp 50s --fold 1`, on the disk | dispatch in ≤ 2 s; no start over 3 s | With 10,000 viewers and 99 nodes killed, dispatch resumed in 1.06 s and saves in 0.56 s. The slowest start took 2.04 s. Four saved segments were encoded again for a start, in up to 1.69 s. |
| `openings` | 40,000 titles in ≤ 4 minutes, by rank | 178 s, a tenth of the ranks every 18 s. Their list price is 176 s. |
| `trend --fold 1 --ramp 50s --duration 30s`, three fresh seeds, on the disk | the last-ranked title is warm ahead of most of its viewers | Of about 1,020 starts and seeks on it, 83, 83 and 74% were warm. Other cold starts had a p99 of 356, 417 and 756 ms. In the last of these the host withheld 226 s of CPU, and `wick check --strict` failed P3. |
| `idle --ramp 8s --duration 10s`, three runs, on the disk | < 2 cores; < 100 MB a node | **Borderline**: the machine was 1.7 to 2.0 cores busy, and the processes' own accounts add up to 2.1 to 2.6. The median node had 68 MB with its encoder, and the largest 105 to 113 MB. |

## One machine, at full burn

3 nodes × 8 slots, with real CPU time and real bitrates, on 28 cores of the machine that the price list was calibrated on. Tests ran on the other four. Sessions are shortened, to get about one cold start a second.

| command, with `--tier machine` | goal | measured |
|---|---|---|
| `peak --session 40s --ramp 30s --duration 370s`, seeds 1 to 3, and 170 s of seed 4, pooled | cold p99 ≤ 500 ms, 1080p too; warm ≤ 50 ms; no stall or refusal | 1,077 cold starts in **266 / 464 ms**; p99 461 to 477 ms by run, and 477 ms for 1080p. Warm p99 14 ms. No stall, refusal or election. |
| `prewarm --session 8s --ramp 5s --duration 75s` | p99 within 50 ms of prewarm off; yield ≥ 90% | 255 / 459 ms against 263 / 464 ms, but from only 76 starts each. Yield 93%; in the `peak` runs, 89 to 91%. |
| `overload --ramp 45s --duration 75s` | admitted viewers stall < 0.5%; a prompt 503 for the rest | 0.14%. 16 were turned away, within 2 ms. The 64 admitted cold starts took 269 / 465 ms. |
| `premiere --ramp 45s --duration 25s`, on the slower machine below | one encode a segment; p99 ≤ 0.5 s | The 3,000 started in 5 / 332 ms. 393 encodes for 394 saved segments. |
| `soak --slots 2 --load 0.5`, on 4 cores of a busy machine | no election in 30 minutes; memory flat | No election. The median node had 86, 232, 242, 242 and 248 MB at steps of 7.5 minutes. The full tier has not been soaked. |

A 1080p start has one node to itself here, and so takes 400 ms of list price. **On slower cores the goal is missed.** The fleet's machine takes 1.25 times the list price. There, `peak --session 30s --ramp 30s --duration 60s` with seeds 1 to 3 gave 174 cold starts in 323 / 559 ms, against 333 / 569 ms for 8156b70, run alternately. Prewarm's yield there was 73% of list price, though it held every idle slot.

## Consensus alone

The benchmark runs one process a node, at 50 commits a second. There was one run of each, on 24 cores of an AMD EPYC
VM that other work shared. With no core idle, a commit at 1,000 nodes took up to 173 ms at p50 and
603 ms at p99.

```sh
go test ./internal/cluster/raft -run '^$' -bench Fleet -benchtime 1x -fleet.nodes 200 -fleet.per-host 1
TMPDIR=/dev/shm go test ./internal/cluster/raft -run '^$' -bench Fleet -benchtime 1x \
  -fleet.nodes 1000 -fleet.per-host 125 -fleet.bytes 12000 -fleet.time 8s
```

| | 200 nodes, one disk | 1,000 nodes, tmpfs |
|---|---|---|
| start until all are ready | 0.6 s | 1.9 s |
| commit, p50 / p99 | 6 / 29 ms | 13 / 206 ms |
| cores, all nodes / leader | 4.2 / 0.58 | 14.9 / 0.58 |
| cores when idle, all nodes | 0.7 | 3.2 |
| leader sends | 193 Mbit/s; 38 with `-fleet.per-host 25` | 296 Mbit/s |
| leader paused: new one leads, median / worst of 5 | 0.53 / 0.54 s | 0.63 / 1.15 s |
| leader killed with the largest minority | 0.53 / 0.55 s | 0.73 / 0.76 s |
| commit of 4 MB | 0.5 s | 3.1 s |
