# A test of rot sometimes met a record that was mended

**Found by** CI, in `TestRotCostsTheLogItsStandingAsAWitness`.

**How it showed.** A log with a damaged record was still a witness.

**Cause.** The test. Segments have random sizes, so the damaged record was sometimes a segment's last. That one has a shadow, from which the log rightly mended it.

**Fix.** The test damages the shadow too, and asserts what it did before.

**Cost.** None.
