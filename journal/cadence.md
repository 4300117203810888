# One cadence for a title lost the video in it

An import looked at ten points. If twice as many showed 3:2 pulldown as did not, it undid the telecine of the whole title. A scene of true 59.94i then showed 192 of its 480 fields. The same fault had other forms, which I found by making them:

- a scene of 29.97p in telecined film lost a frame in five;
- a moment of video in soft telecine got 47.95 frames a second;
- a scene at a higher rate lost frames if it was under 2% of a title's pictures;
- a scene in the other field order shook, and unmarked video in 30p kept its combs;
- an interlaced clip in progressive H.264 lost every second field if no point fell in it.

## Options
These are the first ten seconds of `Megamind.avi` from OpenCV's samples, telecined to MPEG-2 at 5 Mbit/s, and served at 640×480. PSNR is against the film before telecine. Each is a single run.

| design | kbit/s | mean PSNR | worst frame |
|---|---|---|---|
| undo the telecine, at 23.976 | 942 | 46.6 dB | 45.4 dB |
| deinterlace every field, at 59.94 | 1,461 | 46.3 dB | 43.2 dB |
| match each field with a neighbour if it has one, at 59.94 | 1,068 | 46.6 dB | 45.3 dB |

The first is right only if the whole title is film. To know that, an import must decode all of it, which a feature's import has no time for. So it does for up to five minutes, and anything longer or mixed gets the third. That costs 13% more bits than the first, since a repeated frame is nearly free, and its frames last 3 and 2 fields as on a television.

I did not build a rate that changes within a title. Every segment's frames lie on one grid, which playlists, names and prices all rely on.

## How a field is judged
A field of video fits the fields before and after it about equally badly. A field of film fits one of them far better. The margin is half of how much those two neighbours differ, so it scales with the motion and needs no threshold of brightness. A comb in any block vetoes a match, which keeps credits that were laid over the film as video.

## What failed
- I first overruled a picture's field order only if the other order fitted twice as well. A picture's own vertical detail is in both measures, and swamped that: a scene in the wrong order still had 121 jumps.
- A margin on the sum of both sides left 6 jumps, all beside cuts, where one side's huge difference hid the other's evidence. Each side now has its own vote.
- Heavy grain at a DVD's bitrate leaves real combs in frames of film, so such a title fails the check and gets 59.94. I raised the allowance for noise from 4 levels to 6, and it still fails, by the combs. That errs on the safe side, so I left it.

## Video that is marked as progressive
No header tells such a scene from true progressive video. Only its decoded pictures do, so a whole fix must decode every picture, at the import or at each encode.

| option | result |
|---|---|
| Decode the whole title at its import | By calculation, 150 to 230 core-seconds for ten minutes of 1080p, where the goal for a whole import is 10. Every title would pay it, for a fault that few have. |
| Look for combs while encoding | The frame rate is fixed by then, so half of the fields are lost all the same. And fine stripes look like combs in a single picture, so sound titles would be blurred. |
| Search runs of 8 pictures, those with the most bytes first, within 200 million pixels (kept) | It sees all of a title of 20 s at 576 lines. It found one second of video in 102 s of calm pictures. It missed the same second among noise, which has more bytes than combs. |

What remains is a limit: any search that leaves a picture undecoded can miss a scene there. The title then shows what the source shows in any player.
