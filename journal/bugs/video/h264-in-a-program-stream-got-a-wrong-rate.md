# H.264 in MPEG-PS got 33 frames a second for 25

- **Found by:** an independent test of public bug reports, by a model.
- **How it showed:** 169 frames repeated one, and 2 pictures were lost.
- **Cause:** Small pictures share a packet, and only one has a time. The rate was measured between those.
- **Fix:** Such pictures are timed by their count, if all the times that there are bear that out. Filling in the missing times was not enough: now and then a time goes to the picture before its own.
- **Test:** `TestSmallPicturesInAProgramStreamKeepTheirRate`.
- **Cost:** None.
- **Found next,** by an independent test of clients, by a model: The count began at the first time of decoding, so with B-frames the sound was two pictures late. It now begins when the first picture is shown (`TestCountedPicturesAreInStepWithTheirSound`). And after a seek, the end of one tiny keyframe passed for the next, so pictures were saved out of place. A seek now lands a mark early, and knows its keyframe by its position (`TestKeyframesThatShareAPacketAreCountedAlikeFromAnyPoint`). That reads at least a second more of the file. A file that was cut, and in which no keyframe has a time, has no marks. A seek in it went on with the old count, so it is now always read from its start (`TestCountedPicturesOfWhichNoKeyframeHasATimeAreReadFromTheStart`).
