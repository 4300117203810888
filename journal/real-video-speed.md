# Real video: a cold start against single-machine transcoders

The aim was half the time of go-vod and go-transcode on the same cores. The result, the sources and the
method are in `docs/titles/real-video.md` at `8f390b0`. Here are the steps, on the phone source at 1080p
and 2 nodes of 4 slots unless stated. The machine was shared and its load changed, so compare figures only within
a table or a sentence; those were taken in turns.

## The queue spent the time first

The first version was slower than both peers: 2.07 s for a start, against 1.66 s and 1.70 s. A log of
ffmpeg's runs showed the segment being made twice. The queue priced an unmeasured title at the stand-in's
list price, found the encode late, and hedged it on the same cores. It also kept both parts on one node.
With a first guess of three times the price, and parts shared whenever two nodes are free, a start took
1.49 s, and a seek 1.64 s in place of 2.64 s.

## B-frames

They went because of a player. B-frames make decoding run two frames ahead, and there are three ways to say so:

| | result |
|---|---|
| an edit list (`aa6c90a`) | Exact in ffmpeg and Chromium. hls.js 1.7 ignores it, took a last segment of one frame for a gap, and never ended the title. At 1 fps it thought 9 s were 11. |
| negative offsets | ffmpeg 5.1 and 9.0 start the picture at 67 ms, more than sound may be off. |
| start both tracks late | Not built: every title would have a lead-in. |

Leaving them out was expected to cost a fifth more bits and save little time. For 60 frames on one thread:

| source | CPU time, with / without | Mbit/s | SSIM |
|---|---|---|---|
| phone | 2.88 / 2.16 s | 2.83 / 3.19 | 0.9927 / 0.9926 |
| bird | 2.96 / 2.02 s | 3.58 / 3.68 | 0.9930 / 0.9930 |
| test pattern | 1.83 / 1.13 s | 5.21 / 5.49 | 0.9942 / 0.9948 |

A service that pays more for its CDN than for its encoders might choose otherwise. Turning off x264's
lookahead as well saved nothing.

## Huge pages

The two ffmpeg commands took 0.85 s in a loop, but 1.2 s in the cluster. The suspects were the scaler and
the loopback server, and both were innocent: the difference was the idle second before each run. After a
3 s pause the bare commands took 1.10 s, with 1.4 s of system time; without transparent huge pages, 0.79 s
and 0.5 s. The likely cause is that the virtual machine returns idle memory to its host in large blocks,
which are the ones that x264 asks for. In a tight loop the setting made no clear difference. Turning them
off for ffmpeg took a start from 1.22 s to 1.01 s.

## One part or two

| | start | seek | 8 titles: median, last | CPU time for the 8 |
|---|---|---|---|---|
| two parts, 6 threads each | 1.26 s | 1.65 s | 4.67, 8.32 s | 51 s |
| two parts, 4 threads each | 1.34 s | 1.52 s | | |
| one part, 12 threads (`c279b56`) | 1.48 s | 1.58 s | 4.11, 6.42 s | 44 s |

On 8 cores this is close, and one part is cheaper for long GOPs, since it decodes from the keyframe once.
Two were kept because they can use two machines, which was not measured. The second GOP cost only 1% more
bytes at the same CRF, not the 12% that a generated source had suggested. Four parts were slower (1.15 s
against 0.85 s), and more so after a seek (1.83 s against 1.29 s).

## Keeping up

Lookahead ran on one slot a part, which is right for the stand-in. A 1080p60 10-bit HEVC title then took
7 to 8 s for its second segment, and stalled its only viewer for 2.9 to 4.3 s on an idle cluster. Such a
title now gets the slots that its measured cost calls for, and did not stall in three runs. Two earlier tries
failed: the second segment is leased before any cost is known, so its lease must be widened afterwards,
and a cost measured on many slots comes out low, so the margin had to be wider.

## Tried without gain

| idea | with / without |
|---|---|
| Run one-slot tasks at nice 10, so that lookahead yields to a start on the same machine (3 nodes of 2 slots) | start 1.54 / 1.53 s, seek 1.87 / 2.02 s |
| Don't share a start's parts while other starts wait | median of 8 titles 4.33 / 4.49 s on 2 nodes, 5.11 / 4.25 s on 3 |
| Skip ffmpeg's look at the streams | 0.83 / 0.81 s |

## What is left

The peers were also run with no B-frames and no huge pages, and the better one then beat wick by a tenth on a
single start. So the design costs a little on one machine, and the settings are the gain. Only less work can
halve the time. The run from the keyframe could skip pictures that nothing refers to, which took a quarter off
decoding (0.41 s against 0.54 s), but ffmpeg's command line can't switch that off in mid-stream.
