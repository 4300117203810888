# Real video: the same bytes from any node

Any node must make any segment of a real file alone, with the same bytes, and the segments must
join without a click or a lost picture. Figures are from ffmpeg 5.1.9 on a shared 32-core AMD EPYC
virtual machine. The sources are described in `docs/titles/real-video.md` at `8f390b0`.

## Rate control

A playlist declares a peak bitrate, and x264's way to keep one is VBV. The same 2 s of 1080p was
encoded eight times in each way:

| x264 | different outputs |
|---|---|
| VBV, 6 frame threads | 5 |
| VBV, 6 slice threads | 1 |
| CRF alone, 6 frame threads | 1 |

VBV on one thread would repeat, but with one thread a part a start took 2.7 s, against 0.85 s. Slice threads
were slower than frame threads (1.06 s against 0.85 s) and made 1.5% more bytes, and eight runs are
little to rest a promise on. So wick uses CRF alone and keeps the peak itself: it stops ffmpeg at the
first frame past the budget and starts again coarser. That frame is the same on every node.

The retry is dear for grainy film, where every part would need it. A noisy 40 Mbit/s source gave
9.2 MB a part at CRF 23, against a budget of 2.5 MB. An import therefore tries one part of a rich
source and fixes the title's CRF. That import took 8.2 s of CPU time where an ordinary one takes 2.2 s.

**A wrong guess.** With `mvrange-thread` and `lookahead-threads` fixed, 2, 4, 8 and 12 threads gave one
hash on a test pattern, so threads could have followed the gate's width. On camera footage 2, 4 and 6
threads gave three hashes. The count is fixed, and a one-slot task is held to one core by SIGSTOP.
Afterwards 200 encodes of two parts, under random suspensions and priorities, gave one hash each.

## Sound at the joins

The plan was to seek, encode a few spare AAC frames on each side, and drop them. That is enough for
MP4. Matroska rounds times to a millisecond, so two seeks put the same sample up to 48 samples apart.
The measure is the worst distance from one fitted tone across a join, over the tone's amplitude. One
lost sample would give 0.029.

| how samples are placed | AAC at 44.1 kHz in Matroska | Opus in WebM |
|---|---|---|
| by the first frame's time | 0.16 | 4.95 |
| on the codec's frame grid, resampled from anywhere | 0.024 | under 0.02 |
| on the grid, resampled from where both rates' samples meet | 0.002 | 0.010 |

So one ffmpeg decodes, wick places the samples, and another encodes. Each costs about 0.1 s of CPU
time, mostly loading libraries, beside the picture and off the critical path.

## HDR

ffmpeg's usual chain, `zscale` and `tonemap`, gave other bytes under Valgrind, whose virtual processor
lacks AVX-512, than on the real one. `-cpuflags 0` does not reach the library behind `zscale`. A chain of
integer tables (`lutrgb`, `colorchannelmixer`) gave the same bytes on both. It is quicker too: 1.1 s of
CPU time for 60 frames of 1080p against 2.1 s. It maps each primary alone, so bright colours pale.

## Damaged files

Ten H.264 files with 30 flipped bytes were each decoded five times. With 8 decoder threads, eight of
the files varied; with one thread, none did. When ffmpeg reports damage, wick decodes the part again
on one thread.

That failed for HEVC: two of six damaged files varied even on one thread, and three drew no message
at all. The cause was found later. Where a slice ends early, the decoder leaves the rest of it as it found
the memory. So a decoder on several threads now gets pictures with a pattern in each block, and a pattern that
survives counts as damage. The decoder on one thread gets grey pictures and zeroed tables. The pattern's cost
was lost in the noise: six decodes of 4 s at 1080p took 1.1 to 1.6 CPU-seconds without it, and 1.1 to 1.4 with it.

These files are generated test patterns from x265, with 1 to 60 flipped bytes, on a machine that was overloaded by other work.

| design | files whose segments varied |
|---|---|
| no pattern (5efda83), each file made four times in order | 14 of 24 |
| the pattern, checked in each picture that is shown | 2 of 24, both with three slices a picture |
| checked in each picture that is decoded (1ac5aeb), one slice a picture | 0 of 35 |
| the same, and also made backwards | 11 of 28 |
| and the careful decoder is dropped after its job (3521b19) | 0 of 24 |

The fourth row was found by a test on a cluster. The careful decoder has no pattern to tell it of a gap, so the next part went on with it.

Pictures of several slices still varied. A damaged slice runs on into the next one, which then
rewrites rows that another thread has been told it may read. That leaves no gap and no message. Of 200 such files with one flipped byte, 29 varied
unnoticed. With `err_detect=explode` 27 did, and with a looser match of the pattern 25. On one thread none varied. But
one thread took 1.35 s for 4 s of 1080p where eight took 0.51 s, and every start of every healthy title of that kind would pay that,
to spare a damaged segment an error after the loss of both its copies.

The decoder has no callback for a slice, but it runs each through the context's `execute`, which a caller may replace, and the result is the block at which the slice ended. Comparing that with the next slice's start would need a parser of headers. Encoders part their pictures alike, though, so an end that differs from the last picture's is enough. With three slices and one flipped byte, 39 of 200 files varied unnoticed before, and none does now. Nor did any of 4,000 more, with one to five slices and noise. A healthy stream whose slices vary is taken for damaged, which costs only time. All of these are x265's, decoded by FFmpeg 5.1.

## How ffmpeg reads a source

ffmpeg takes a failed read for the end of the file and exits with 0, and the padding filters would
then give a whole segment with a frozen picture. It also follows playlists and redirects. So the node
reads the source and lends it over loopback HTTP, for paths and URLs alike. Both parts took 0.85 s
straight from the file, and 0.92 s lent and with their sound.

A keyframe index would make seeks exact, but the recipe goes into every lease, and a film has
thousands of keyframes. Instead ffmpeg reports each picture's time, and a seek that lands late is
tried again from further back.

## What the tests found

- When a broadcast changed its picture size, ffmpeg rebuilt its filters and lost the two pictures in
  them. It now keeps them, which means that wick has to turn rotated pictures itself.
- H.264 with B-frames in AVI had its sound 66 ms early.
- With ffmpeg 9, a 3 s still lent its length to a later picture, and a 7 s title came out as 9.3 s.
