# Beginning a viewer's segments before it asks

## The problem
A start was timed to the last byte of one segment, by a client with no round trips. `bench/realvideo --trace` showed what unmodified players wait for in Chromium, at 40 ms and 25 Mbit/s. These are milliseconds from the first request, in one run each on four nodes of eight slots, on a busy machine.

| | first rung | asks for its first segment | then asks for |
|---|---|---|---|
| hls.js | the first listed, 720p | 108 | the second in 1080p |
| dash.js | the best under 1 Mbit/s | 142 | the second in 1080p |
| Shaka | by the browser's estimate, 1080p | 219, after the steering file and the thumbnails' playlist | the second in the same rung |

Nothing was encoded in that time. But the larger wait was one that I had not expected. Lookahead made the second segment in a rung that two of the players had already left. Their request for 1080p counted as playing on, got few slots, and took 0.8 s or more. After a resume half a second before the end of a segment, both stalled for 0.7 s.

## What was chosen
An origin sends the coordinator a *guess* at three points: at the opening, at a rung's playlist, and with the first segment, for the second in the top rung. A quiet cluster begins each as a start.

`master.m3u8?t=` used to send an ordinary request. A wrong one used up the viewer's admission, earned lookahead, and held its slots for 3 s. That was tolerable when an app asked for it, but not for every viewer. So a guess is now a message of its own.

| question | choice | why |
|---|---|---|
| For whom, with no `?t=`? | Browsers, and Apple's, Android's and Roku's players | A monitor reads playlists and fetches nothing. Only browsers were tried. |
| Which rung? | The usual one for the format, until two viewers of one app in a row have begun in another | Shaka and hls.js send the same `User-Agent`, but a site seldom has both. Learning from a single viewer would always be wrong where they take turns. |
| What becomes of a wrong guess? | It finishes if there is room for another start. Otherwise it drops behind all viewers' work. | My first version always dropped it. That killed the helper's encoder, sometimes just before it finished, and the lead made the part again. |
| A 4K master with no `?t=`? | No guess at the opening | A wrong one held two nodes for over a second beside the true start, and Shaka caused two. |

## What it gains
These are seconds to the first picture from the beginning of a 1080p title, as medians of three, on four nodes of eight cores. The two builds took turns on one idle machine, which was about half as slow again as in other runs. The newer build also has [the kept decoder](start-steps.md), which left a lone start's time as it was. Shaka's rung was learnt only for its third run.

| | cold / warm before | with guesses |
|---|---|---|
| hls.js | 0.80 / 0.50 | 0.62 / 0.50 |
| dash.js | 0.70 / 0.43 | 0.46 / 0.44 |
| Shaka | 1.75 / 0.90 | 1.64 / 0.99 |

After a late resume hls.js no longer stalled, in two runs. dash.js did not in one, and stalled for 0.8 s in another on an overloaded machine. [Version 9](version-9-figures.md#cold-starts) has later figures.

A resume with no `?t=` gains nothing for its first picture, since no request before the segment's tells the position.

## What it costs
One ticket buys at most three guesses of video, and only while under half of the slots are booked and half are idle. A browser that does not begin in the top rung always leaves one second segment unfetched: the guess, or the lookahead. A wrong opening is saved, so it is made only once. By calculation that is about 1.5 segments in a session of 75, or under 2% of the slots. It was not measured under load, since `wick bench` is no browser and causes no guess.

## Why Shaka is still late
I had blamed its rung, which takes two viewers to learn. A trace on idle cores showed another cause. When the browser estimates a slow line, Shaka fetches its first segment in 720p, which the guess has ready. It then measures the line, and at 400 ms asks for the *same* segment in 1080p. The guess was the *next* one, so Shaka waits 0.36 s for a whole encode. That is all of its lag behind a warm start.

I tried learning the second rung as the player's habit. It worked in simulation. With Chromium on four shared cores, Shaka's choice differed from one viewing to the next, and nothing was gained. It was not tried on idle cores, and was not kept.

## Not built
- Shaka waits a round trip for the thumbnails' playlist, cold or warm.
- Making the second segment beside the first, and not after it, would hide it better. It needs a lead-in of its own, and on one machine it slows the first.
