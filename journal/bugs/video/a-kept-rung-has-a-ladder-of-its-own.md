# A kept rung has a ladder of its own

- **Found by:** an independent review of the design, on the running system, by a model.
- **How it showed:** After a change of profile, viewers of a kept rung were never steered down, and a start on the lite rung panicked its request. So did `steering.json` in a track's folder.
- **Cause:** A kept rung lies in a file of its own, and a track's name led to that file's plan, whose ladder was partial or empty.
- **Fix:** A file's plan points to its revision's, and every question about rungs is answered from that. `steering.json` exists only in a revision's folder.
- **Test:** `TestEveryLiveTrackLeadsToTheLiveLadderAndFiles`, `TestAViewerIsSteeredAndGuessedAcrossFiles`.
- **Cost:** None.
