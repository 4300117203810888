# A large joined film was saved garbled

**Found by** an independent test of real video, by a model.

**How it showed.** A faultless MP4 of over 256 MiB had a short clip with other settings joined in. If a sample of the import met the clip, every seek into the rest of the film was saved at 14 dB, which 0.3 got right. If none did, seeks into the clip were.

**Cause.** The list of a stream's headers assumed that every packet had been seen. After a seek between samples, the clip's parameter sets were taken to hold for all that followed.

**Fix.** Headers are never listed from samples. The whole file is read if a sample has sets that the header lacks. One of up to 64 GiB also is if only some keyframes carry sets, or if H.264 in MP4 carries any.

**Test.** `TestALargeJoinedFilmGivesItsOwnPicturesInAnyOrder`.

**Cost.** Such files are read through at their import. They include MP4s that were copied from MPEG-TS.

**Still open.** In Matroska, and for HEVC, a join between samples may leave no hint. Only reading every file through would find it, and then no large title could play until it had been read. `TestAnInsertThatNoSampleHintsAtGetsItsOwnHeader` shows it.
