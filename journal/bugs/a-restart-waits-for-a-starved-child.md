# A restart waits for a starved child

This bug is open, and no fix was tried.

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it shows:** With prewarm on and no idle core, each of 12 restarts held a warm start for 2.5 to 5.2 s, and then refused it. With prewarm off the slowest took 0.83 s.
- **Cause:** After the hand-over, the node kills the stand-in's background child and waits for it. That child runs only on idle cores, and needs the CPU to exit.
- **What a fix needs:** To end that child before the hand-over, while the node still answers. Raising its priority takes a privilege.
- **Test:** `TestClosingDoesNotWaitForAStarvedChild`, which is expected to fail. It has the build tag `manual`, since the delay is up to the kernel.
