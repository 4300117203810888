# The lite rung

The cheapest rung decides who is refused, and most of 360p's price is the decoding of its source. The lite rung withholds from the decoder every picture that no other refers to, and encodes at most 15 frames a second.

These are CPU seconds for a segment of 1080p H.264 at 8 Mbit/s, in single runs of `BenchmarkWatching` on a busy machine. They include a tenth of the encoder's start, and leave out audio, which took 0.17 to 0.20. A plain decode is `ffmpeg -threads 1`, run before and after.

| clip | pictures decoded | plain decode | 360p | lite | lite, in plain decodes |
|---|---|---|---|---|---|
| a phone's, at 30 frames a second | 52% | 1.43, 1.53 | 2.09 | 1.25 | 0.84 |
| a bird, at 24, with few B-frames | 68% | 0.93, 1.02 | 2.01 | 1.35 | 1.38 |

The goal was 0.85 with audio and the nodes' own work, and it is missed. In a profile of a cluster that made only this rung, libavcodec took 60%, the kernel 15%, x264 7%, scaling 4%, and the blanking of new frames 3%. To skip the loop filter would save about 0.12 more, but a prototype drifted by up to 4.8 dB with it, so each title would need a test.

## Recipe 6
The import now decodes one second both ways, and leaves out the loop filter if the drift should stay above 38 dB until the next keyframe. On fourteen clips, the squared error grew twice as fast as time at worst, and usually no faster. A scene that the import did not see can drift further. [Audio is copied](copied-audio.md) where it can be.

These are CPU seconds for the encoder alone, on a quiet machine, as medians of five. Audio adds 0.01.

| 1080p H.264 | plain decode | with the filter | without | in plain decodes |
|---|---|---|---|---|
| phone, 30 fps, 8 Mbit/s | 1.04 | 0.87 | 0.73 | 0.70 |
| phone, 25 fps, 6 Mbit/s | 0.91 | 0.72 | 0.59 | 0.65 |
| phone, 30 fps, 10 Mbit/s | 1.22 | 0.93 | 0.78 | 0.64 |
| phone, 24 fps, 15 Mbit/s | 1.32 | 0.97 | 0.87 | 0.66 |
| bird, 24 fps, 8 Mbit/s | 0.82 | 0.84 | 0.80 | 0.98 |
| bird, 24 fps, 12 Mbit/s | 1.04 | 0.83 | 0.76 | 0.73 |
| bird, 25 fps, 4 Mbit/s | 0.67 | 0.75 | 0.61 | 0.92 |
| bird, 25 fps, 6 Mbit/s | 0.88 | 0.76 | 0.64 | 0.73 |

All eight passed the test. The rung took up to 10% more bits, and lost at most 0.06 dB of mean SSIM. The nodes' share was not measured again.

ProRes had no lite rung, since it saved too little. Where each picture stands alone, the rung now decodes only those that it shows. It took 1.15 s in one run, against 2.6 for 360p and 1.75 for a plain decode.

## Choices
- **The packet decides, and not the decoder.** A reel that suspects damage starts again and decodes everything. With libavcodec's `skip_frame`, a false alarm would then change the rung's pictures. So wick reads each packet's own header, and a thorough reel drops the same pictures after decoding them.
- **A constant rate.** To encode just the decoded pictures, each for its own time, would judder less. But a source without B-frames would then save nothing, and a part's budget needs its number of pictures beforehand.
- **No sample encodes.** Its quantizer and budget come from the lowest rung's, so an import encodes no more.
- **Room is kept for it.** If it went only to the viewer who no longer fits, each departure would make room for 360p again, and the cluster would hold hardly more viewers. It is given in the last 12% of the slots, which is about where steering begins. That share was not tuned.
