# An encoder that was starved of CPU was called hung

- **Found by:** a model, as a lead. Unit tests reproduced two forms of it. Neither was shown on a running cluster.
- **How it showed:** A worker that was overtaken on three titles left service for 10 s with "its encoder keeps failing: it hangs", though it was only slow. And a part that reached its time limit was a lasting fault of its source, however little CPU it had had, which is how a title becomes broken.
- **Cause:** The queue blamed any lease that was stuck, though its worker says whether it has stood still. The time limit counts time on the wall.
- **Fix:** A worker whose lease was still moving is said to fall behind. It steps aside for 10 s as before, which spares viewers. The time limit blames the source only if the encoder had a third of that time on a CPU. Otherwise it is the node's failure, which may be retried, and names the CPU time.
- **Test:** `TestAWorkerThatIsOnlySlowIsNotSaidToHang`, `TestAnEncoderThatHardlyRanBlamesNoSourceAtItsTimeLimit`, `TestAGroupThatHadAThirdOfItsTimeIsOverworked`.
- **Cost:** A file that deadlocks a decoder gets six attempts and a 503, and not three and a 500. An encoder that gets no CPU at all for 400 ms still counts as hung, since its clock can't tell the two apart.
