# The shipped cache served withdrawn titles, and URLs of revoked keys

**Found by** a check of the manual's limits against the promises, by a model.

**How it showed.** nginx served what it had for up to a year, until it was purged by hand.

**Cause.** Nothing told the cache, and it never asked.

**Fix.** Before it serves a title's file, nginx asks a node for one playlist of that title under the same signature, and keeps a yes for a second. Without a yes in 100 ms, the request goes to a node, which answers for itself.

**Test.** `TestTheCacheServesNothingThatWasTakenDown`.

**Cost.** The cache serves nothing while no node answers, and `TestBehindTheFront` now requires that. Each title and signature in play costs a node one small request a second. Not timed.

Revalidating each file was weighed and not built: a node reads a whole segment to answer 304. Serving from the cache while no node answers would bring a withdrawn title back at each restart of the cluster.
