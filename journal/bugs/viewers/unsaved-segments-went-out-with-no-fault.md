# Unsaved segments went out with no fault, and to new viewers

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** On a busy, sound cluster, 12 of 505 replies were unsaved. On full disks, a new viewer who repeated its refused request got its first segment unsaved.
- **Cause:** Any claim was served once its request was 2 s old, even if that time went in waiting for a slot. And any ticket that was 2 s old passed for that of a viewer who had played.
- **Fix:** A claim is served only while commits take over a second. A request for segment 0 is never taken to play on, and a node remembers the starts that it has refused to a ticket.
- **Test:** `TestAClaimIsNotServedWhileCommitsAreQuick` and `TestANewViewerGetsNothingUnsavedHoweverOftenItRetries`.
- **Cost:** Such a viewer waits one commit longer.
- **Still open:** A resume without CMCD that is repeated at another node looks there like a viewer who is watching.
