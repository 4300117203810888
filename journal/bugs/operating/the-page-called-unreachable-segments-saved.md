# The page showed a green map over a stuck picture

- **Found by:** an independent test of the page, by a model.
- **How it showed:** With two of three nodes dead, the page said "92 of 92 saved", and the player said `DEMUXER_ERROR_COULD_NOT_PARSE`. After a third outage it stayed dead.
- **Cause:** The map knew of records, but not of holders. The browser's own HLS hides a node's words, so the page asked again for the segment at the end of the buffer, but the browser had failed on a later one. That counted as a failure with no reason, and the player stopped at the third of those, however far apart.
- **Fix:** The page tells the node which nodes it shows as down, and marks the segments that only they hold. It looks four segments ahead for the node's words. It always tries again, except after a 403 for the playlist, which only signing in mends.
- **Test:** `TestSavedSegmentsOutOfReach`, and the end of `TestClicksAndFaultsWhileATitleLoads`.
- **Cost:** A title that the browser can't decode is tried every 2 s while its page is open. `GET /titles/{id}` has a new parameter, since a node with no coordinator keeps no list of who is up.
