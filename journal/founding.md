# Founding, secrets, and coming back from nothing

## The problem
One command line must start a node on its own folder, on an old copy, and on none. So an empty folder can't mean "begin a new cluster": a wiped majority would then quietly begin one, and save segments again that caches already hold. And whatever a node needs in order to find and trust its peers must outlive its folder.

These are choices about safety. Only the chosen side of each was built.

| question | chosen | rejected, and why |
|---|---|---|
| Who founds? | The nodes, once every listed one says that it is empty; [see below](#who-founds). | A flag on `wick node`: it stays in the unit file, and is still there on the day that the disks are replaced. |
| What is copied to a machine? | One file: secret, profile and members. | Separate files for secret, token and seeds: three things to get out of step. |
| Where does the admin token live? | Nowhere. It derives from the secret and a public salt in the ledger. | Its hash in the ledger: an empty node could then check no token, and `wick up` could not write a rotated one into `cluster.json`. |
| What authorises recovery? | A second key derived from the secret. | The token: a wiped node has forgotten which ones were revoked. |
| What is a restore? | A merge through the log, in which the first hash still wins. | Replacing the ledger with the snapshot: it needs every node stopped, and un-saves all that was saved since the backup. |

## Who founds
At first `wick up` founded its own nodes, unless a node on another machine was ready or `--rejoin` was given. I had taken "nobody answers" for "nobody exists". Two wiped machines, or two commands run from the wrong directory, then founded a second cluster while the third was down. Both histories had the same indexes and terms, so the survivor took the empty ledger for the newer one and replaced its own. And `wick node` alone never formed a cluster.

| option | a wiped majority with the survivor down | a StatefulSet | a first start that lacks a machine |
|---|---|---|---|
| Each machine founds, unless it sees the cluster. | a second history | waits for ever | works |
| A command founds, once. | waits | needs a job | works |
| **The nodes found, once all are empty.** | waits | works | needs `wick recover --without` |

A node is empty if it has no log, no ledger, no copy and no `founded` mark beside its folder. Only the lowest id founds, so two can't at once. It then takes the same path as an operator's recovery from nothing.

## A history has a name
Refusing to found is not enough, since an operator may leave out the node that knows most. So a founding and a recovery each draw a name, and nodes ignore messages that carry another.

| question | chosen | rejected, and why |
|---|---|---|
| Where is it checked? | In each message of consensus, for 12 to 30 bytes. Work and copies follow the leader that consensus names. | In the handshake: a name changes while connections are open, and the simulation has no handshakes. |
| Where is it kept? | In a file's name beside the log. | In the log: it also describes the ledger, which outlives a log that rots. In the ledger: a node needs it before it may copy one. |
| Who follows a recovery? | Whoever has committed no more than the recovered node had. | Only those who took part: an older copy of a folder could never return. Everyone: that is the fault. |
| What is a released cluster called? | 0, which no founding draws. | A name that the leader gives it after an upgrade. An older copy of a folder must still be let in, so the new name would have to accept every unnamed node, and would keep none out. Two leaders that each gave one would split a sound cluster. |

Two histories that were both founded by the first release therefore share a name. Only their entries [tell them apart](bugs/recovery/a-brief-split-was-overwritten.md).

An empty node takes the history of whoever speaks to it. It would be lost to the cluster if a node that was left out spoke first, so it changes sides freely until it holds an entry.

## One process an id
A copy of n3's folder, run as a second n3, took copies in its name and acknowledged entries that the real one never got. The leader never goes back behind an acknowledgement, so the real n3 stopped applying the log, and stayed ready.

The ledger's note of each boot can't settle it: the two displace each other for ever, and neither knows which is real. A lease would delay every restart. But the cluster knows one address for each id, and a kernel gives an address to one process. So a node calls its own address, and exits if another key answers. That leaves a twin that runs while the real node is frozen or down. It exits once the real one answers, the leader has the real one copy what it lacks, and the real one restarts when it sees the other boot. Two clones that each reach themselves at the same address are not told apart; they make each other restart, and log why.

## What a merge costs
A merge pays for consensus on every record, where a replacement would copy a file. On three nodes on a busy 32-core AMD EPYC VM, one run each:

| | size | time |
|---|---|---|
| restore 1,000,000 records | 52 MB | 5.4 s |
| back up those and 501,024 titles, and read the file back | 110 MB | 1.5 s |

By extrapolation, a whole catalogue's 200 million records take 18 minutes on three nodes, while the cluster serves. It was not measured on 200.

## What went wrong
- **The first port was fixed for good, even if it was taken.** `wick up` founded, failed to listen, and then refused another `--port` as a change to the cluster. It now tries every port before founding.
- **A joined machine could not start again.** `wick join` always asked the cluster first, and after four nodes had joined three, the three were no majority without them. It now asks only if the file does not list its nodes.
- **The demo blocked the first real import.** Its ids were `t00001` and so on, like those in the examples, and a title's duration can't change. They are now `demo-01`.
- **`wick up` could stop a supervisor's nodes.** It stops whatever holds its node folders, so that nodes restarted from `argv` end with it. Run by mistake beside systemd, it would have failed to listen and then stopped the real ones. It now refuses folders that are in use.
- **A removed node kept its viewers.** It learned of its removal only when consensus stopped, and one start took 1.4 s while a host of five nodes was removed under load. It now turns unready 2 s before.
- **Readiness followed the leader's heartbeats.** Under random faults, a node that heard the leader but was not heard stayed ready, and its viewers took 3.0 to 3.4 s to start elsewhere. It now needs the coordinator's confirmation, which takes both directions.

## The rules for histories

A *history* is one line of the log. A founding draws a random name for it, and so does
`wick recover --accept-loss`. A cluster that version 0.1 founded has the name 0 until it is recovered.
Every message names its sender's history, and a node ignores those of any other.

| a node that meets another history | |
|---|---|
| has an empty log | follows it |
| has committed nothing that the recovery gave up | follows it |
| has anything else | keeps its folder as it is. Once it hears that history's leader, it refuses all media with a 503. `wick status` names the split on both sides. |

To end a split, keep a copy of the folders that you give up, and start those nodes on empty ones.
