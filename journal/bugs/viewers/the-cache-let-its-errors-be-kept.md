# The shipped cache marked its 412 and 416 as keepable for a year

**Found by** an independent test of the front, by a model.

**How it showed.** For a kept segment, a range past the end or a wrong `If-Match` got `Cache-Control: public, max-age=31536000, immutable`. The 412 had no CORS headers either.

**Cause.** nginx makes these errors itself, and adds the file's headers to them.

**Fix.** HAProxy marks every 416 `no-store`, and takes a request with `If-Match` or `If-Unmodified-Since` around the cache.

**Test.** `TestNoCacheMayKeepAnErrorAboutAKeptSegment`.

**Cost.** A node answers each request with one of those two conditions.
