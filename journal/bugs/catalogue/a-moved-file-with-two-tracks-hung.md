# Adding a moved file with two tracks never ended

**Found by** an independent test of tracks, by a model.

**How it showed.** Adding a 5.1 dub from its new place got no answer, and wrote 2,206 entries to the ledger in 15 s.

**Cause.** The command moved the file once for each track. The second move found it gone, so the ledger refused the command, and the request tried again.

**Fix.** The command has one move for each file.

**Test.** `TestAnAddedFileWithTwoTracksMoves`.
