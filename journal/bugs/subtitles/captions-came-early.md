# SCC came early, and files on a master's timecode showed nothing

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** Captions came up to 1.3 s early, and the first of two on a line was lost. SCC from one hour, or TTML from ten, gave an empty track. EBU STL was told to be saved as UTF-8.
- **Cause:** FFmpeg gives all of a line's bytes the line's time. The source's timecode was never read.
- **Fix:** Recipe 4 reads SCC itself, a frame for each pair of bytes. A sidecar counts from the source's timecode, or from one hour or ten, if its cues fit the film better so, and the import says that. EBU STL is named for what it is.
- **Test:** `TestTimecodesOfSidecars`, `TestSidecarsFollowTheirMastersTimecode` and `TestTwoCaptionsOnOneLineOfSCC`.
- **Cost:** None.
