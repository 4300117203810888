# Old encoders were loose on old kernels

- **Found by:** a review of the sandbox, by a model.
- **How it showed:** Without Landlock, a test program in an old encoder's place read a secret file, and connected to a port other than its source's.
- **Cause:** Seccomp sees no path and no address, and Landlock knows ports only from Linux 6.7.
- **Fix:** Seccomp hands those calls to [a broker in the node](../../sandbox.md#kernels-without-landlock).
- **Test:** `TestAnOldEncoderReadsNoFileOnAKernelWithoutLandlock`, `TestAConfinedProgramReachesOnlyItsSourceWithoutLandlock`, `TestFFmpegReadsItsSourceWithoutLandlock`. They hide Landlock on a new kernel. No old kernel was tried.
- **Cost:** On such kernels, a thread of the node for each old encoder, and a round trip for each library that it loads.
