# A large joined film was saved garbled

**Found by** an independent test of real video, by a model.

**How it showed.** A faultless MP4 of over 256 MiB had a short clip with other settings joined in. If a sample of the import met the clip, every seek into the rest of the film was saved at 14 dB, which 0.3 got right. If none did, seeks into the clip were.

**Cause.** The list of a stream's headers assumed that every packet had been seen. After a seek between samples, the clip's parameter sets were taken to hold for all that followed.

**Fix.** Headers are never listed from samples. The whole file is read if a sample has sets that the header lacks. One of up to 64 GiB also is if only some keyframes carry sets, or if H.264 in MP4 carries any.

**Test.** `TestALargeJoinedFilmGivesItsOwnPicturesInAnyOrder`.

**Cost.** Such files are read through at their import. They include MP4s that were copied from MPEG-TS.

**Then.** In Matroska, and for HEVC, a join between samples could leave no hint. I had thought that only the import could know. But if every sampled keyframe has sets, one without them is itself the hint, and a seek meets it. The recipe now says so, and a seek reads back to the last keyframe that has any (`TestAnInsertThatNoSampleHintsAtGetsItsOwnHeader`). An import that hears all of a file's sound now scans all of its picture too, and keeps that scan if it has headers or zeros that the samples missed (`TestAnImportThatDigestsALargeFileFindsAnyInsert`, `TestZerosBetweenTheSamplesOfALargeFileAreNamed`).

**That costs** a cold seek into such a clip a reading back to the clip's start, and those imports one more pass over the file.

**Still open.** A new file that is too large to digest at once, and whose keyframes carry no sets, looks the same at every keyframe whether or not an earlier packet changed them. Wrong sets need not even raise an error in the decoder. So a seek would have to read back to the start, or the import would have to read every file through, and then no large title could play until it had been read. `TestAnInsertAmongKeyframesWithoutSetsGetsItsOwnHeader` shows it. Nor can such an import name zeros that it has not read.
