# Playlists that nobody reads

## The problem
The outbox bounded only segments. A viewer's playlist of a three-hour title has 185 kB unless it is compressed, and each reply kept its own until the client had read it. An independent test by a model opened 8,000 connections that read nothing, and the node grew by 1.7 GiB under `--reply-memory 64`.

## The options
| option | why not |
|---|---|
| Put playlists in the outbox. | They would wait for room behind segments, push segments to the spool, and fill it with text that takes a tenth of a millisecond to write. Not built. |
| Write the text as the socket takes it. | Its length and its `ETag` come first, and a `Range` may start anywhere. Not built. |
| **Hold them in a sixteenth of the limit, drop the oldest, and write one again when its client reads on.** | Kept. Nobody waits, and stills go the same way. |

## Each step's gain
One run each, with those 8,000 connections.

| | the node grew by |
|---|---|
| before | 1.7 GiB |
| dropping the oldest | 707 MiB |
| and reusing the memory that a playlist is written in | 290 MiB |
| the same connections asking for a saved segment | 292 MiB |

I had thought the first step enough, since the live heap was small. But net/http holds a buffer of 32 KiB for each reply that waits. It is never touched, so it takes no memory, and yet it counts as live. The collector lets garbage grow as large as what is live, and every dropped playlist was garbage.

What is left is the connections' own 37 kB each, which `--max-connections` bounds.
