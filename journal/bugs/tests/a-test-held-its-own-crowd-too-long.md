# A test held its own crowd for longer than a start may take

**Found by** CI, in `TestFirstWaiterCancelsAndTheEncodeCrashes`, on a busy machine.

**How it showed.** One of 3,000 waiters got 503 after 2.5 s.

**Cause.** The test. It froze the encoders, and only then opened 3,000 connections. Under the race detector that takes 0.3 to 0.8 s on a quiet machine, and took 3.3 s beside the packages that compute. The 503 was what P3 promises.

**Fix.** The crowd connects before the freeze, and only sends its requests during it. What the test asserts is unchanged. The packages that hold real deadlines also wait longer for those that compute.

**Cost.** CI takes about two minutes more.
