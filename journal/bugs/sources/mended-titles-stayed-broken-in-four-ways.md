# A mended title stayed broken, in four ways

- **Found by:** an independent test of the fixes to sources, by a model. Its scripts were lost, so the causes were found again by reading.
- **How it showed:** A title's file was put back, or its track was removed, and the title stayed `broken` for minutes or for good.
- **Cause:** Only the node that had recorded a missing file could find it again, though that node might lack the mount. All stores shared four turns, and a silent one held each for 14 s, which also counted twenty times towards the title's rest. An older title's tracks share one name, so the fault of a removed track still seemed to matter. And the coordinator kept its own note of the failure for up to ten minutes, which the API also reports.
- **Fix:** Other members try the proof, unless the bytes refute it. Each store has its own turns, and only work that began after the store answered lengthens the rest. A failed commit, as in an election, does not. A fault names its track by rendition too. The coordinator drops its note when the ledger drops the fault.
- **Test:** `TestAnotherMemberFindsAFileThatTheRecordingOneStillLacks`, `TestASilentStoreKeepsNoOtherFromBeingChecked`, `TestATrackThatIsNoLongerListedKeepsNoTitleBroken` and `TestAFileThatIsPutBackLeavesNoFailureAtTheCoordinator`. The failed commit has none.
- **Cost:** A node has up to 16 checks open at each failing store, where it had four in all. A mended title still waits about 1 s for each silent file of its own store.
