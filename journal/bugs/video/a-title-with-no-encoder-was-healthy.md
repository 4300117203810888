# A title whose encoder no node had was healthy

- **Found by:** an independent test, by a model.
- **How it showed:** After a restart with `--encoder /nonexistent`, a title's health was `ok`, and `wick warm --wait` never ended.
- **Cause:** The coordinator reports a missing encoder once, under the id of one revision that needs it. Health looks failures up by the names of tracks, so it matched none, and could at best have matched that one title. `warm --wait` gives up only on a broken title.
- **Fix:** The coordinator's overview lists the encoders that live nodes have. A title is broken if an unsaved segment needs another, also in a track from a file of its own. `warm --wait` then gives up after its usual 15 s, and names the encoder.
- **What lost:** A list of the missing encoders. The coordinator counts only those of masters, so it would miss a dub's. And an empty list counts as no news, or nodes that are slow to test their encoders after a start would break every title.
- **Test:** `TestATitleWhoseEncoderNoNodeHasIsBroken`, `TestATitleThatIsWhollySavedNeedsNoEncoder`, `TestTheOverviewListsTheEncodersOfLiveNodes`. With three real nodes, the command was still waiting after 35 s before the fix, and failed in 15 s with it.
- **Cost:** One optional field in the overview. Older nodes pass over it, and under an older coordinator health is as before.
- **Still open:** `GET /titles?health=broken` leaves these titles out: `TestTheListOfBrokenTitlesHasThoseThatLackAnEncoder`. That list has one page, and they can be the whole catalogue.
