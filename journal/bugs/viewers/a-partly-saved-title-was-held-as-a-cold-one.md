# A viewer of a partly saved title was held as if its start were cold

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** With 80 ms between nodes, two nodes' packets to the coordinator were dropped. Warm starts took 1.7 and 2.0 s, nearly all of it at `master.m3u8`. The title's opening was saved in 360p and 480p, and not yet in every rung.
- **Cause:** An origin that got no verdict answered within 750 ms only if the opening was saved in every rung. But it can't know which rung the player will take, or where it will resume. The coordinator already took any partly saved title for one that may start warm.
- **Fix:** The origin goes by the coordinator's rule. Its wait counts towards the start, in case that is cold after all.
- **Test:** `TestAViewerOfAPartlySavedTitleIsHeldOnlyAsLongAsAWarmStart`. `TestANewViewerIsHeldThroughAnElection` now has a title with nothing saved, and its former case is `TestANewViewerOfABegunPremiereGoesInDuringAnElection`.
- **Cost:** If no coordinator answers for 750 ms, such a viewer goes in with the whole ladder. If the cluster was full, or its node has risked ten other titles, it is refused with a retry hint, where it waited up to 2.1 s for the next coordinator. At first that [hit watchers who reloaded](a-reload-was-refused-early-in-an-election.md) too.
- **Wrong guess:** that the node waited for its read lease. It answered other viewers meanwhile.
- **The rest of that record:** Seven new viewers and one seek were refused in time, under faults. Two watchers were refused 0.1 s too soon. Cutting two of the coordinator's four links at that distance causes an election, since a detour then takes longer than the 600 ms that the monitors allow it. No start was late in those trials.
