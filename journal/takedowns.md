# Keeping down what was taken down

## The problem
Saved bytes held under every fault, and the operator's decisions did not. A node on an empty folder served deleted titles for 0.1 s, since a replay leads through every past state. A recovery from a ledger that was behind brought titles and tokens back, and the restore exited with 0. After all ledgers were lost, an import gave a cached URL other bytes.

The tests in `test/lifecycle/takedown_test.go` reproduced the first on 5efda83, with three nodes on a shared machine. They found two more of its kind. A node that wakes from a pause answers what waits in its socket before it reads the log. And a node that restarts alone has not applied the last entry of its log, because a commit index is stored only with the next one. On a quiet cluster that entry is the withdrawal.

## When a starting node may answer
Only the chosen option was built. The times of the others follow from the protocol's clocks.

| option | cost |
|---|---|
| Only once it has caught up. | No service after a restart without a majority. With one node absent, a warm start waits 2.3 s for the roll call. |
| Its own log, after a fixed wait. | A wait under 2.3 s lets an old node serve during that roll call. A longer one breaks P3 for a current node. |
| A barrier for every request. | A round trip to the leader on the warm path, and no service in an election. |
| **Its own log, if it hears of nothing newer.** | One more field in the roll call. |

Once enough nodes have answered, the roll call says where the best log ends. A node whose log is as good serves at once. One that hears of a better log, or of a leader, waits until it has caught up. One that hears nothing serves a second after its turn to call the roll. Requests are held meanwhile, not refused.

These are the times from starting a process to its first playlist, over five starts each. The three nodes had the demo catalogue, on ten cores of a machine that was shared and busy. The median of 20 cold starts of stand-in titles was 249 ms with both.

| the other two nodes | 5efda83 | now |
|---|---|---|
| are up | 0.04 to 0.08 s | 0.10 to 0.12 s |
| one starts too, and one is absent | 0.05 to 0.07 s | 0.55 to 0.57 s |
| are absent | 0.05 to 0.07 s | 1.34 to 1.36 s |

Syncing the commit index after each takedown would leave a gap between the answer and the followers' syncs. So the commands at the end of the log count as if they were committed, but only where they restrict.

A node that keeps running while it lags is left alone. Refusing there would turn an overloaded coordinator into dropped viewers.

## Closing a recovered cluster
A setting would come one entry too late, since followers answer from the moment that they take up the new history. A new field of the history's mark would be lost by nodes of 5efda83. So a recovery draws an even number for its history, where all earlier ones were odd, and a setting reopens it.

`/readyz` stays 200. A balancer has no better node to go to, `wick up` must finish, and the restore needs a node.

## Merging a backup
"The restriction always wins" was the first rule, and it is wrong for the commonest restore, which is of last night's backup into a sound cluster. It would withdraw this morning's premiere. Clocks on every decision would order two ledgers, but older backups have none. A backup now names its cluster and history, and a ledger keeps how far it knows each history. The restriction wins unless that proves the cluster to be later.

| what | merged by | why not otherwise |
|---|---|---|
| withdrawals and dates | the stricter | |
| deletions | applied, if the backup is the cluster's own | Another cluster's `t00001` must not erase this one's, so it only withdraws. |
| signing keys | both sets of rotations, the cluster's last | A plain union lets a backup's key outlive a later `--grace 0`. |
| the admin token | the later rotation | A fresh token would be safe too, but locks out every service. |
| title tokens | those that both have | Older releases leave no trace of a revocation. |

## Ids that a lost ledger gave out
Fresh revision numbers after each recovery would need no memory, but would orphan every copy on the disks. The disks already noted the plan behind each copy. They now note playlists too, and tell the new ledger before anything is imported. If no disk is left, only the backup can show that an id has had two contents. That revision is then deleted, since a ledger can't change a plan.

## What is still lost
A survivor that was down during a takedown serves the title until the recovery, as any node without a majority goes by its own log. The witness found that window, and at first called it a breach, because the wipe of the other two had fallen between its probes.

A withdrawal or a rotation that no ledger and no backup has. Each disk could keep those as it keeps deletions, but a disk that was away would then undo later releases.
