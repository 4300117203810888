# The manual gave a wrong default and half the nodes, and disagreed with itself

- **Found by:** an independent reading of the manual against the code, by a model.
- **How it showed:** `--cold-per-title` was documented as 32, and is 1,024. The formula for real video gave 126 nodes for a need of 262. In 19 places two pages disagreed.
- **Cause:** The default was raised on purpose, since a CDN's viewers share an address, and no test read the manual. The formula divided slot time by all saved segments, of which half are sound and cost next to nothing. Most of the 19 were a summary that left out a case which another page gave.
- **Fix:** The formula divides by a new counter of video alone. One disagreement was the code's: a segment whose encoder crashed six times got 500, which P5 keeps for a bad source. It now gets 503. P3 no longer excepts a slow encode, and lists it as a breach. Figures that were headed "now" name release 0.3.
- **Test:** `TestTheTableOfLimitsGivesTheTrueDefaults`, `TestTheReferenceOfCommandsIsCurrent`, `TestSentencesGiveTheTrueDefaultTimes`, `TestSavedVideoIsCountedApartFromSound` and `TestJobOutlivesOneCrashOnEachNodeButNotTwo`.
- **Cost:** A source that crashes the decoder every time gives 503 too, after 2.5 s, since nothing shows that it is at fault.
