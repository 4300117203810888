# A removed track returned as a sidecar

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** `Film.de.srt` was added by hand where it lay beside the master. `--replace` then listed it twice, and brought it back after its removal.
- **Cause:** A found track was never compared with an added one, and the removal of an added one was not recorded.
- **Fix:** Both kinds have one identity. A found track that was added is left out, and a corrected file takes the added track's place.
- **Test:** `TestAFileKeepsItsIdentityThroughRandomChanges`.
- **Cost:** The removal of an added track by an earlier release left no record, so that track can return once more.
