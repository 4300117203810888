# The page hung on a change of quality

**Found by** an independent test of the page in Chromium, by a model.

**How it showed.** With 5.1 chosen, 10 of 15 changes of quality stayed at "Starting…", with no error.

**Cause.** The page restored the viewer's sound from within hls.js's event for its first load. The switch aborted that load, and hls.js never asked again.

**Fix.** The choice is given to hls.js before it loads anything.

**What failed.** Restoring it just after that event. The hang became rarer, and the new test still met it in two runs of five.

**Test.** `TestMenusOfASmallFilmWithSurround` now changes the quality four times with 5.1 chosen.

**Cost.** None.
