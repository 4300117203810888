# A node answers only under a read lease

## The problem
Release 0.4 let a node that kept running serve saved segments for as long as it had no majority. A node that is cut off
can't tell that from a dead majority, so it served withdrawn titles and honoured revoked tokens until it rejoined. Two
tests that were expected to fail showed this, and a takedown's answer could only name the nodes that had not confirmed.

The attempts to narrow the leak had grown to five mechanisms: a detector of pauses, a survey of other nodes, the last
decision in every heartbeat, four "standings" of a log after a start, and a reading of the uncommitted end of the log. One
of them also made a node that had heard of any decision refuse every title until it had applied it. At a round trip of
80 ms, a one-way break then held up all warm starts for over a second.

## The options
| option | a takedown holds everywhere | an outage plays on | cost |
|---|---|---|---|
| 0.4: serve until told otherwise | no | for ever | five mechanisms |
| a barrier for every request | at once | no | a round trip and a majority for each warm start |
| a lease, renewed by a plain barrier | after the wait | for the lease | Every takedown waits 30 s while any member is down. Lag on records ends the lease. |
| a lease that the leader grants and remembers | after the wait | for the lease | one call from each node every 2 s |

We built the last. The third is what a cluster uses during an upgrade, since a leader of 0.4 grants nothing.

## Why it is safe
The leader writes the grant into its table, then passes a barrier, and then answers with its last decision. A takedown
reads the table after a barrier of its own. So either the takedown sees the grant and waits for it, or the grant names the
takedown's index, and the lease does not count until the node has applied that. A new leader has no table. But every lease
of an earlier leader was asked for before the election, so it assumes that all nodes have just asked.

A lease counts from the asking. An answer that lay in a socket through a pause is therefore worth nothing.

## What we got wrong at first
- **A refused connection looked like proof that a node is dead,** which would have spared takedowns the wait after a crash.
  A firewall that rejects gives the same error. Only a node that stops in good order gives its lease back.
- **Waiting only for members.** A node that is cut off and then removed by force still holds its lease. We first had each node remember
  its former members, but a leader that had restarted did not, and with a long lease that is likely. Now a leader waits for
  every node that the ledger has seen boot, until a leader has recorded that its last lease ended. We did not do the same for
  dead members, though it would spare a new leader's first takedowns their wait: a member can return and get a lease while
  that record is on its way.
- **Changing the length in one step.** A node that is cut off keeps the longer lease. A reduction leaves the old length in
  the ledger until it has been waited out like a takedown.
- **Asking again while the ledger is stuck.** A node with a full disk would have renewed its entry in the table for ever,
  and every takedown would have waited 30 s. It now asks again only once it has applied the last answer.

## Nodes that a recovery gives up
A recovery from nothing, with `--members n1,n2`, left n3 running behind a partition. The new ledger had never heard of n3, so a
withdrawal returned at once, and n3 served the title for the rest of its lease. That held for the default 30 s too.

`wick recover` knows when it gives up a node, so the history that it begins now says so, in its number. Every node learns that in
the same step as the history itself. A setting would have needed a second request, which an interrupted command leaves out. The leader
then counts one unknown former member, and takedowns wait for its lease once. We did not make every recovery wait: most give up nobody.

A lease that was lengthened stays a limit, if every ledger and backup that knew the length is lost. Take two clusters that differ
only in `wick lease 24h`, and wipe the majority of each. Their survivors hold the same bytes, so they must wait equally long. Either every
such recovery holds its takedowns for 24 hours, or the second cluster's return too early. We looked at three ways round that:

| idea | why it fails |
|---|---|
| Keep the length with the takedowns on each disk. | The disks are lost in this case too. |
| Cap the length in the cluster file. | `wick lease` would need a new file on every machine, and the recovery's copy may be an old one. |
| Let a long lease last only while its node sees that no majority has gone on without it. | A node that is cut off can't see that, and playing on while cut off is what the long lease is for. |

## What it costs
Each of these is one run of `wick catalog withdraw` on six nodes, with the start of the command:

| before it | time |
|---|---|
| nothing | 0.13 s |
| a node was removed, or stopped with SIGTERM | 0.12 s, 0.15 s |
| a node was killed | 28.6 s |
| that node is still dead | 0.18 s |

- An outage of over 30 s stops saved segments too, unless the operator has set a longer lease.
- After a power cut from which one node does not return, the rest serve about 2 s later than in 0.4. They now wait for the
  roll call's grace and the election. They are not ready before then in either release.
