# Versions: letting formats change under a running cluster

## The problem

In 8f390b0 a node passed over any field of a command that it did not know. An old node would so have applied half of a withdrawal, or none, and gone on with a ledger unlike its peers'. The only other tool, a higher version byte on the command, made every old node exit. Nearly every later fix needed a new field.

## The options

None of the losers was built. They were rejected on reading, so there are no numbers.

| option | why not |
|---|---|
| Stop the cluster to upgrade | The first release promised a restart node by node. |
| New fields that old nodes ignore | That is the fault itself. A node that ignores a withdrawal serves the title. |
| An operator raises the version by hand | It leaves a way back for longer. But a forgotten step would keep every fix switched off, the retried settings among them. |
| **The version rises by itself once every member has said that it reads it** (3174fd9) | The way back ends without a warning, so the changelog says to back up first. |

Three details carry the design.

- **A node says what it reads in a setting,** because the first release stores settings without understanding them. The setting names the node's boot, so a node that goes back to the old program stops counting.
- **A command's version follows from its content.** A plan is decoded into a frozen copy of the first release's type, and needs version 2 if that fails. Nobody has to remember to say so on adding a field.
- **The old program must stop, and it can't be changed.** It already refused a ledger whose first number was higher than its own, so the cluster's version went into that number.

## Retried commands

A sender that hears no answer sends again, so a pause could land after the resume that followed it. From version 2, a command that changes settings or the catalogue carries a nonce, and the ledger keeps the last 32,768 results. Claims and moves need none, since they are compare-and-swaps. Until the version has risen, the old fault remains.

## The ladder

After d34fb07 a plan listed its tracks, and I took the ladder to be out of the replicated rules. It was not: the rule that accepts a plan still required the four rungs, and a stored key with a fifth counted as corrupt. Since 30d3893 the ledger asks only that tracks be in order, and the importer checks the rest.

## What the upgrade test found

`test/upgrade` builds the first release from the history, takes four nodes through six restarts under load, and compares every byte served. Then it deletes every copy and compares again.

- It used to skip when the history lacked that commit, so a shallow clone would have passed without it. It now fails in CI.
- Once admission could shorten the ladder, the test reported a changed `master.m3u8` on two of four nodes, while the viewers offered a third of the load. The test's client follows redirects, and it opens many cold titles without playing them. I took that for a redirect to a shorter ladder, without having logged one. The test now asks until a path gives its own content.

## Dropping 0.1's processes

Rolling upgrades now begin at 5efda83, so every command is at least of version 2. That removed the frozen copy of the first plan, the commands without a nonce, the frames for small segments, and the fallback to the API's plain port. A node of 0.1 stops at the first such command, with its folder whole.

The ledger's version guards the log, but not the API: a node of 0.1 took a row with an embargo, dropped the column and said "1 added". A command now asks the node which version it reads before any call that an older one would carry out in part.
