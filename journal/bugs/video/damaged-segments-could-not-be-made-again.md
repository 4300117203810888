# Segments of a damaged master could not be made again

- **Found by:** an independent test of sources and the encoder, by a model.
- **How it showed:** 13 of 16 lost segments of ProRes, FFV1, MXF and H.264 failed their recorded hash for good.
- **Cause:** Damage was known only by a few words in the log. A gap in a picture showed what its buffer had held, a demuxer that had lost its place was kept, and what a decoder's threads said between two jobs was heard by nobody.
- **Fix:** Recipe 4 heeds the decoder's flags and errors, the demuxer's warnings and flags, and a pause in H.264's times. Every picture starts grey. The careful pass opens the file anew. Each decoder has its own listener for as long as it lives.
- **Test:** `TestDamagedSourceGivesTheSameBytesInAnyOrder`.
- **Cost:** One fill of each decoded picture. H.264 whose recorder dropped a picture looks damaged there, and that part is decoded on one thread.
