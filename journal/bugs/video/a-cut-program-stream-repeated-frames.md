# A program stream that was cut repeated frames

- **Found by:** a test of real video, by a model, as a lead. A sweep of five encodes, each cut at four points, reproduced it.
- **How it showed:** HEVC in MPEG-PS that began within a picture repeated and skipped frames throughout, or lost its last two.
- **Cause:** The first packet was the end of a picture, and had no time. Pictures are timed by their count only if the first has one, so the film fell back on the demuxer's guesses. Where all the others had times, that one packet made the whole stream pass for partly timed.
- **Fix:** What comes before a stream's first time is not counted, by the import or by a reader.
- **Test:** `TestAProgramStreamThatIsCutWithinAPictureKeepsEachFrame`.
- **Cost:** None.
- **Its twin:** The sweep also had MPEG-2 whose pictures are so small that several share a packet. Of 14 cuts, three got twice the frame rate, and two held the last picture for two more frames.
- **Guessed wrongly:** that libavformat spaces those by half a frame until it meets a sequence's header. Leaving out the times before the first keyframe mended four cuts and spoilt two others.
- **Its cause:** The end of the picture that was cut takes its packet's time, which is the next picture's. libavformat counts on from there, wrongly, until another packet brings a time. The import took the decoder's delay from those first times, and so put all others two frames late.
- **Its fix:** The pictures before that next packet are timed by counting back from it, and the recipe says so, so only new plans change. Merely to leave their times out of the plan mended 16 cuts of 16, but left six of eight wrong where pictures were smaller still, and a keyframe was among them. The test is `TestAProgramStreamOfTinyPicturesThatIsCutKeepsItsFrameRate`.
- **Left open then:** A sweep that checked this fix, by a model, found one wrong frame in an uncut film of MPEG-1, with the fix and without. ffprobe too gives one of its keyframes the next picture's time, probably because the keyframe's headers straddle two packets. No fix was attempted. `TestAKeyframeWithItsNeighboursTimeIsShownInItsPlace` shows it.
- **Wider than thought:** An independent test of that fix, by a model, found segments that begin two pictures ahead, for up to eight frames, in uncut MPEG-1 and in one cut of nine of MPEG-2, at 160×96. The cause was not traced, and no fix was tried.
- **The last fix:** Which picture libavformat gives a packet's time depends on where it began to read, so no repair of the import's times could be enough. MPEG-1 and MPEG-2 whose pictures share packets are now timed by their count, from the median of what the file's times say. In a sweep of two codecs, four encodes and four cuts, 7 of 32 titles had misplaced frames before, and none after. The sound stayed in step in all.
- **Not chosen:** Only to widen the tolerance of the count from 1.5 to 3.5 pictures. That would also count away a true pause of three. A mistimed picture is followed by right ones and a pause is not, so the count is refused if the times stay off it for 3 s (`TestAPauseInAProgramStreamIsNotCountedAway`).
- **Its cost:** A counted file is entered a mark early, so a cold seek reads at least a second more, and about 14 s more in a film of two hours. Captions in the picture had to learn the order of B-pictures, since a counted packet has no time of showing.
- **Pauses:** A file with a pause fitted no count, and so kept the demuxer's wrong times. The import now splits the pictures where their times step away from the count, and again within each side until every stretch fits. The recipe lists up to 128 such pauses, and a reader's count passes over them (`TestTinyPicturesOfAProgramStreamWithAPauseAreInPlace`).
- **What the file does not say:** Pictures that share a packet have one time between them, so a pause among them is placed at the next packet. Tiny pictures in a file that mixes repeated fields with video still fit no count, and keep the demuxer's times.
