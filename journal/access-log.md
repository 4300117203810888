# The access log is also the store of viewers' stories

## The problem
An operator could count late starts, but could not find out why one viewer had buffered. That viewer's requests go to many nodes.
A log of them must delay nobody, fill no disk and hold no secret.

## The options
| option | survives a restart | an operator's own tools read it | cost |
|---|---|---|---|
| Lines on standard error, with the node's other log. | if somebody keeps them | yes | The node can't search them, and they would crowd out its warnings. |
| A ring in memory, and a file beside it. | only the file | yes | Two stores. Half an hour of 600 viewers is about 150 MB. |
| Send each line to the coordinator. | no | no | It loads the one process that limits the cluster's size. |
| Two files of JSON on each node, searched on demand. | yes | yes | A search reads them whole. |

Only the last was built. A request copies its entry into a bounded queue, and one goroutine writes the queue four times a second.

| measured | |
|---|---|
| all the work for one entry, down to the file (`BenchmarkLog`) | 2.2 µs |
| a search for two names (`BenchmarkSearch`) | 780 MB/s, so a third of a second for a full log |
| the log's share of a node's CPU profile, serving one warm segment of 400 kB | 1.6%, of which 0.75% is on the request's goroutine |

Timing whole runs with and without the log showed only a busy machine's noise: 183, 220 and 275 µs a request with it, and 226, 211 and 213 without.

A hand-written encoder would save perhaps 1.5 µs. We kept `encoding/json`, so that one struct defines the line, the API's answer
and its schema. A search looks for `"viewer":"ID"` in the raw line, which no client's text can imitate, since its quotes are escaped.

## What the first stories got wrong
- A segment's stages can add up to more than the viewer's wait, since its encode may have begun earlier. The wait is now counted backward from the reply.
- On a full cluster a viewer waited 1.1 s at `master.m3u8`, and the story said nothing, since it looked only at segments.
- With no word of a player's buffer, any wait of over 4 s counted as late. Under load that listed a viewer who had 19 s left to play. A story now works out when each segment is due.
- After an outage, a start of 8.6 s was put down to the time "before the encode was queued". It had gone in two refused attempts.
- A viewer who is refused for an expired signature has a ticket that was never checked. The log takes the id from it all the same, since that refusal is the one that somebody will ask about.

## What it can't say
It says that an encode waited for a slot, and not who had the slots. The coordinator would have to remember that for each job.
