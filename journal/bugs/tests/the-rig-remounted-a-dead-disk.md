# A test of power cuts found no copies on a disk that it had remounted

**Found by** CI, in `TestPowerCutRightAfterSaved`, beside other work.

**How it showed.** A saved segment had no copy on any disk.

**Cause.** Probably the rig. A mount namespace of some other process keeps an unmounted file system alive, and `mount -o loop` then reuses its device, so the one that was shut down comes back and fails every read.

**Fix.** The rig mounts a copy of the image after a power cut.

**Test.** `TestPowerCutRightAfterSaved`.

**Cost.** None.

A new loop device on the same image came first, and was wrong: all three file systems of one run were corrupt, presumably because the old ones wrote their buffers back later.
