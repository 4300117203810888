# Each machine has only its own key

## The problem
Every machine had the same cluster file, and all authority derived from its one secret: certificates, the admin token, the signing
keys and the seal on backups. A test showed a removed machine deleting a title with its copy. The only remedy was a rotation in two
steps, with two rounds of copying and two rolling restarts. Workers that come and go could not be given that file at all.

## What we built
The secret stays in the operator's file. A machine's file has a certificate for each of its nodes, and public keys for the rest.

| question | chosen | not chosen, and why |
|---|---|---|
| Where is a certificate's role? | In its id. Workers' ids lie above the operator's, and members' below. | An extension of X.509. Every handler already gets the id, and 0.4's certificates have no extension, so they would have needed a second rule. |
| Who signs for a worker? | Any member, as an intermediate authority. The chain is checked for who signed what. | The operator, who is not there when an autoscaler starts a thousand. |
| How does a removed node find out? | It may connect, and each of its Raft messages is answered with the membership and dropped. | Refusing the handshake. A node that was removed behind a partition would have run on for ever. |
| How does `wick token show` work, if tokens are random? | The ledger has the hash, and a copy that is sealed to the operator. The first token still derives from the secret. | Hashes alone. `wick up` must write the token at each start, and it must survive a recovery from nothing. |
| Who opens a backup? | The operator's file lends its key for one restore. Nodes only seal. | One key in every machine's file. A removed machine could have read the signing keys in any later backup. |
| How does a running cluster change its authority? | The ledger lists both for a while. A file names only its own. | Listing the old one in the new files. A node on an empty folder would have trusted a leaked secret again. |

Cross-signing and the two-step rotation went, and a rotation took one rolling restart. They [came back later](secret-rotation.md#the-third-design-only-files-say-whom-to-trust).

## What stays, and why
- A node still starts from the operator's file. Scripts that follow 0.4's manual do that, and a plain `wick up` has only one machine.
- Salted tokens and derived signing keys are still read, and are written while a node of 0.4 remains, since a revocation can't wait for the
  upgrade. `operate/admin/oldtoken.go` and `Keyring.RotateDerived` can go when 0.4's files need not open any more.
- A member is fully trusted until it is removed. It could commit anything to the ledger before that.

## A removal must outlive the ledger
At first a removal was one ordinary setting. A recovery that lost it made the node's certificate good again, and the next join could get the
same id. `TestARemovedMachineStaysOutThroughAnyRecovery` loses it in three ways.

| option | why not |
|---|---|
| Merge the mark `removed/ID` | The mark comes before the removal, and is taken back if that fails. A merge would have removed a node whose removal was cancelled. |
| Revoke keys, not ids | The operator's file issues a new key each time that it writes a machine's file, and the cluster never sees those that were not used. |
| **A further setting, `revoked/ID`, which is a credential** | Chosen. It is written once the node has left, and is never taken back, so the one merge needs no new rule. |

When nothing survives, the operator's file still bounds the ids that have certificates, since each join writes the newest node into it. So
`wick recover` revokes every id up to that one, except the members'.

A revoked member is removed by the coordinator, and is not simply refused. It may be part of the majority that has to commit its removal.

## What we got wrong at first
- **A key for each node, and no more.** A node finds a second process that runs under its id by comparing certificates, and the two now had
  the same. Each process therefore signs a key of its own with the node's.
- **Refusing every call of a removed node.** It gives its read lease back as it stops, or the next takedown would wait 30 s. That one call is open to it.
- **Drawing the first signing key at its first use.** A backup from before then would lack the key of URLs that 0.4 kept through a
  restore. The coordinator now draws it at the founding.
