# A node that woke ran changes whose clients had gone

- **Found by:** an independent test of viewers, fronts and the API, by a model.
- **How it showed:** A release, a deletion and an import lay in the sockets of a paused node. Their client repeated them elsewhere, and an operator later undid them. The node woke and ran them: a withdrawn title played, and a new revision was deleted for good.
- **Cause:** Deletions, withdrawals and background imports dropped the request's context before their first commit, and nothing asked how old a request was.
- **Fix:** No change begins once its client has hung up, or if the node stood still for over 2 s since shortly before it read the request. That is asked before each attempt at a commit, since a timer comes too late after a pause.
- **Test:** `TestAChangeThatWasGivenUpOrLayThroughAPauseIsNotBegun`, `TestCommitMakesNoFurtherAttemptOnceItsProvisoFails`.
- **Cost:** For 250 ms after such a pause, the node is unready and refuses changes. A client that closes its sending half gets 503. If a proxy keeps the connection of a client that gave up, a shorter pause goes unnoticed.
