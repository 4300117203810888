# Rotating the cluster's secret

## The problem
One secret gave the nodes their certificates, and gave the admin token, the signing keys, the folders' mark and the key of backups. Nothing could change it, so a cluster file that had leaked meant a new cluster.

## Options
Only the chosen one was built. The others were rejected by reasoning.

| question | chosen | rejected, and why |
|---|---|---|
| How does the new secret reach the nodes? | The operator copies the file, as at the founding. | Through the API or the ledger. That channel is trusted on the strength of the secret that has leaked, and the shipped unit and a Kubernetes Secret both make the file read-only. |
| How does a node take it up? | By the rolling restart that upgrades use. | A reload. It would also have to find and close every connection made under the old secret, an intruder's among them, and each of those closes fails a request. A restart does that, and already hands its work over first. |
| Who says which secret is in force? | The file alone. | A setting in the ledger. A node on an empty folder has no ledger, and would trust the old secret until it had caught up. |
| How many steps? | Two. | The usual three: trust the new, use it, drop the old. A node between the steps shows one chain that both authorities accept, so "use" needs no step of its own. |

The chain has a right and a wrong way round. If the new authority vouched for the old, that certificate would cross the network in every handshake, and whoever had the old secret could use it for ever. `TestADroppedSecretLetsNobodyInEvenWithACertificateThatWasSeen` holds this.

## A wrong guess
I first thought that only the peer port was at stake. But a service that signs URLs holds a key or the admin token, and viewers hold URLs for hours, so dropping the old secret at once is an outage for all of them. Hence the grace, which covers tokens and URLs but never the peer port.

## What this gives up
- Two rolling restarts, one node at a time.
- A cluster of two nodes can't restart one and keep a majority. The command refuses before it changes the file.
- A second run does not resume the first. It used to, and so kept the first run's grace, and a secret that might have leaked since. Finishing and then rotating again costs up to one more round of restarts.

## The third design: only files say whom to trust
[A key for each machine](a-key-for-each-machine.md) replaced the design above with one in which the ledger listed both authorities. That took one command, one
copy and one restart. But a node with no ledger, or an old one, then trusted wrongly. Each fix was one more thing for the command to do: watch the files,
lend trust to an empty node, move to another node, ask the members before a restore. Five known bugs were left, and the last fixes had each found another.

| | the ledger lists the authorities | files trust both, and the ledger only revokes |
|---|---|---|
| the operator's steps | one command, one copy | three commands, two copies |
| rolling restarts | one | one |
| an empty node in mid-rotation | needs the running command, and its newest file | joins by itself, on either file |
| a recovery in mid-rotation | needs every node on its new file | works on any mix |
| a ledger goes back to the middle | trusts the old secret until a later backup is restored | any disk ends it, before there is a majority |
| lines of the command | 307 | 151 |

The cross-signature of the first design is back. What had spoken against it was that a file which names the old authority leads an empty node back to a leaked
secret. That is true until the files are copied a second time, so `wick status` reads each machine's file, and names those that are behind. The second copy needs no
restart, since the running nodes have the revocation.

- **The first step still calls the cluster.** I had hoped that it would only write files. But the first admin token derives from the secret, and so do the signing
  keys of a cluster from 0.4. Nodes on new files could derive neither, so the ledger must have them first.
- **`--finish` asks the members from a node,** all at once and for 5 s at most. The command used to ask them in turn, so a frozen one took all its time, and it
  needed a route to each.
- **A second run draws no secret.** Two runs used to mean three authorities, and a node on the first run's file knew nothing of the third.
- **A node whose own authority is revoked exits,** and a restore that would cause that is refused. Before, wick kept trusting a secret that any member still ran on.
- **A connection remembers both the authority that signed and the root that accepted it.** By the root alone, the end of a rotation could close connections between
  new files. By the signer alone, a node on an old file would refuse them.
- **Workers would have gone back and forth.** A member on an old file lists only the old authority, which looked like the newest. A worker now moves on only from
  an authority that a member lists as outgoing.

`TestAnyMixOfFilesConnectsUntilARotationEndsAndNoOldOneAfterwards` draws files and ledgers at random through three rotations.
`TestARotationOutlastsWipesAndRecoveriesAtEveryStep` does the same to whole clusters.
