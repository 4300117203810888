# A worker that missed a rotation was locked out

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A worker was paused for the whole of `wick secret rotate`. It then trusted no member, and exited.

**Cause.** Only a member under the old authority could tell it of the new one.

**Fix.** The command signs the new authority with the old secret. Members keep those signatures in the ledger, and show them to anyone at `/.well-known/wick-authorities`. A worker follows them from an authority that it trusts, before it sends its token.

**Test.** `TestAWorkerThatSleptThroughARotationWorksOn`, `TestOnlyATrustedAuthorityNamesItsSuccessor`.

**Cost.** One field and one route, from cluster version 8.

**Rejected by reasoning.** A member could prove itself by the hash of the worker's token. But every backup and removed machine has that hash.
