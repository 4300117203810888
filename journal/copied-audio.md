# Copying the source's AAC

## The problem
A segment of stereo took 0.09 to 0.11 CPU seconds, which is 5% of a watched segment and a tenth of the lite rung. Two thirds of it is libavcodec's AAC encoder, which must run without vectors to give the same bytes on every processor. Many sources already hold the very kind of AAC that it makes.

## Options
| | CPU seconds |
|---|---|
| decode and encode | 0.087 |
| the floor of that, with vectors | 0.04 |
| **copy the frames** | 0.009 |

These are single runs on a busy machine. A quiet one gave 0.008 to 0.015 for the copy, on eight clips. A copy also spares the audio a second lossy encode.

## When a track is copied
The copy keeps the encoded track's init segment and timeline, so no player can tell the two apart. That sets the rules.

- The stream is stereo AAC-LC at 48 kHz, and the import decoded every frame of it without an error.
- Its frames follow each other exactly, and begin within 1.1 ms of where the title's do. Silent frames fill up to a second at each end.
- It averages 128 to 205 kbit/s. Below that, Shaka misjudges the network. Above it, a viewer of 360p would pay too much for audio.
- The title asks for no loudness, bitrate or other channels.

## What it costs, and what it leaves out
A source at 192 kbit/s now gives viewers about 30 kbit/s more than the encode's 160.

A source whose priming is not a whole number of frames, such as 2,112 samples, is still encoded. So is most trimmed audio. To copy those, the track would start up to 21 ms late, or be up to 11 ms out of step. AAC in MPEG-TS is encoded too, since its frames have headers of their own.
