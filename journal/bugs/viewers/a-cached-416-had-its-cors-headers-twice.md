# A cached 416 had its CORS headers twice

**Found by** an independent test of the fixes of the front, by a model. Giving cached files the present CORS headers caused it.

**How it showed.** A range past the end of a cached file got two `Access-Control-Allow-Origin` lines. A browser takes that for a network error.

**Cause.** nginx adds its headers to the file's reply, turns that into a 416, and adds them again.

**Fix.** HAProxy keeps the first of the two headers that may occur only once.

**Test.** `TestNoCacheMayKeepAnErrorAboutAKeptSegment`, which now reads every value.
