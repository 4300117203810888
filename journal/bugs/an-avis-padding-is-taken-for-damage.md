# An AVI's padding is taken for damage

- **Found by:** an independent test of real video, by a model.
- **How it showed:** A whole DV AVI of type 1 with zeros after its last frame was refused as unfinished. A padded AVI with a run of dropped frames was imported with a note that it holds only zeros there.
- **Cause:** From reading `demux/whole.go`: the picture of type 1 seems to state no length, so `finished` does not take the zeros for padding. `inspect` takes a jump in time across zeros for a hole, and does not compare with the index.
- **Fix:** None was tried. Both are open.
- **Test:** `TestZerosAfterAWholeDVAVIOfType1ArePadding` and `TestDroppedFramesOfAPaddedAVIAreNotTakenForZeros`, which are expected to fail.
