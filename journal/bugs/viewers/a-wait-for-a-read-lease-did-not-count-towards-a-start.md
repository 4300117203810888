# A wait for a read lease did not count towards a start

- **Found by:** an independent check of a record of viewers' requests, by a model.
- **How it showed:** Viewers opened unsaved titles in the last 2 s before their node got a read lease. Of 16 starts, 8 took over 3 s, at most 4.4 s, and none was refused.
- **Cause:** A ticket states how long its viewer waited at `master.m3u8`, so that the first segment is refused that much sooner. It did so only if admission had caused the wait, and the wait for a lease comes before admission. So does the time on a node that the front gave up on.
- **Fix:** A ticket also states the wait if the request was over 0.5 s old when it came to admission. A shorter one shows in the ticket's age.
- **Test:** `TestATicketStatesHowLongItsViewerWaitedForAReadLease`, which was an expected failure.
- **Cost:** Such a viewer now gets 503 and asks again, where it got its segment late.
- **A second cause:** In three runs after that fix, 1 to 3 of 16 starts were still late. I suspected the deadline of the fetch, but those viewers had no ticket. They had been redirected to a short ladder, and only the redirect had `X-Wick-Ticket`, which an HTTP library does not show. When they took the ticket from the playlist, none of 32 was late. The short ladder now has the header too, which `TestAnAppThatFollowsTheRedirectToAShortLadderSeesItsTicket` checks.
- **Still open:** A wait in the coordinator's line is not stated. See the known issues.
