# Four limits were below the manual's

- **Found by:** an independent test of viewers, fronts and the API, by a model.
- **How it showed:** A reader was cut after 60 s of its 91. A slow upload of a catalogue failed after 60 s. An import was 404 after 64 more. A search of 201 Cyrillic letters was refused.
- **Cause:** The kernel's and the server's fixed timeouts, a fixed count, and a length in bytes.
- **Fix:** The kernel waits as long as the reply may take. An upload's deadline moves with its bytes. Imports are remembered by the room that their results take. A search is measured in characters.
- **Test:** `TestTheKernelWaitsForAReaderAsLongAsItsReplyMayTake`, `TestAnUploadMayTakeAnyTimeWhileItsBytesCome`, `TestImportsAreRememberedUntilTheirResultsFillTheirRoom`, `TestASearchIsMeasuredInCharacters`.
- **Cost:** None.
