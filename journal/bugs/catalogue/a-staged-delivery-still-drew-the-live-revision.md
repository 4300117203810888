# A staged delivery still drew the live revision to its files

- **Found by:** an independent test of tracks and staging, by a model.
- **How it showed:** After a delivery with the same video was discarded and erased, live viewers got 500. That took staging it twice, staging it after an erased one, or a delivery with nothing new. The live master's own row was refused, for lack of the staged subtitles.
- **Cause:** One flag held back all moves or none, and only when a revision was made. A row was matched to the staged revision by content alone.
- **Fix:** Each move is judged by itself: a file that has aired follows a staging only if it is gone. A staged copy with nothing new is a revision at its own place. Where both masters have one content, the row's location says which it means.
- **Test:** `TestNoStagedDeliveryBecomesTheLiveRevisionsFile` and `TestTheLiveMasterMovesThoughAStagedOneHasTheSameVideo`.
- **Cost:** A glance at each file that would move.
