# Signed URLs that a cache can share

## The problem

Paid titles need expiring URLs, but playlists must never change and a CDN must still get hits.

## Where the signature goes

I built only the last of these. The others fail a requirement by construction.

| place | reaches the segments by | why not |
|---|---|---|
| query | rewriting each playlist | A playlist's listing would differ from viewer to viewer. |
| cookie | the browser | Players on other sites need CORS with credentials, and a cache that ignores cookies serves everyone. |
| path prefix, one for each viewer | relative URLs | No two viewers share a cached segment. |
| path prefix, one for each title and window | relative URLs | Chosen. |

The price is that a URL names no viewer and can be passed on until it expires. The check costs
1.3 µs a request (`BenchmarkServe`: 5.0 against 3.7 µs for a master playlist).

A signed reply can't carry the usual year of `max-age`, or the cache would honour an expired URL.
It gets the time until the URL expires or its key retires. `TestSignedURLsAreCachedUntilTheyExpire`
shows nginx refusing one.

## Keys

Keys derive from the cluster's secret and a random id, so the ledger holds only ids and times.

I first sketched one setting that held a counter. Two rotations at once could then lose a
revocation, and a ledger restored from a backup would count up to a leaked key again. So each
rotation writes its own setting, and a key retires at the earliest time that any later rotation names.

An unknown key is handled like an unknown title: the node passes a barrier before it refuses, so a
rotation fails no viewer on a node that lags.
