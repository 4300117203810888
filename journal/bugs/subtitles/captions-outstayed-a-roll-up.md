# Captions outstayed a roll-up, and a change of style erased a row

- **Found by:** an independent test of the fixes to recipe 8, by a model.
- **How it showed:** A pop-on caption stayed up when roll-up began. A row that was rolled off an otherwise empty screen showed until the next text. A code for italics on a row's last space erased the words before it.
- **Cause:** A change of mode erased nothing, a carriage return never ended a cue, and a space counted as older text.
- **Fix:** Roll-up begins on an empty screen, a return that empties the screen ends the cue, and a space may be written over.
- **Test:** `TestCaptionsEndAsATelevisionShowsThem` and `TestACaptionIsTheSameInEachSegmentUntilItLeavesTheScreen`.
- **Cost:** None. Rolled rows that a file never erases still come back at its second flip, which swaps the two memories as a television does.
