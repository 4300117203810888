# Only a command founds a cluster

## The problem
In release 0.4, nodes founded a cluster by themselves once every node in the cluster file ran on an empty folder. But a
wiped machine of a cluster that has grown looks just the same. Four guards had been added: a `founded` file beside the
folders, a search of the disk for traces, 3 s of listening for callers, and a rule that stopped a second founding when a later
member called. A test still showed three wiped founders, out of reach of the rest, serving a second cluster.

`wick recover` guessed the members in the same way, from ids, callers, other nodes' files and a note of removals on each
disk. Two tests showed it refusing a sound recovery for want of a majority, with no way to overrule it.

## The options
| option | result |
|---|---|
| More guards | None can work. The wiped founders have exactly the bytes of a new cluster. |
| A flag for the first start, as etcd's `--initial-cluster-state` | It stays in a unit file, and founds again after the next wipe. |
| A command, as `cockroach init` | Chosen. It costs one more step, on separate machines only. |

A plain `wick up` needs no such step. In the run that draws the secret no earlier cluster can exist, so it writes the first
node's log before it starts anything. That also removed an environment variable that had told the nodes not to listen.

`wick found` and `wick recover` now do the same thing to one node: it stops, amends its log and starts again. Raft itself
has no state in which it waits for a founding.

## The members of a recovery
The first design took exactly the cluster file's list unless `--members` was given. But `wick remove` updates no file, and
`wick join` only its own copy, so that list is usually stale. The default would have made removed nodes members again, which
their mark in the ledger keeps unready for good, and refused whenever a later member had the best ledger. So the default
applies the joins and removals that the best ledger has committed. Those are facts and not guesses. Whatever is still
unaccounted for is refused, and `--members` overrules that.

We kept one guard: the commands wait until each node has run for 3 s, so that survivors have called it. It is what lets
`wick found` refuse, and `wick recover` find a survivor that no file lists.

## What can't be fixed
Two known issues stay. In the first, the founders of a cluster that has grown start on folders and a cluster file from
before that, out of reach of the rest. In the second, removed nodes start again beside one old folder.

Take the real cluster at the moment of those copies, and cut its power. When those same nodes start again, they must elect a
leader, since they are a majority of the members. Now let the cluster live on instead, change its members, and then put back
the copies behind a partition. Every disk, file and message on that side is the same as in the first case. So any
deterministic or random rule that starts in the first also starts in the second. A read lease does not help, because that
side has a majority of its own. Only a witness outside the copies could tell, such as the current cluster file, and wick
already uses that when it is given.

An operator can also still run `wick found` on wiped founders that are cut off from the rest. Status then names the split
when the two sides meet.
`TestWipedFoundersOfAGrownClusterAreNotFoundedAgain` shows it. The file that `wick join` has updated already makes
the command refuse, since it lists machines that don't answer. A mark that `wick found` writes into the file would add only
the copies from between the founding and the first join. A copy from before is a new cluster's in every byte. We did not
build the mark, which would also refuse an operator who wipes a trial and founds it again.
