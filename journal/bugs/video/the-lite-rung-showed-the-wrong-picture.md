# The lite rung showed the wrong picture

- **Found by:** an independent test of real video and audio, by a model.
- **How it showed:** It skipped three slides of eight, and opened a trimmed title with a frame from before its start.
- **Cause:** It left out every picture that no other refers to, wherever that lay and however long it lasted.
- **Fix:** It leaves out none if some run of them lasts over 0.45 s. It always keeps the pictures at the start and at each cue.
- **Test:** `TestTheLiteRungShowsEverySlide`, `TestTheLiteRungOpensWithTheTitlesFirstPicture`
- **Cost:** Recipe 7. A source with such a run gets a dearer lite rung, or none.
