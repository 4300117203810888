# A painted caption differed between segments

- **Found by:** an independent test of the fixes to recipe 8, by a model.
- **How it showed:** One cue of captions in video had less text in its later segments.
- **Cause:** A segment's decoder went back only five paint commands, and never to a pop-on caption that still showed.
- **Fix:** A painted screen also needs all that drew the one before it, unless that was erased.
- **Test:** `TestACaptionIsTheSameInEachSegmentUntilItLeavesTheScreen`.
- **Cost:** Such a segment reads more of its source.
- **What is left:** The decoder goes back at most 4,096 pairs, so that no segment reads a whole film. By reading, an older row could still be missed. Two tries with 4,500 pairs did not show that. Recipe 9 mends [a pop-on row that was never erased](a-row-that-a-flip-brought-back-was-not-in-each-segment.md).
