# A start that changed nodes just before its deadline was refused late

- **Found by:** reading the code, after `TestThroughTheFront` failed 3 of 4 runs on overloaded cores, and none of 4 with less load.
- **How it showed:** Those runs had nine breaches, all just after a majority returned. Five requests were held for 3.2 to 5.1 s, and four warm starts took 2 to 3 s.
- **Cause of those runs:** Chiefly a lack of CPU, as the backlog of encodes came at once. In the one run that I followed in HAProxy's log, three running nodes missed its health check of 200 ms, one of them twice. It ended 17 sessions and sent them elsewhere. No log names single requests, so it is not proven that the late ones were among those.
- **Cause in wick:** A node counted at most 2 s of a request's wait elsewhere. So each move gave a start another 0.5 to 0.75 s, and one that moved after 2.4 s could be refused after 3 s. A node that hands it back sooner than that never refuses it.
- **Fix:** A cold request counts its whole wait if it shows by itself that it is a start, and is under 3 s old. It does so by asking for segment 0, or by CMCD.
- **Test:** `TestAStartThatComesFromAnotherNodeJustBeforeItsDeadlineKeepsIt`, on simulated time. The overloaded runs were not repeated. They would still fail, since the fix does nothing for warm starts.
- **Cost:** Such a start may be refused at 2.5 s though its segment would have come by 3 s.
- **Not built:** Counting the whole wait of every request. A viewer who plays on can look like a seek at a new node, and needs the 0.5 s for the coordinator to say otherwise. So a seek without CMCD that moves so late is still refused late.
- **Wrong guess:** The wait for a read lease. The outage lasts for 5 s, and a lease for 30 s.
