# A program stream that was cut repeated frames

- **Found by:** a test of real video, by a model, as a lead. A sweep of five encodes, each cut at four points, reproduced it.
- **How it showed:** HEVC in MPEG-PS that began within a picture repeated and skipped frames throughout, or lost its last two.
- **Cause:** The first packet was the end of a picture, and had no time. Pictures are timed by their count only if the first has one, so the film fell back on the demuxer's guesses. Where all the others had times, that one packet made the whole stream pass for partly timed.
- **Fix:** What comes before a stream's first time is not counted, by the import or by a reader.
- **Test:** `TestAProgramStreamThatIsCutWithinAPictureKeepsEachFrame`.
- **Cost:** None.
- **Still open:** The sweep also had MPEG-2 whose pictures are so small that several share a packet. Before the first header of a sequence, libavformat spaces those by half a frame, and the title gets twice the frame rate. Its pictures are in order. Of 14 cuts, three did that, and two held the last picture for two more frames. I tried leaving out the times before the first keyframe. That mended four of those, but spoilt two others, since the guesses go on past the keyframe, so I undid it. `TestAProgramStreamOfTinyPicturesThatIsCutKeepsItsFrameRate` shows it.
