# Founding, secrets, and coming back from nothing

## The problem
One command line must start a node on its own folder, on an old copy, and on none. So an empty folder can't mean "begin a new cluster": a wiped majority would then quietly begin one, and save segments again that caches already hold. And whatever a node needs in order to find and trust its peers must outlive its folder.

These are choices about safety. Only the chosen side of each was built.

| question | chosen | rejected, and why |
|---|---|---|
| Who founds? | `wick up`, once, leaving a mark beside the node folders. | A flag on `wick node`: it stays in the unit file, and is still there on the day that the disks are replaced. |
| A replaced machine has lost the mark too. | Before founding, ask the other machines; if one is ready, join empty. `--rejoin` covers the rest. | The flag alone: it will be forgotten. If both fail, the new folders count as old copies, which recovery tolerates in a minority. |
| What is copied to a machine? | One file: secret, profile and members. | Separate files for secret, token and seeds: three things to get out of step. |
| Where does the admin token live? | Nowhere. It derives from the secret and a public salt in the ledger. | Its hash in the ledger: an empty node could then check no token, and `wick up` could not write a rotated one into `cluster.json`. |
| What authorises recovery? | A second key derived from the secret. | The token: a wiped node has forgotten which ones were revoked. |
| What is a restore? | A merge through the log, in which the first hash still wins. | Replacing the ledger with the snapshot: it needs every node stopped, and un-saves all that was saved since the backup. |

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
