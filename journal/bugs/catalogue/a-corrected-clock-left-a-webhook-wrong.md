# A corrected clock left a webhook wrong

- **Found by:** an independent test that followed other systems' bug reports, by a model.
- **How it showed:** The coordinator's clock was two hours ahead for 5 s, past a title's end. The receiver heard `title.withdrawn`, and nothing more: neither that the title played again, nor of its true end.
- **Cause:** The sender forgot a date once it had passed, and looked only forwards.
- **Fix:** It keeps the latest date that any title is taken to have passed. If the clock falls before that, it reads every title again. A step back over no date costs nothing.
- **Twins:** The schedule of backups already allows for either direction. The front's cache kept a permission by the wall clock, and [no longer does](../access/a-stalled-cache-served-a-withdrawn-title.md). A time that a command fixes while its node's clock is wrong, such as the end of a grace or a subject's cutoff, stays as it was written: nothing can tell afterwards what was meant.
- **Test:** `TestATitlesFactFollowsAClockThatStepsEitherWay`.
- **Cost:** One walk of the catalogue for each such step.
