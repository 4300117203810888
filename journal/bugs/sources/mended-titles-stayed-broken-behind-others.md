# Mended titles stayed broken behind others

- **Found by:** an independent test of the latest fixes to sources, by a model.
- **How it showed:** Thirty warmed titles got 403, or sixty had a silent server. Four other titles lost their files and got them back, but stayed broken, and no `title.ready` was sent.
- **Cause:** A node checks four faults at once, and took the first four by title that were not resting. [An earlier fix](a-lasting-failure-was-never-reported.md) let some rest little or not at all, so the same ones took every turn.
- **Fix:** The fault that has gone longest without a check is next.
- **Test:** `TestTitlesThatStayBrokenKeepNoOtherFromBeingChecked`.
- **Cost:** A sort each second. A mended title still waits for its turn, by about 4 s for each title with a silent server that its node checks.
