# A large joined film was saved garbled

**Found by** an independent test of real video, by a model.

**How it showed.** A faultless MP4 of over 256 MiB had a short clip with other settings joined in. If a sample of the import met the clip, every seek into the rest of the film was saved at 14 dB, which 0.3 got right. If none did, seeks into the clip were.

**Cause.** The list of a stream's headers assumed that every packet had been seen. After a seek between samples, the clip's parameter sets were taken to hold for all that followed.

**Fix.** Headers are never listed from samples. The whole file is read if a sample has sets that the header lacks. One of up to 64 GiB also is if only some keyframes carry sets, or if H.264 in MP4 carries any.

**Test.** `TestALargeJoinedFilmGivesItsOwnPicturesInAnyOrder`.

**Cost.** Such files are read through at their import. They include MP4s that were copied from MPEG-TS.

**Then.** In Matroska, and for HEVC, a join between samples could leave no hint. I had thought that only the import could know. But if every sampled keyframe has sets, one without them is itself the hint, and a seek meets it. The recipe now says so, and a seek reads back to the last keyframe that has any (`TestAnInsertThatNoSampleHintedAtGetsItsOwnHeader`). An import that hears all of a file's sound now scans all of its picture too, and keeps that scan if it has headers or zeros that the samples missed (`TestAnInsertAmongKeyframesWithoutSetsGetsItsOwnHeader`, `TestZerosAnywhereInALargeFileAreNamed`).

**That costs** a cold seek into such a clip a reading back to the clip's start, and those imports one more pass over the file.

**Still open.** A new file that is too large to digest at once, and whose keyframes carry no sets, looks the same at every keyframe whether or not an earlier packet changed them. Wrong sets need not even raise an error in the decoder. So a seek would have to read back to the start, or the import would have to read every file through, and then no large title could play until it had been read. `TestAnInsertAmongKeyframesWithoutSetsGetsItsOwnHeader` shows it.

**Tried, and undone.** Every seek into a sampled file read back to the last keyframe with sets, as it does where samples have them. The test's film then gave its own pictures in any order. But an ordinary MP4 has sets at no keyframe, so a cold segment at 4:40 of a faultless five-minute film read 776 MiB in place of 10, and took 3.1 s in place of 0.45 s from the page cache. That grows with the position, and would meet most large titles. Reading back only after a decoder's error was not tried: it would miss wrong sets that raise none, and have a damaged film read to its start for each flaw.

**Zeros.** No import can name zeros that it has not read, and a title must play before its file has been read through. So `TestZerosAnywhereInALargeFileAreNamed` still fails. They used to stay unnamed for good, though. A segment now looks for them as an import does, in the packets that it reads anyway, and the title's health names it (`TestASegmentNamesZerosThatAnEarlierReleaseMissed`, `TestSilenceBetweenPicturesIsNoHole`). No bytes change. The health of a large file repeats what its import may have said, and Matroska's zeros show only if they span over half a second and about a kilobyte.
