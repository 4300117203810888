# Four parts a segment: built, and not kept

## The problem
A start's two parts can use only two machines. On four idle ones, half of the cores do nothing for it.

## What was built
Commit 14686109 cuts each segment into four parts, and leases a start's to four workers. It served a start on a cluster of four nodes. The times below are the encoder's alone, for the slower of the first and the last part on eight idle cores, as medians of seven.

| 1080p30 | two parts | four |
|---|---|---|
| a start | 296 ms | 169 ms |
| a seek 8 s past a keyframe | 496 ms | 403 ms |
| CPU for that seek's first part | 3.2 s | 2.5 s, for half as many frames |

| more bits at 720p | |
|---|---|
| a dark scene | 1% |
| grain; a cartoon | 4% |
| water | 9% |
| leaves | 12% |
| a still camera | 17% |

## Why it lost
I expected 2 to 4% more bits. But a keyframe is dear wherever the picture is detailed and calm, and every viewer would pay for those in every segment, to spare 130 ms once on an idle cluster. In a seek, each further worker also decodes the same lead-in. It was not timed under load.

## Only the first segment in four
That avoids most of the bits. Commit 9edcc517 has it. On four idle nodes of eight cores, a 1080p start took 327 ms (290 to 390) against 398 (320 to 540), as medians of seven in turns.

It lost too. Only a title's first viewer gains those 71 ms, and only if prewarm has not been there, which makes openings first. [A guess](guessing-starts.md) already hides most of that encode from a player. But every viewer fetches the extra keyframes: by the table above, 4 to 70 ms more for 1.3 MB at 25 Mbit/s, and longer on a slower line. They would also raise the `BANDWIDTH` of the whole rung, or make the opening coarser. It was not timed under load, where four idle nodes are rare.

## The wait for the second part
A worker waited 80 ms for its partner's part, and then made it too. But the partner may have to decode its way through the first part. The wait is now longer by two thirds of the time that the first took, up to 500 ms. A start whose partner has died pays that much more.
