# The checker blamed protected and staged titles

**Found by** an independent test of the manual, by a model.

**How it showed.** `wick check` called a sound cluster broken: P2 and P3 if a title was protected, and P1 if one had a staged revision. It said "held" five times of a record with no request.

**Cause.** The viewers wanted each ETag to be the body's hash, which an encrypted segment's is not. They looked up a first revision by the bare id, which the API takes for the newest. And a promise with no observation had no breach.

**Fix.** The record, now in format 5, names the revisions that came encrypted. Their bodies must agree with each other, and are not compared with the ledger. Every lookup names its revision, and viewers go by the live one. An empty record is refused.

**Test.** `TestProtectedAndStagedTitlesPassTheCheck` and `TestARecordWithNoRequestProvesNothing`.
