# One place for settings

**The problem.** Each node had its own flags, and was restarted to change one. In a trial on six hosts, one node with `--public` served every title unsigned, and the status said nothing. With `--archive` on one node of six, the status named one of the other five.

No option here was measured: the choices are about what is safe. The result was tried on 200 processes that shared 11 busy cores. Six changes between `signed on` and `public on` took 0.5 to 3.0 s each, and after each one all 200 nodes gave the new answer.

## Where a setting lives
| option | why or why not |
|---|---|
| The cluster file | It is copied by hand, and read only at a start. An old copy still works by design, so it would reopen what was closed. |
| **A decision in the ledger** | The table of kinds of settings already gives places, the read lease, the disks' files, backups and one merge. Six rows in it did all of that. |

The parts of a node used to copy their flags as they started. They now ask each time, from a value that is rebuilt only when a setting or the membership changes.

## When nodes' flags differ
A node can't know that it is the odd one unless the others say what they have. So each notes its flags in the ledger, with the entry that notes its start. That costs no further commit.

Only `signed` and `public` take the strictest of the members' flags. For a list there is no one strictest value: to drop a trusted proxy makes a local tunnel look like a local program. A member that is down still counts, since otherwise killing the strict nodes would open the rest. A member of the last release has noted nothing and does not count, so a rolling upgrade of a public cluster stays public.

## Two logs that each changed a setting
The existing rule, that a removal wins, is wrong for `signed`: to remove it opens access. A first sketch stored every value as a set of permissions and took the intersection, which needed `signed` to be stored inverted. The rule that was kept is plainer: each such kind names its strictest value, and that acts. The same value is the one that may be set without a place.

## What had to move
- The origin judged an unsigned request on arrival, before it waited for its read lease. With a rule that can change, a node that had just started would have answered from its old ledger. The check now follows every wait. The cost is that a node without a lease says 503 where it said 403.
- The archive took its folder from the location at the start. An upload now checks that its folder is listed, or a change of location in mid-flight could evict a segment to a folder that no other node reads.
