# `wick recover` threw away the best ledger

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** With the original cluster file, it went on from nothing, or from an old ledger, while a later member ran with everything. Withdrawn titles played again. After a total loss it took the first node's stale list, and hung.
- **Cause:** It asked only the members of its file and of the ledgers that it found. The node that accepted the loss went by its own file.
- **Fix:** Package `survey` asks everyone that any answer names, waits until each node has had time to be called, and takes the newest list. It refuses while a member or a caller is unaccounted for. The node is given that list.
- **Test:** `TestARecoveryFindsTheMembersAndTheBestLedger`, `TestARecoveryTakesTheMembersThatItIsGiven`, `TestRecoverFindsTheSuccessorThatItsFileLacks`.
- **Cost:** The command waits until every node has run for 3 s.
- **Wrong guess:** At first only empty nodes asked a candidate for its members. They had already taken a stale survivor's list, so the command knew of the caller and not of its address.
