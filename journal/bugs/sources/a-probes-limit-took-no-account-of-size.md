# A probe's limit took no account of its file's size

- **Found by:** a review, by a model, as a lead. No import was seen to fail.
- **How it would show:** A file that must be read through, such as MPEG-TS or a remux with new headers in its packets, would be refused for its time limit if it was huge and its store slow.
- **Cause:** One limit served all sizes. The lead took it for 30 minutes, but a probe runs in the background, which has ten times that.
- **Fix:** Each 64 GiB adds as much again, so a store of 4 MiB/s is quick enough for one pass over any file.
- **Test:** `TestAProbeHasTimeForAFileOfAnySize`.
- **Cost:** A probe of a huge file that hangs is ended later.
