# The encoder's threads, heap and reads

## The problem
With no node around it, the encoder took 1.4 to 1.6 times the CPU of a hot decode and x264 on one thread. Scaling explained only half of that. A job of one slot ran two decoder threads, two fitters and two x264 threads, so each picture crossed several cores, and was slower inside the codecs too.

## A watched segment
These are CPU seconds for 720p from 1080p30 H.264, with four encoders at once on four shared cores. Each row adds to the one above, and is the mean of those four. The floor was 2.5 to 3.0.

| | |
|---|---|
| before | 3.87 and 3.99 |
| [the new scaler](scaler.md) | 3.59 |
| `memset` in place of a loop, to blank each new picture | 3.47 |
| one decoder thread | 3.29 |
| not kept: no blanking at all | 3.33 |
| not kept: `SCHED_BATCH` | 3.36 |
| not kept: one x264 thread | 3.02 |
| not kept: pinned to one core | 2.99 |

Scaling and feeding x264 on the decoder's own thread then took 480p from 2.36 s to 2.19, 360p from 2.26 to 2.09 and 1080p from 4.27 to 4.13, with eight encoders on eight cores. 720p went the other way, from 2.85 to 2.97. None of this changes a byte.

One thread used to mean the careful decoder, which tells of no gaps in HEVC. The two are now apart.

## Why x264 keeps two threads
It makes other bytes on one thread than on several, and a start needs several. Its source shows two causes: the range of downward vectors, and a skip that is refused near the bottom edge. With `mvrange=40`, and the last row of blocks as a slice of its own, one and three threads gave the same bytes in all eight trials. But the slice costs 0.2 to 1.8% in bits, and the range 6% on a fast clip at 1080p.

Pinning gains as much for no bits, but I gave each encoder its core by hand. A node does not know which cores other programs use.

## Two threads that take turns
24 encoders ran on 24 cores, on eight clips and four rungs. Cells are seconds for a segment in three runs. The machine got about 10% quicker as they went on.

| | CPU | wall |
|---|---|---|
| two real threads | 2.56, 2.39, 2.45 | 2.54, 2.36, 2.35 |
| not kept: x264's threads pinned to the core where it opens (f1693279) | 2.58, 2.56, 2.41 | 2.63, 2.61, 2.46 |
| not kept: the whole job pinned there | 2.58, 2.50, 2.14 | 2.70, 2.52, 2.33 |
| one thread, with its other bytes | 2.45, 2.34, 2.06 | 2.50, 2.39, 2.10 |
| two real threads, and huge pages | 2.55, 2.20, 2.25 | 2.53, 2.18, 2.22 |
| one thread, and huge pages | 2.40, 2.21, 2.12 | 2.45, 2.25, 2.16 |
| not kept: and no blanking of new pictures | 2.28, 2.25, 2.06 | 2.32, 2.28, 2.08 |
| not kept: or no loop filter where nothing refers to a picture | 2.29, 2.14, 2.08 | 2.34, 2.17, 2.11 |

Pinned jobs waited longer than they ran, probably because two chose one core. So the aim was one thread's 7%, with two threads' bytes. `engine/libav/turns.c` makes x264's two threads coroutines of the caller. Any order of threads gives the same bytes, so every recipe gains. The price is that wick-encoder replaces three functions of pthreads, and that a job of one slot no longer borrows an idle core.

Huge pages were off because fresh ones slow a start. The heap now moves into them after a narrow job, while nobody waits.

The run that was to time the coroutines on 24 cores passed its time limit. These are from four cores of a busy machine, as the mean of four clips, each a median of eight in turns.

| CPU seconds | 480p | 720p | 1080p |
|---|---|---|---|
| before | 1.61 | 1.91 | 2.73 |
| **now** | 1.57 | 1.76 | 2.29 |
| now, with real threads | 1.56 | 1.74 | 2.38 |
| now, without huge pages | 1.56 | 1.77 | 2.37 |
| now, without [the quicker x264](quick-x264.md) | 1.53 | 1.85 | 2.53 |

Here the coroutines and the pages each gain 3 to 4% at 1080p, and nothing clear of the noise below it. Two other such runs gave the coroutines −3 to +7%.

The last row of the first table would suit only rungs that are scaled down, for 2% of the mix. Prewarm would then decode everything twice.

## Compilers
Decoding is now 54% of a cluster's CPU, and about half of that is CABAC. Four clips took 0.73 s with Debian's libavcodec. They took 0.70 with the release's hardening, without it, and with a profile, and 0.69 for x86-64-v3. No flag was changed.

## What is left over the floor
Ten viewers of one minute each cost 1.40 and 1.41 times the floor, where 0c8a41c3 cost 1.65. The codecs have 86% of that, the kernel 6%, and the nodes' own code 1.5%. A log of the jobs shows the rest. A start costs about 1.6 segments. An idle cluster then gives a new viewer two to four slots for its next six segments or so, which cost up to a fifth more. The change to one thread decodes a lead-in again. Changing decoders exactly at a keyframe would spare that, and was not built.

## A start
These are milliseconds for 1080p in the encoder alone, on eight idle cores, as medians of seven in turns. The seek lies 8 s past a keyframe.

| | a start | its first part | a seek | its first part |
|---|---|---|---|---|
| 0.4 | 579 | 340 | 760 | 574 |
| one heap, `memset`, reads of a whole block, and freeing beside the reply | 551 | 308 | 704 | 565 |
| skipped pictures never reach the decoder | 550 | 305 | 689 | 498 |
| the decoder stops at the last frame | 527 | 296 | | |
| not kept: 12 decoder threads | 535 | 298 | 678 | 465 |
| the floor | 282 | 145 | 414 | 274 |

The first four changes were not timed apart. Fresh pages fell from 194 and 440 MB to 9: `mallopt` had come after Go's first threads had taken arenas.

A decoder that stops can't go on to the next segment, so it stops only where keyframes are at most 3 s apart. The seek's source has them 10 s apart, and the same code gave 689 and 638 ms there, which shows the noise.

**The goal of 1.4 times the floor is missed.** In a wide job, over 90% of the CPU time is inside libavcodec and x264. They take a third to a half longer there than in the floor, which keeps each picture's best of three runs on one thread.

Decoding while the lead-in is still being read was not built. The decoder must know the last keyframe first, and only MP4's index can be trusted for that.

## Audio, and the node
A segment of stereo takes 0.11 s against a floor of 0.05, and larger reads took only 3% off. Two thirds is libavcodec's AAC, which must run without vectors to give the same bytes on every processor.

A lightly used node took 5% of a core, mostly in waking threads for its links. That is the same for 2 slots or 32, and was left alone.
