# A success was not remembered if an election followed it

**Found by** an independent record of clients under faults, by a model.

**How it showed.** A node had no coordinator for 2.5 s just after a change with an `Idempotency-Key`. It answered 201, and a later repeat got 409.

**Cause.** Keeping the answer is a commit, but it had only the time of a barrier.

**Fix.** It has the 60 s of any other commit. After a longer outage the answer is lost, as when its node dies.

**Test.** `TestASuccessIsRememberedThoughAnElectionFollowsItsChange`.

**Cost.** Such a request is answered only after the election.
