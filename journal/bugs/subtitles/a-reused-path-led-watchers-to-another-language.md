# A reused path led watchers to another language

**Found by** an independent test of the redirect to corrected subtitles, by a model. Matching a correction by its file caused it.

**How it showed.** An operator removed English subtitles, overwrote `upload.srt` with French, and added that. The English track's unsaved segments led to French text.

**Cause.** Any new track from the same path passed for a correction.

**Fix.** It must have the same language too. A correction whose language is also relabelled now gets no redirect.

**Test.** `TestNoWatcherIsLedToAnotherLanguageFromAReusedPath`.
