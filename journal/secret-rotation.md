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
