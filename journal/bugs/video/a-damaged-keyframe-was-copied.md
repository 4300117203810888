# A damaged keyframe was copied into a rung

- **Found by:** an independent test of recipe 8, by a model.
- **How it showed:** One wrong bit in the header of a master's first picture reached players through the rung `source`. So did a later keyframe that gave no picture at all.
- **Cause:** The check heeded only some messages of the decoder, and only after a picture had come out.
- **Fix:** Any error of the decoder counts, unless it is about side data. Each segment of such a master begins at an IDR picture, so a seek causes none.
- **Test:** `TestAMasterWithADamagedKeyframeIsNoRung`.
- **Cost:** A master that makes the decoder complain, and plays all the same, is encoded.
