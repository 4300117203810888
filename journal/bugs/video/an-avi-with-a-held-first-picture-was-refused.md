# An AVI with a held first picture was refused

**Found by** an independent test of real video, by a model.

**How it showed.** 7 of 14 sound AVIs with B-frames, whose picture began late or stood still at first, were refused as damaged. Others got a frozen tail. The fix for soft telecine brought this in.

**Cause.** The pause after the first picture was taken for the decoder's delay, and every time was shifted by it.

**Fix.** Only MPEG-2, which repeats fields, has its delay read from its pictures' times, and for no more than three fields each.

**Test.** `TestAnAVIWhoseFirstPictureIsHeldKeepsItsLength`.

**Cost.** None.
