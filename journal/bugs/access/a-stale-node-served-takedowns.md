# A node that woke, lagged or started alone served takedowns

- **Found by:** independent tests of consensus and of a record of requests, and a review, each by a model.
- **How it showed:** A node that woke served a withdrawn title after 0.7 s, with a majority in reach. One with a full disk did so for as long as it ran. One that started alone also honoured revoked keys and tokens.
- **Cause:** Timers ended the doubt after a start or a pause, and a running node never looked at its lag.
- **Fix:** After a pause, only a barrier ends the doubt. After a start, catching up does, or a roll call that could elect a leader and finds no better log. A node that lags by 1 s asks the others for their last decision, and holds requests until it has applied that. To compare whole logs was rejected: the survivors of a lost majority differ by a few records, and all but one would refuse.
- **A fault of the first fix:** a node that hears the coordinator, but is not heard, gets no entries and can't ask, so it refused everything (`TestCoordinator/unheard`). To let it serve as if it were cut off would have leaked, since it does reach a node that knows more. Every heartbeat now carries the index of the last decision. Older releases pass over that field.
- **What stays open:** a node that keeps running, and is cut off, sees exactly what it sees when all the others are dead. In that case it must go on serving saved segments, and in this one it must not, so no rule keeps both promises. A lease would only trade one for the other. The answer to a takedown or revocation therefore names the members that have not confirmed it.
- **Test:** `TestANodeThatIsCutOffServesNothingThatWasTakenDown`, `TestANodeThatStartsOrWakesWithoutAMajorityServesNothing`, `TestATakedownNamesTheMembersOfTheLastReleaseThatLackIt`.
- **Cost:** Availability: without a majority, a node that restarts, or stands still for 1 s, serves nothing until a majority is back. A takedown waits up to 0.5 s for a member that is silent.
- **Later:** The [read lease](../../read-lease.md) replaced this fix.
