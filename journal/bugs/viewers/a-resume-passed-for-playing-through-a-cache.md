# A resume passed for playing through a cache

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** A player loaded its playlists, and resumed at 720p 4.5 s later. On a busy cluster that took 4 s, where it had taken 0.6 s.

**Cause.** That fix takes a late first request for the end of an opening that a cache held. It counted the longest saved opening of any rung, though no cache could have any of 720p.

**Fix.** Only the opening of the rung that is asked for counts. A resume within that opening, or at its very end, still looks the same as playing through it. Such a request waits, and the known issues say so.

**Test.** `TestAResumeInARungWithNoSavedOpeningDidNotPlayThroughACache`.
