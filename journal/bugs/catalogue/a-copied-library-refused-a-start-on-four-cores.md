# A copied library had a start refused on four cores

- **Found by:** a rerun of an earlier case, by a model.
- **How it showed:** Sixteen nodes of two slots ran on four cores, each with its own copy of six sparse films of 40 GiB. One of twelve viewers could not start just after the import. On eight cores all could.
- **Cause:** The machine, and not the copies. In the first 4 s the four cores were full: the nodes started some 40 encoders, at about 0.2 s of CPU each, while the readings for the digests and the nodes themselves took more than a core. Two further runs on four cores refused nobody, and their slowest starts took 2.7 s and 1.2 s. On two cores, 16 of 17 starts failed with the copies, and 15 of 17 with one shared library. Both clusters also lost their coordinators.
- **Fix:** None. A 503 at 2.5 s is what a start gets when its encoder has no CPU. This is the known issue of a machine with too few cores for its nodes.
- **Tests:** `TestNodeWithACopyOfItsOwnReadsThatIfItIsTheSame` for the copies, and `TestAStartAtANodeThatGetsNoCPUIsRefusedOnceItRuns` for the cores. The one refusal on four cores did not come again, so its own reason was never seen.
