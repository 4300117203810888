# A test took a killed encoder for a living one

**Found by** CI, in `TestFaultsWithRealEncodes`.

**How it showed.** An encoder was in state R just after its node was killed, with SIGKILL pending.

**Cause.** The test was wrong. The kernel sends the signal as the node dies, but an encoder at the lowest priority may not get a core for a while, and runs none of its code when it does.

**Fix.** The test accepts a process that has ended or has SIGKILL pending, at the same moment as before. One that nobody has killed still fails it.

**Test.** `TestFaultsWithRealEncodes`.

**Cost.** None.
