# Dubs were refused with no way on

- **Found by:** an independent test of dubs and copied tracks, by a model.
- **How it showed:** Six unlabelled channels were refused with advice to set a layout, which applies only to the master. An added AC-3 dub made a new loudness fail.
- **Cause:** Dubs shared the master's messages. A new probe of an added file had to find every old track, even AC-3 that the new options don't pass through.
- **Fix:** A dub's message gives a command that labels its channels. The passed track is dropped, and its mix goes on as AAC.
- **Test:** `TestTheAdviceForADubInFilmOrderWorks`, `TestAnAddedDubGoesOnAsAACOnceItsAC3IsNotPassed`
- **Cost:** None.
