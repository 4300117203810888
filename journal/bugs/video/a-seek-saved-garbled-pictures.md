# A seek saved garbled pictures of a faultless file

- **Found by:** an independent test of sources and the encoder, by a model.
- **How it showed:** With intra refresh, 7 of 15 segments were smeared after seeks. With a second header in FLV or QuickTime, up to 8 of 10 were garbage. Played in order, all were right.
- **Cause:** The reel believed every keyframe, and FFmpeg's word that a picture had recovered, even where the decoder had dropped the picture at which it entered. And a new decoder always got the file's first header.
- **Fix:** Under recipe 4, a way in that begins with pictures that are not whole is given up for an earlier one if the decoder stumbles on it. Such streams are decoded on one thread, from a point that the part alone picks. The import lists each change of header, of sound too, and parameter sets that only one packet carries, as in appended encodes.
- **Test:** `TestSoundSourceGivesItsOwnPicturesInAnyOrder`.
- **Cost:** Each part of a stream with intra refresh is decoded from up to two cycles before it, on one thread, after tries on several. An import reads all of an FLV, and of an MP4 with several sample descriptions.
