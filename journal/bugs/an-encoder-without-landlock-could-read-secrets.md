# Without Landlock, an encoder could read the cluster file

- **Found by:** a review, by a model.
- **How it showed:** With Landlock's calls taken away, a thread in the encoder read and removed a file of the node's, and connected to its port.
- **Cause:** Nothing else confined it.
- **Fix:** On such a kernel the encoder sets a seccomp filter on all its threads. That refuses the calls that open or change a file, make a socket, start a program or read another process, and every call since Linux 5.1.
- **Test:** `TestEncoderReachesNoFileOrSocketOnAKernelWithoutLandlock`, `TestEncoderMakesTheSameBytesOnAKernelWithoutLandlock`. Both ran only on amd64.
- **Cost:** None measured.
- **Still open:** The `ffmpeg` of 0.1's titles, and an encoder that was kept from 0.2, do not confine themselves. The node would have to do it before they start, and leave them whatever files their libraries load, and `ffmpeg` its TCP. No attempt was made. A list of files that missed one which an old library or a wrapper script needs would stop every old title, while the gap takes a file that is made to attack a decoder. `TestAnEncoderOfAnEarlyReleaseReadsNoFileOfTheNodes` shows it.
