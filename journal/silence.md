# Silence must be the source's

A segment of sound filled with silence whatever did not decode. Two whole sources showed the price, both served as 200 and saved for ever.

- FFmpeg's AAC encoder states 5.1(side) once, in the first frame. In MPEG-TS, a decoder that starts later fails on every packet, so all was silent after segment 0.
- After a seek in MPEG-PS, the parser of MP2 can lock on to bytes that look like a header. I guessed at false start codes and at stray times. Of 52 files of 400 to 600 s, each entered at every second, one showed the fault: a 1 kHz tone at 48 kHz, whose frames are all the same. It lost up to 8 s at a time, in about a quarter of its segments.

Mending each would have left the next. So the import decodes the sound and records its gaps, and a segment is held against that record with the same code. If it lacks other sound, it reads again from ever earlier points, and from the start of the file it does just what the import did. The recipe also keeps the packet that states AAC's layout, or each such segment would go back to the start.

## How much the import decodes
The figures are for the sound alone, of a synthetic 90-minute film at 1 Mbit/s, in single runs on a shared machine. The whole import of a 1080p film had taken about 35 core-seconds.

| | stereo AAC in MP4 | 5.1 AC-3 in Matroska | stereo AAC in TS | 5.1 AC-3 in TS |
|---|---|---|---|---|
| the first 3 s, as before | 0.03 s, 4 MiB | 0.02 s, under 1 MiB | 0.02 s | 0.02 s |
| nine samples of 2 s | **0.06 s, 7 MiB** | **0.08 s, 6 MiB** | | |
| all of it | 3.5 s, the whole file | 12 s, the whole file | **4.3 s, the file again** | **13 s, the file again** |

The CPU for all of it would be bearable, but not the bytes: 40,000 films of 5 GB are 200 TB to read before the catalogue is in. So a large file with an index is sampled, and read through only if a sample shows damage. Decoding all of every file is the same code with `Scan.Whole` set.

The price is that damage between the samples is first met by a viewer. One bad frame should not end a film, so up to 0.1 s is bridged with the frame before it. More fails the segment, where it used to be silent.

That price was too high for a file that could cheaply be heard. In three films of 290 MB, with 4 KiB zeroed, 1 MiB zeroed and 0.3 s scrambled, one segment failed for good where the release had played under a second of silence, and only rewriting the file helped. So an import also hears all of a file that its allowance has let it read for the digest, and of one that replaces a title. It keeps the samples' plan if they missed nothing, or else `--replace` would make a new revision of a faultless file. A first import of a whole library is still mostly sampled.

A segment's own CPU did not change beyond the noise: 99 ms before and 102 ms after, for AC-3 in TS, as means of four runs side by side on one core.

## What the first version missed
I zeroed and scrambled stretches of 18 kinds of file, and listened for silence that no note named.

| miss | cause |
|---|---|
| AC-3 in a large Matroska file | The parser holds a packet back, so the demuxer's complaint came one packet before the hole. |
| A hole of 44 s | The search for the next packet gave up after 15 s, and so never learnt that there was a hole. |
| MP2 that turns into AC-3 under one PID | The parser gives no packets at all, which looked like the end of the sound. An early end is now named too. |

A packet's stated length is no evidence of sound: MP4 stores a gap as one long packet.
