# A fault is laid at the wrong revision

- **Found by:** an independent review of the design, on the running system, by a model.
- **How it showed:** A damaged staged master sent `title.broken` for the live revision. With two revisions staged, a broken live title was reported nowhere.
- **Cause:** A fault belonged to the newest revision that listed its track, which could be a superseded staged one. Webhooks took any fault of a title for the live revision's.
- **Fix:** A fault is the live revision's if that lists the track. Webhooks pass over the others until a promotion.
- **Test:** `TestAFaultOfALiveTrackIsTheLiveRevisionsWhateverIsStaged`, `TestAStagedMastersFaultBreaksTheTitleOnlyOnceItIsPromoted`.
- **Cost:** No event tells of a staged master's fault. `wick status` and the API do.
