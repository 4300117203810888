# A command asked only once for the members

- **Found by:** `TestStorms`, in 3 of 30 runs of one seed.
- **How it showed:** `wick remove n4 --server` of that very node removed it, and then failed with "connection refused".
- **Cause:** A command asks its node for the other members a second after it begins, so that it can go on elsewhere. The node was down at that moment, and the command never asked again.
- **Fix:** It asks each second until it has an answer, or a refusal of its token.
- **Test:** `TestACommandGoesOnElsewhereThoughItsNodeWasDownOnceBefore`.
- **Wrong guess:** That the command had failed to move away from the leaving node, for want of a full status. A test of that alone passed.
