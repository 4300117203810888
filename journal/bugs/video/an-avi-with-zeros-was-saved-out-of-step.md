# An AVI with zeros was saved out of step

- **Found by:** an independent test of real video, by a model.
- **How it showed:** An AVI of 200 s with 3 s of zeros became a title of 197 s, whose picture ran up to 2 s ahead of its sound from there on. No hole was named.
- **Cause:** An AVI's packets are timed by their count. A reading passes over zeros, and so closes the hole. The import looked only for a jump in time, and let a shortfall of 2% pass.
- **Fix:** An import refuses an AVI if it has passed over zeros, and has seen 0.2 s fewer pictures than the index lists.
- **Not tried:** To time each packet by the index, so that the picture freezes as in other containers.
- **Test:** `TestAnAVIThatZerosWouldPutOutOfStepIsRefused`.
- **Cost:** Such a file no longer plays at all.
- **Later:** An AVI with no index was not checked. [Now its chunks are followed](an-avis-padding-is-taken-for-damage.md).
