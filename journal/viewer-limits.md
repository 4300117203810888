# Bounding one viewer without refusing a CDN

## The problem

One client could order a whole title at once, or hold memory by reading slowly. But an address may
also be a CDN with thousands of viewers, and playback may never be dropped. So every limit makes a
request wait, and none refuses it.

## Cold work

| count | why not |
|---|---|
| requests of an address | A premiere behind one address would queue 3,000 requests for one encode. |
| requests of a CMCD session | The client picks the id. I parsed it at first, and removed it. |
| a rate for each address | A rate that suits one viewer starves a CDN, however idle the cluster. |
| distinct unsaved segments that an address waits for, by title and in all | Chosen. |

Hanging up would have been a way round it, since the encode may go on. An abandoned order
therefore counts for another second. In the test, 50 requests that each hang up after 10 ms order 2
encodes, with an allowance of 2.

The defaults are loose for a single viewer, because wick can't tell one from a CDN without
`--trusted-proxy`. Under them, 2,500 viewers from one address at 96% load on 20 nodes had no
refusal and no stall, and their cold starts spent 2 ms in the queue at p99.

## Memory

I assumed that the cache's bound was the node's. It is not: a reply keeps its body until the client
has taken it, so 32,768 slow readers of different 1080p segments would hold 80 GB. Bodies under way
now share a budget. A budget alone would let slow readers block everyone, so while another reply
waits, one that has taken longer to send than to play is cut off.

## Playlists

A feature film's playlist is 35,507 bytes, or 3,479 gzipped. Serving it takes 46 µs when it is
written and hashed afresh, and compressing it 78 µs more. From the cache it takes 2 µs. Only the
gzipped form is kept, keyed by timeline so that renditions share it: 512 entries are under 2 MB,
where both forms would take 20 MB.
