# The largest catalogue outgrew its node

This is only partly fixed.

- **Found by:** a model that measured the manual's limits together: 1,000,000 titles with dates, keys and webhooks.
- **How it showed:** With two webhooks, the coordinator reached 4.6 GiB while the titles were being protected, and the other nodes 2.7 and 2.4. The manual gave 858 MiB, from release 0.3.
- **Cause:** Each webhook kept its own facts of every title. Every node held its whole file of decisions twice to rewrite it. By reading, it could not read one of over 256 MiB back either, and so would have stopped keeping takedowns there after a restart.
- **Fix:** Webhooks share their facts, and keep what a receiver was told in encoded form. A further one takes 115 bytes a title in the test, where it took 386. The file is read and written a frame at a time.
- **Test:** `TestAFurtherHookTakesLittleMemoryForEachTitle`, `TestALargeFileIsNeverReadOrWrittenWhole`. `TestTheHooksOfTheLargestCatalogueFitTheSmallestNode` is expected to fail.
- **Cost:** A round of events decodes the shards that it touches, and a rewrite syncs each frame. With eight webhooks a coordinator still reached 4.1 GiB, in a run on an overloaded machine that we stopped after 300,000 titles were protected.
