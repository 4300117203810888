# A revocation names the thing itself

## The problem
A revocation named `cms` or `n4`. A recovery gives both out again, so a late disk or backup revoked the wrong thing, or
passed for another's. And a URL named no token: one that was signed for 8,000 hours played on after its token's revocation.

## URLs
| option | why not |
|---|---|
| Rotate the keys at each revocation | Built earlier, and dropped: it stops every viewer of every shop. |
| A key for each token | Keys are secrets, so each would have to be sealed, merged and rotated. |
| The URL names its token, and plays while that is in the ledger | A restore grants no token that only the backup has. Every viewer of that shop would stop after a recovery. |
| **The URL names its token, and plays unless that is revoked** | Chosen. |

The id is 8 bytes of the token's hash, as a further term under the signature. A node of version 9 refuses a term that it
does not know, so URLs get it only once the version has risen. The grace is part of the setting's name. As its value, two
revocations of one token would have been a dispute, in which the longer grace could stay.

The admin token's URLs name no token. It can read the signing keys, so its leak takes a rotation of those anyway, and its
URLs stay equal to those that a service computes.

## Tokens in a merge
`TestExactlyTheRevokedTokensAndTheirURLsAreOutAfterAnyMerges` gives two names out again through three recoveries, and
merges the lost disks and backups in any order. It failed for 8 of its 30 seeds under the old rule, which spared a token
only if this very log had made it after the recovery's fork.

My first design stored each token under its hash, so that a merge is a plain union. It was dropped on paper. Take a lost
log that has replaced the token of `cms`. The operator, on older snapshots, revokes `cms` since it has leaked, and is told
that it is done. Then a disk brings the replacement back, which no hash has named. So while nothing says which side is
later, a dispute over a name still ends both tokens.

What was built is smaller. A source that a recovery has left behind ends only the tokens that it has seen. The notes of
where each earlier recovery forked are gone.

## Machines
Since cluster version 8 each join has had a random name, but a removal named only an id. A merge guessed the machine from the joins that
each side had seen, and ledgers kept lists of joins that they had only heard of. It guessed wrong in both directions: it spared a removed
machine, and removed a new one with no drain. And when it rightly spared the new one, the removed one's key still worked.

Now the removal itself has the name, and is never dropped. What it means is worked out each time from the ledger's name for the id:

| the removal's name | the member's | the member |
|---|---|---|
| the same, or neither has one | | is removed |
| one | another | stays, and the certificate with the removed name is refused |
| only one of the two is known | | serves no viewers, until the name arrives or the operator decides |

So the order of the merges and of the names no longer matters, which `TestExactlyTheRemovedMachinesAreOutAfterAnyMerges` holds. It found a
flaw in my first version, in 7 of its 40 seeds: once a ledger had merged any named removal for an id, its own older removal under that id
was no longer read. A merge now writes the names of those first.

| option | why not |
|---|---|
| Never give an id out again | After a total loss only a large random id would do, and sets of members are bitmaps. |
| Go by the addresses | A machine that joins again has the same ones. A restore still compares them if neither side has a name. |
| Put the name in Raft's record of the member | It would arrive with a recovery's members, in one step. But members are compared whole in the handshake, the roster and the survey, and older programs would have to carry it. The node notes it as it starts, and `wick recover` sends the file's names. |
| Name the founders too | A founder's id is in every file, so it is almost never given out again. Old clusters' founders would stay nameless anyway. |

Leaving the name out of Raft has one cost. A recovery merges disks before it has the names, and a member would then pass for a nameless
machine that was removed. So a recovery that awaits its backup removes no nameless member.

I had expected the names that a ledger recalls to go too. They stay: a ledger that has lost a join must learn it from somewhere.
