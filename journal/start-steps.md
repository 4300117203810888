# Where a cold start's time goes

## The problem
A 1080p start and a seek took 2.0 and 1.8 times their floors, and the goal is 1.4.

## The profile
This is the first part of a seek 8 s past a keyframe, in the encoder alone on eight idle cores. It is the quicker of two runs. The floor of that part was 272 ms.

| step | ms | of which the cores were idle |
|---|---|---|
| open the file, and read the lead-in | 12 | 11 |
| decode the lead-in | 196 | 32 |
| decode and x264 | 134 | 9 |
| x264 catches up | 39 | 10 |
| x264 drains, and the reply | 23 | 15 |
| in all | 404 | 78 |

So with no idle core it would take 1.2 times the floor, and 1.35 in the slower run. Of that CPU time, 93% is inside libavcodec and x264, which are slower on many threads than on one. With all 32 cores of the machine busy, each job took up to half as long again. **The goal was missed, and I found nothing that would reach it.** The floor of four machines also assumes four parts, [which lost](four-parts.md).

## Changes to the encode
Each is alone, in ms, for the second part of a start and the first of that seek, as medians of five. Four such runs shared the machine.

| | start | seek |
|---|---|---|
| before: 16 decoder threads | 393 | 491 |
| kept for a part that does not end its segment: stop decoding at the last frame | 360 | 464 |
| that with 6, 8 and 12 threads for the lead-in | 346, 353, 333 | 571, 510, 502 |
| that with room for 60 pictures between the decoder and x264 | 367 | 478 |
| that in a process with no ready heap | 457 | 639 |

With no lead-in, 12 threads were up to 20 ms quicker than 8, and are kept. Room for only 1 or 4 pictures made no clear difference either.

Decoding while the lead-in is read could gain those 12 ms, or 3%. It was not built: a decoder that begins before the last keyframe is known must sometimes be thrown away, in the code on which equal bytes depend most.

## Larger gaps that the usual benchmark hides
Its clips are 40 s long and in the page cache, and it fetches one segment from members.

| found | change | gain |
|---|---|---|
| The segment after a start decoded the lead-in again, in a process with a cold heap. | The start's process stays with the run, and another is readied. Its decoder gives up its many threads at the next keyframe. | That segment took 0.8 to 1.0 s, against 1.2 to 2.1. A seek with its next three segments took 8 to 11 CPU seconds, against 13 to 19. That is twelve seeks each at 720p, on two nodes that shared four cores, with the early stop above. |
| Opening a two-hour MP4 took 50 ms. | A demuxer is not shown the other tracks' sample tables. | 30 ms, with one track of audio |
| The node read a file's lead-in one block after another. | It reads three ahead. | Ten blocks take four round trips to a share, not ten. Not timed on a real one. |
| A seek to a segment that lookahead had just begun got eight slots, but kept its one thread. | It begins again, if that is quicker. | Not timed. One thread needs about 3 s. |
| A member refused the part that a worker had made for it, waited, and made it again. That route had never been opened to workers. Two workers could not share at all. | The route is open. A worker that leads collects its helper's part from the origin. | With the stand-in, such a start now takes under 390 ms, and one worker needs 400. |

I had believed that replacing the start's process would cost as much as the lead-in. Touching its heap takes only 0.1 s of CPU, and the run would have used up a spare process anyway.

A process with no ready heap is a third slower, and a cancelled start kills its process. So a node of eight slots keeps two ready, for another 640 MB.

## Dear masters
A seek 8 s past a keyframe of 4K24 HEVC took 1.7 to 2.3 s on four nodes of eight cores, and a player's first picture 2.2 to 3.9 s. On three nodes of one core, Shaka began such a title in 5.3 s, and hls.js resumed it in 10. Decoding is 87% of the work, so no rung is much quicker than another. **The goal of 2 s is met only once the segment is saved.**

Prewarm therefore saves such titles whole. Ranking all of their segments like openings would have been simplest. But by calculation, a catalogue with a tenth of such titles would then prewarm little else. They get a quarter of the work instead. Until then, a player whose first segment is known to be unsaved gets the lowest rung listed first, which spares mostly the download.

Shaka ignores that order. A ladder of only the lowest rung would spare it about 0.6 s, but would last for the whole viewing. 4K60 was not measured again.
