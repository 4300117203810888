# Sound that is made in pieces

The first release mixed one stereo track into each segment of video. Tried with a streaming service's material, it lost a master's right channel, played the centre of 5.1 at 0.29, took a stream whose sound starts at 9.6 s for mute, and left holes in a DVD's tone. Sound is now a rendition of its own, and each segment of it is made alone, on any node.

## Where a segment's samples come from
A container's timestamps may be rounded to the millisecond, may jitter, and may drift from the count of samples. Trusting each packet's time makes holes. Trusting the count needs the whole stream from its start, and lets a drifting clock slide out of step.

So the frames within half a second of a join vote on which sample belongs there, and both neighbours hold the same vote. Between its two joins a segment takes the samples as they come, and is stretched if they are too few or too many. A library's resampler runs on from wherever it was started, so the stretch uses a windowed sinc that is told each sample's position. `TestSoundIsUnbrokenAndTheSameEverywhere` holds a pure tone to this in 26 kinds of file, and compares each segment with one from a new process.

A start now waits for two segments, but sound is made beside the picture and is over first. On 3 nodes of 4 slots, a 1080p clip started in 0.45 and 0.46 s with its stereo, and in 0.52 and 0.50 s without it (medians of 3, in turn).

## The encoder clipped loud notes
A test of the limiter failed with no limiter at fault: FFmpeg 5.1's AAC encoder itself bent a loud plain note. The table has the worst error, as a share of the note's height, for 441 Hz through the `ffmpeg` command.

| coder | stereo, height 0.85 | 5.1, height 0.85 | stereo, height 0.2 |
|---|---|---|---|
| `fast` at a bitrate, as in the first release | 0.47 | 0.47 | 0.001 |
| `twoloop` at a bitrate, FFmpeg's default | 0.04 | 0.73 | 0.05 |
| `twoloop` at a constant quality | 0.03 | 0.03 | 0.03 |
| `fast`, with noise of ±0.001 added (height 0.98) | 0.03 | 0.04 | not added |

I tried them in that order, and each of the middle two looked like the answer for a few minutes. The default coder cured stereo and then overflowed in 5.1, to a peak of 1.48. Constant quality cured both, took about a third of the default's CPU time on ten clips, and then failed the library's test of an unbroken quiet tone, with errors of 0.026 against a limit of 0.02.

Both failures at a bitrate came only with signals so plain that bits were left over. My reading is that the rate control then picks steps too fine to reach the note's height. Noise uses those bits up: ±0.0003 was too little, and ±0.001 was enough at 60, 441 and 3,000 Hz. It is added only around frames that pass 0.3, and depends on the frame's number alone, so neighbours agree. The 0.03 that remains at a height of 0.98 comes with every level of noise.

## Which streams are one mix
A master may hold 5.1 as six mono streams, as three pairs, or as a mixture. Two compressed mono streams are more likely two languages. The rule is that labels decide where there are any, and that uncompressed mono streams without labels belong together only in a master's container, or when there are six. Joining them everywhere put two mono mixes in Matroska into one ear each. The first version gathered only mono streams, so a master in pairs played its left and right with no dialogue. Unlabelled pairs stay separate tracks, since nothing tells 5.1 in three pairs from three languages.

## What could not be made right
FFmpeg writes 24-bit PCM into a DVD's packets without regard to where samples end. A decoder that starts in mid-file then gives noise at full scale, from about every other packet. One segment in four did so in a test. The import now refuses such a stream by name.

Of 407 public sample files, one more was silently wrong: an AVI whose header makes its sound's times run a hundred times too slowly. That is refused too. Two very short titles passed their declared peak, which now allows for a short first segment.

## Subtitles
FFmpeg's own path turns every format into ASS and back, and text is parsed as markup on the way. wick reads the four formats itself, keeps three styles and a position, and escapes all else. A sidecar is known by a hash of its cues, not of its bytes, so saving it again with other line ends changes nothing. Text that is not UTF-8 or marked UTF-16 is refused with the fix, since a guess at a code page would be wrong for ever.
