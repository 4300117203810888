# Without Landlock, an encoder could read the cluster file

- **Found by:** a review, by a model.
- **How it showed:** With Landlock's calls taken away, a thread in the encoder read and removed a file of the node's, and connected to its port.
- **Cause:** Nothing else confined it.
- **Fix:** On such a kernel the encoder sets a seccomp filter on all its threads. That refuses the calls that open or change a file, make a socket, start a program or read another process, and every call since Linux 5.1.
- **Test:** `TestEncoderReachesNothingButItsPipes`, `TestEncoderMakesTheSameBytesOnAKernelWithoutLandlock`. Both ran only on amd64.
- **Cost:** None measured.
- **Later:** The `ffmpeg` of 0.1's titles, and an encoder that was kept from 0.2, did not confine themselves. [The node now does it for them](../../sandbox.md).
