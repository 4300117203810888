# A short interlaced insert lost every second field

- **Found by:** a review of earlier fixes, by a model.
- **How it showed:** In 20 minutes of film, 4 s of video gave 100 frames for 200 fields.
- **Cause:** The search for combs only sampled a long film, and finding none was taken for proof.
- **Fix:** A film gets a frame for each field unless all of its marked pictures have been searched. The scan reads MPEG-2's marks, so the search goes straight to them.
- **Test:** `TestShortInsertOfVideoInALongFilmKeepsItsFields`.
- **Cost:** A long film that is marked as interlaced has twice the frames, and takes about twice the CPU time. Its import no longer searches.
