# A live title got 404 during a promotion

**Found by** an independent test of changes under load, by a model.

**How it showed.** About 10 of 160,000 openings got 404, beside 1,600 promotions and discards, with no fault.

**Cause.** A lookup reads a title's listing and then its revisions, from no one snapshot. Half of a promotion showed no live revision. A request's first look is repeated after a miss, which hid this until a second look was added after each wait.

**Fix.** A lookup is repeated if the listing changed meanwhile. A lock would have made viewers wait for other titles' changes.

**Test.** `TestATitleStaysOnAirWhicheverReadAChangeInterrupts`.

**Cost.** Two more reads of one key for a lookup that misses the cache, or of a title with several revisions.
