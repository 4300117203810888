# A dub that was padded with silence started early

- **Found by:** an independent test of recipe 8, by a model.
- **How it showed:** A dub was timed to the picture, and padded to the length of a master's audio that leads by 1 s. It played 1 s early.
- **Cause:** Only its length said what it was timed to.
- **Fix:** An import notes where the master's sound begins and ends. A dub starts with the picture if its own sound then begins or ends with that, or ends with the film, and would not otherwise.
- **Test:** `TestSilenceAtTheEndOfADubDoesNotMoveIt`.
- **Cost:** It is still a guess. If neither end of the sound fits within 50 ms, the length decides.
- **Mostly undone:** One end proved [too little to go by](a-dub-with-a-quiet-ending-started-late.md).
