# Audio in a file of its own

## The problem
A dub beside a master was ignored in silence, and a mute master with its audio beside it played mute. Any segment of a track must be made alone, from a seek, with exact times. The containers of video allow that. A bare stream of AC-3, AAC, DTS, TrueHD or MP3 has no times at all: they are a count of frames.

## Seeking in a bare stream
| option | verdict |
|---|---|
| libavformat's own seek | It reads from the start of the file to build an index, in each encoder that opens it. |
| Seek by byte, and count frames in wick | Not built. It needs a grid of frames in the recipe, and must repeat libavformat's trimming of MP3. |
| Give libavformat the import's index | Chosen. It counts on from the time of a mark. A recipe's marks have whole milliseconds, so only frames at such a time are marked: at 44.1 kHz, one in 147 of AC-3 and one in 441 of AAC. |

## What I had wrong
- I took libavformat's count for exact. For AC-3 at 44.1 kHz it adds 3,134 ticks of 90 kHz a frame, in place of 3,134.69. A beep at 35.5 s came 7.8 ms early, which is 0.8 s an hour. Such streams now get a clock of 28,224,000 ticks a second.
- I took the first packet for the start. MP3's header says to skip 1,105 samples, so it was 25 ms late.

`TestAudioOfAnyFormatIsInStepAndTheSameFromAnyPoint` holds 19 kinds of file to 2 ms over 36 s. A bare stream can't state its encoder's delay, so AAC is 21 ms late and AC-3 5 ms, as in any player.

## Which files are taken unasked
A wrong dub is worse than a missing one that is named. So the name must give a language, and the length must fit. One percent passes other credits, and stops a dub for PAL, which is 4% short. Single channels are left out, and `Lt`, `SL` and `FR` count as channels only beside a file that surely is one, since they are languages too.
