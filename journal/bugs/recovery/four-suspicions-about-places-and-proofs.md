# Four suspicions about places and proofs (no bugs)

**Found by** a review of earlier fixes, by a model. Each was settled by reading.

| suspicion | why it is no bug |
|---|---|
| After a recovery, the creation of a token compares its arrival with an index of the lost log. | A ledger stores only its own indexes for a switch (`noteSwitched`). A merged revocation gets the index of the merge, and a backup's own indexes are never copied. |
| A restore does not hold its changes to `Wick-Place`. | It needs none. Each value in a backup has the stamp of its own decision, and gives way to any later one. Where two logs disagree the stricter acts and is named, and a place could only drop that takedown. |
| One member's word ends the search for a proof that a source is mended. | Only a fault in the bytes that it read ends it (`liesInBytes`), and that alone would mark the title as broken again. A member that fails in any other way is passed over. |
| A drain that was refused keeps the place of its first attempt, for its `Idempotency-Key`. | A repeat is the same request, so it must yield to a drain or an undrain of that node in between. It then gets 412, and changes nothing. With no such decision, it acts. |
