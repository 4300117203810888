# A caption lost text to a correction, or to a move of its roll-up

- **Found by:** an independent test of the fixes to recipe 8, by a model.
- **How it showed:** "The cat sat", with an "r" then loaded over its "c", read "r". A roll-up whose preamble named a higher row showed its rows out of order, or lost one.
- **Cause:** Any phrase that ran into text replaced its row, for the sake of files that never erase. A preamble moved only the cursor. By 47 CFR 79.101(f), a letter replaces just its own cell, and a roll-up's window moves intact.
- **Fix:** Under recipe 9 each cell notes the caption that wrote it, which begins at a flip or a mode's command. A phrase corrects its own caption, and still replaces a row of an older one. A preamble takes a roll-up along.
- **Test:** `TestACaptionSurvivesACorrectionOrAMove`. `TestRecipe8DrawsCaptionsAsItAlwaysHas` holds the digest that c0aef7c gives.
- **A test that was wrong:** `TestCaptionsEndAsATelevisionShowsThem` wanted "Go" after that word was loaded over the middle of "Hello", within one caption. A television shows "HeGoo", and no decoder can tell that from a correction. It now wants that, and "Go" if a second command to load came between them.
- **Cost:** Two departures from a television remain on purpose, since it would lose text there. A roll-up's preamble to the row just below its text begins a new row, and a phrase from a roll-up's left edge replaces the row.
