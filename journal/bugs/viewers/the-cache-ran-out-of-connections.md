# The shipped front dropped viewers when nginx ran out of connections

**Found by** an independent test of clients, by a model.

**How it showed.** With Debian's 768 connections, 900 of 3,000 held requests got no reply. nginx also sent each `HEAD` on as a `GET`, which counted as a viewer.

**Cause.** Each held request takes two connections, and HAProxy sent every retry to the same nginx.

**Fix.** A retry goes around the cache. A `HEAD` stays one, and its reply is not kept.

**Test.** `TestACrowdGoesAroundACacheThatHasNoConnectionLeft` and `TestAHeadPassesTheCacheAsAHead`.

**Cost.** None measured.
