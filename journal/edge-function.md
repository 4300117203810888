# One cache key for a segment

## The problem
The grant is part of the path, so it was part of a CDN's key, and it changed every hour. In a rough model of a long catalogue, 30% of plays then reach the origin for ever, against under 1% with stable keys. URLs that name [a subject](subjects.md) make that all of them.

## Who checks the grant
Counts are for 1,000 accounts with different expiries and caps, which fetch 8 different segments of 4 tracks within one period of trust (`TestAThousandAccountsCauseOneFetchOfEachSegment`).

| design | segments from the nodes | other requests to them | a takedown reaches the edge |
|---|---|---|---|
| the grant stays in the key | 2,750, by counting | 0 | by a purge |
| a node approves each grant, as for the shipped nginx | 8 | 1,750, by counting | in 30 s |
| the edge checks the grant, and nothing else | 8 | 1 | by a purge, and a forgotten one now lasts a year |
| the edge checks the grant, and a node approves each track | 8, measured | 5, measured | in 30 s |

The last is built. The second is its fallback, whenever the edge lacks the key or the revocation that it would need. So no request waits for the rules, and the rules can leave old revocations out. My first plan for that case was to bypass the cache. A revocation of some thousand accounts would then have sent every viewer's segments to the nodes.

## Which cache
Cloudflare's Cache API keeps to one data centre, and has no tiers. A custom key for `fetch` needs an Enterprise plan. So the function rewrites the URL, and uses the ordinary cache behind it. Ranges, revalidation and the merging of misses are then the CDN's work, and the tests can put a real cache there.

That opens two holes, which I found on paper:

- **The cache has the film under a URL with no signature.** A route that fails open, or a second host name, would serve it. So the URL has a secret in it, which comes from the function's token.
- **A subscriber could choose such a URL itself,** fill a plain CDN with its own grant in the header, and publish the link. So a node marks the reply cacheable only for an edge's token.

An approval's age could have been left to `Cache-Control`. But nginx sends no `Age`, so two tiers would double it. Its URL has the number of the period instead.

The height is in the approval, and not in each segment's headers. A segment that the front had kept before the upgrade would lack the header, and so pass any cap.

## The shipped front
nginx already asks a node about each grant and track, once a second, so its key could simply drop the grant. It keeps a file for a year, whatever the URL that fetched it. Its answers from the nodes moved to a zone of their own, since each account now has some, and they would have pushed segments out.

I had first meant the node to send `X-Accel-Expires` when the front's header is present. A viewer could send that header through any other nginx, and keep its URL alive there.
