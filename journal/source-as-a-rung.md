# The source as a rung

Many masters are H.264 that players take as it is. To copy such a segment took 0.11 to 0.13 CPU seconds here, against 3.7 to encode its 1080p. Those are single runs of `BenchmarkWatching` on two clips of 8 Mbit/s, on a busy machine.

## Only on the grid
A prototype had offered a source whose segments ended at its own keyframes. Of forced switches away from it, 8 of 16 lost pictures in hls.js, 18 of 37 in Shaka and 5 of 12 in dash.js. With fixed GOPs of 2 s, none of 29 did. So the import checks every packet: an IDR picture must begin each segment, and each frame must have one picture. A container's index can't tell that, since it also calls the first picture of an open GOP a keyframe.

That check was first too strict. `ffmpeg -t 12 -c copy` ends a file with a picture whose B-frames are missing, and my own trial clip was refused for it. The last segment may now lack pictures.

## B-frames without a delay
The encoded rungs have no B-frames and no edit list, and a copy must show each frame at the same time as they do. So each picture is decoded as late as it can be, down to one tick before the next. No offset is then negative. ffmpeg reads the source's exact pictures at the title's exact times, and hls.js, Shaka and dash.js switch both ways with no gap. Safari and televisions were not tried.

## When it is offered
The two clips have 8 Mbit/s, where one of them needs 2 for wick's own 1080p. Traffic then costs more than the encode after a few views. So the source is the top rung only if it has at most 15% more bits, and it then keeps that rung's name, so that no client sees a new path. Otherwise it is on standby: it tops every short ladder, and each viewer whose network can take it frees a slot.

At first it came only with the usual shortening of ladders. That was too late. In a run on three slots, 30 viewers of distinct titles came 4 s apart, each for 40 s. None could be steered, and three in five could take the source. Two viewers of the encoded 1080p filled the cluster, and each departure let in another like them. So the source now takes 1080p's place once half of the slots would be booked, or if anybody was lately refused.

| rule | refused, of 30 | stalls |
|---|---|---|
| with the usual shortening | 19 | none |
| from half of the slots, or after a refusal | 3 | none |

Each is one run on a busy machine, and other changes landed between them.

A viewer who is already watching is not steered onto it, since wick does not know that viewer's network.
