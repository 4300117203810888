# Replies that waited for an encode held up warm starts

**Found by** an independent test of clients, by a model.

**How it showed.** With two of five nodes dead, one download made warm starts from the node's own disk take up to 22 s.

**Cause.** A reply took room for its segment before it asked the holders, and kept it through the wait for a new encode.

**Fix.** A read that is stuck gives its room back. If it is sent to other holders, it waits for room again.

**Test.** `TestRepliesThatWaitForAnEncodeHoldNoMemory`.

**Cost.** A stuck holder that then sends after all has its bytes taken beyond the limit, until the spool has them.
