# Added subtitles passed for a web page

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** TTML that began with a comment was added from a bucket, and its segments gave 503 for good.
- **Cause:** `http.DetectContentType` calls anything HTML that begins with a comment.
- **Fix:** A page is known by what follows its opening comments, and SAMI is none.
- **Test:** `TestAddedSubtitlesInMarkupAreNoWebPage`.
- **Cost:** None.
