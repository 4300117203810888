# A front that keeps the promise of a quick start

## The problem

The first release shipped nginx alone, which has no active health check. With one of three nodes
frozen, 17 of 30 playlist requests took its whole read timeout of 35 s. That timeout can't be short,
because a node may rightly hold a cold request for 30 s. nginx also retried each 503 on two more
nodes, so admission counted one refused viewer three times.

## Telling a frozen node from a busy one

| design | why not |
|---|---|
| A short timeout, and ask again | An abandoned request gives up its claim, so every cold start would restart. |
| A health check alone | Requests that the node already holds stay there. |
| A health check that also ends the node's sessions | Chosen, and the only one built. |

HAProxy does not retry a session that it ended itself, so the configuration passes through HAProxy
twice. The inner pass chooses a node, and the outer one sends again whatever got no answer. The
cache sits between them, and is skipped while it is down. A node that answers that it is unready
[keeps its sessions](bugs/viewers/a-slow-viewers-reply-was-cut-short.md), and itself hangs up on those that it holds.

Without a majority no node is ready, yet saved segments can be served. A second list of the same
nodes takes the traffic then. A request that moves there has waited 1.3 s already, and a node would
hold it for as long again as a new one, so the front tells it how long that was.

With three of seven nodes killed at once, a viewer who was watching was refused. Under a consistent
hash a retry avoids only the last server, so the request went to and fro between two dead ones before
the next check. A refused connection now counts as a failed check.

## A node that is cut off

`TestThroughTheFront` gives the viewers only the front's address, so the checker excuses no time on
a struck node. Its first run found a warm start of 1.23 s. The node had just been cut off, had no
copy of its own, and stayed ready for the 1.3 s that carry it through an election.

A shorter grace would take every node out at each election. Instead the front says in a header that
it can try elsewhere. A node that has held a request for 0.2 s, and has had no word of a majority for
0.6 s, then answers 425, and HAProxy asks another.

I first did that only for segments that the node knew to be saved. With every fault test's viewers
sent through the front (`RIG_FRONT=1`), warm starts of 1.4 to 2.2 s remained. A node that is cut off
does not hear of the segments that are saved meanwhile, so it now hands back any. It keeps a
request once newer word has come, or a cluster that is merely slow would pass requests round.

## Nothing waits inside the cache

A request that was inside nginx when it froze stayed there for 35 s, since HAProxy could not tell that from a cold request that a node rightly holds. Now a node turns back any request from the cache whose segment is not saved, and the outer pass sends it around. Whatever is left takes milliseconds, so 0.7 s of silence means a frozen cache, and that request goes around too.

HAProxy's timeouts belong to a backend and not to a server, so this needs a third pass, `hits`. Ending the sessions when nginx fails its check was the other way. It was not built, because one failed check would cut every reply under way.

A cold segment now costs one more round trip inside the site, and is kept only from its second request on. What the third pass costs a hit in CPU was not measured. The cache no longer spends a connection on each request that waits.

## Caches behind caches

nginx sends no `Age`, so a second cache counted a signed URL's `max-age` afresh. Signed replies now
carry `Expires` too, and the shipped nginx drops their `max-age`.

Chromium showed another: after a 304 it keeps stored headers that the reply does not name. A file
that the node's own page had cached thus stayed `same-origin` for a site that was allowed.

## What vendors need

| vendor | what to know |
|---|---|
| [Cloudflare](https://developers.cloudflare.com/cache/concepts/default-cache-behavior/) | It caches by file extension, so add a cache rule for `.m4s`, `.m3u8` and `.vtt`. |
| [Fastly](https://www.fastly.com/documentation/guides/full-site-delivery/caching/about-cache-control-headers) | It goes by `max-age` and `private`, so wick sends both on whatever must not be kept. |
| [Google's load balancer](https://cloud.google.com/load-balancing/docs/https/request-distribution) | It keeps idle connections for 600 s, and wick and the front for 620 s. |
| [Azure Application Gateway](https://azure.microsoft.com/blog/rewrite-http-headers-with-azure-application-gateway/) | It puts a port in `X-Forwarded-For`, which wick ignores. |
