# Shaka undid a seek in the test of subtitles

- **Found by:** the test's own failures, now and then.
- **How it showed:** `TestPlayersShowSubtitlesOfEveryKind` saw no cue in Shaka after a change of language and a seek back. With four browsers on three cores, and 18 seeks each, 14 of 32 runs failed.
- **Cause:** The test sought again within milliseconds of a seek's end. Shaka learns of that end from a poll every 250 ms. Without it, Shaka took the new position for a gap before its buffer, and set the time back, from 12 s to 108 s. The test then saw that the cue's time had passed.
- **Fix:** The test lets that poll run between two seeks. Its seeks, texts and limits are the same. None of 32 such runs fails.
- **Wrong guesses:** A late segment of subtitles, and a stream of text that had ended. A log of each write to `currentTime` showed the jump.
- **A second cause:** On overloaded cores, one run in five failed in hls.js, with a nudge at 111.06 s. By its source, hls.js nudges at any stall once a seek has left it two buffered ranges, and there the buffer ends at 112 s until a cold segment comes. The tests already allow that stall, and now allow its nudge, unless a hole is near or 2 s are buffered.
- **A third:** CI met a nudge 6 ms after a seek's target, with the segment buffered. hls.js also nudges while the decoder starts up. That is allowed within 0.5 s of a seek, and no nudge is allowed before a gap of under 3.5 s.
