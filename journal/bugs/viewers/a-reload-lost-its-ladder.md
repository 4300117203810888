# A reload lost its ladder

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** A viewer who was playing a saved stretch opened the title again with its ticket, on a busy cluster, and got one rung of its four.
- **Cause:** The coordinator honoured only the tickets of viewers whom it had booked. It hears nothing of one with no unsaved segment in sight.
- **Fix:** The origin says whether it has lately had a request with that ticket.
- **Test:** `TestAnOriginVouchesForAReloadOnlyWhileItsViewerPlays` and `TestAReloadInASavedStretchKeepsItsLadder`.
- **Cost:** One field in an arrival, which an older coordinator ignores.
- **Still open:** A reload at a node that has served none of the viewer's last few segments.
