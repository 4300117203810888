# An AVI's padding was taken for damage

- **Found by:** an independent test of real video, by a model.
- **How it showed:** A whole DV AVI of type 1 with zeros after its last frame was refused as unfinished. A padded AVI with a run of dropped frames was imported with a note that it holds only zeros there.
- **Cause:** From reading `demux/whole.go`: the picture of type 1 seems to state no length, so `finished` does not take the zeros for padding. `inspect` takes a jump in time across zeros for a hole, and does not compare with the index.
- **Fix:** Every byte of a sound AVI lies in a chunk, so the scan follows the chunks between its packets. Only a break in that chain can be a loss, and zeros after the end that the RIFF headers state are padding. A pause is dropped frames, and never a hole.
- **Not chosen:** Comparing with the index, which a file may lack. The stream's header states its length too, so a break is held against that. With no length either, a break of 4 KiB or more counts as a loss.
- **Test:** `TestZerosAfterAWholeDVAVIOfType1ArePadding`, `TestDroppedFramesOfAPaddedAVIAreNotTakenForZeros`, `TestAnAVIWithZerosAndNoIndexIsRefused`.
