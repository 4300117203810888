# An interrupted rotation looked finished

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With one node dead, `wick secret rotate --finish` waits for up to a read lease. The operator interrupted it. The old admin token and signing key stayed current, and the status no longer said that a rotation was unfinished.

**Cause.** The step takes two commits: it revokes the old authority, and later replaces the token and the keys. The status looked only at the first.

**Fix.** The first commit also writes a note, which the second removes. The status names the rotation for as long as the note is there.

| option | verdict |
|---|---|
| One commit, as for a forced removal. | No. Until every node has the revocation, a holder of the old secret could read the new token. |
| Go on after the caller has left. | No. It would not outlast a crash of that node, and the files would still be unwritten. |

**Left.** The note is in the ledger alone. If every ledger is lost before the step is repeated, only the operator's file still shows the rotation.

**Test.** `TestARotationWhoseLastStepIsInterruptedIsSaidToBeUnfinished`.
