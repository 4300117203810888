# The last share was never dropped

**Found by** an independent test of the core, by a model.

**How it showed.** The workers of a divided cluster of four members left. A tenth of the titles stayed with the share that was to go, on its deputy's slots alone. 51 of 80 viewers of those were refused, while 12 of 16 slots idled.

**Cause.** A share takes titles only in step with its part of all slots. A deputy's own slots join the others only when its share is dropped, and that waits for its last title. With up to five like members, each waited for the other.

**Fix.** Those slots are left out of the whole while the share is being emptied.

**Test.** `TestTheLastShareIsDroppedThoughItsDeputyHasSlotsOfItsOwn`. The tests' fleet had counted a deputy's own slots as movable, which a queue never does, so that was corrected too.
