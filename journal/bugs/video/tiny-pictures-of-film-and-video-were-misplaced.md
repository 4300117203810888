# Tiny pictures of film and video were misplaced

- **Found by:** a review of the journal and the manual, by a model.
- **How it showed:** A program stream of 160×96 that mixes soft telecine with video lost 4 of its 480 pictures, and showed others 5 fields early.
- **Cause:** No one step fits both kinds of picture, so the stream kept the demuxer's guesses.
- **Fix:** Recipe 8 can count fields, by the flag of the picture that is being shown as each is decoded. Two of eight encodes lost pictures before, and none after.
- **Test:** `TestTinyPicturesOfFilmAndVideoInOneProgramStreamAreInPlace`.
- **Cost:** None.
