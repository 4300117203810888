# A row that a flip brought back was not in each segment

- **Found by:** an independent test of the fixes to recipe 8, by a model.
- **How it showed:** Pop-on captions in a video never erased a row, so it came back two flips later. The cue had it only in those segments whose decoder happened to start early enough.
- **Cause:** A cue led its segments back only to the start of its own loading.
- **Fix:** Under recipe 9 it leads them back to the oldest caption that shows. A row comes back once beside a new caption, and is then dropped. A television would show it at every second flip for ever, so each segment would have to read the film from its start.
- **Twins:** A decoder that started within a caption loaded the rest of it, into the lowest row or though it was a roll-up, and a later flip showed that. It now drops such an end. A roll-up erases the hidden memory too, as 47 CFR 79.101(f) asks.
- **Test:** `TestARowThatAFlipBringsBackIsInEachSegment`. `TestACaptionIsTheSameWhereverItsDecoderStarts` draws streams at random, and found the twin of the roll-up. It also found a panic in the first draft of the fix, which counted back past the first pair.
- **Cost:** Such a segment reads its source from two captions earlier.
