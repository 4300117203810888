# Every variant is true of what it serves

## The problem
A browser that opens a title with subtitles gets a pathway for each cap, [since hls.js loses its subtitles in a clone](bugs/subtitles/steering-takes-a-viewers-subtitles-away.md). Each such pathway repeated the lines of the whole ladder, with a query that made the playlist list a lower rung. A player that knows no pathways sees five equal lines for 720p, and takes any.

Chromium's own player takes the last. On an idle cluster it showed the lite rung, 360p at half the frame rate, to the end of the film. An independent test by a model found that, and that yt-dlp's "1280x720" was 360p.

## The options
I judged the losers from the sources of hls.js 1.7.5 and Shaka 5.3.8, and built none of them.

| option | why not |
|---|---|
| List the whole ladder last. | Shaka 4.3 takes the first of equal lines. |
| List only the rungs up to each cap. | hls.js keeps its index in the list across a change of pathway, and the index may then be out of range. |
| Clone every cap from a spare pathway with a group of subtitles of its own. | After a change of group hls.js finds the track again by its language, so English may become forced English. |
| Apply the query only to a viewer whom the coordinator has capped. | A media playlist would wait for the coordinator, and its line would still be false for some. |
| **A rung above the cap gives its place to the highest that is left, with that rung's line and URL.** | Kept. |

hls.js merges equal lines, so each repeat declares one more bit a second. Shaka merges variants by their URLs, so its menu is as before. hls.js's menu now names the rung that it gets.

## What it costs
The lite rung is in no pathway, since any player may take a listed line, and Chromium begins with the lowest. So hls.js on a title with subtitles is steered down to the lowest rung of its ladder and no further, as Shaka always was. A new viewer can still be admitted to lite, and hls.js still reaches it through a clone if the title has no subtitles.

hls.js also comes back up later. It buffers 60 MB by the declared peak, so under a true line for 360p it fills minutes ahead where it can, and fetches nothing when the cap lifts. With a crowd that books slots and uses none, its buffer reached 204 s, and it fetched the top rung 84 s after the crowd had left. [The same test](tickets.md#steering-real-players) once took 12 s, and Shaka now takes 21 s where it took 16. Each is one run, and mine were on a busy machine. I had not foreseen this. Only a false peak would prevent it, and Chromium ranks by that.

## Results
| player, on a 720p title with subtitles | before | after |
|---|---|---|
| Chromium 156, idle cluster | lite throughout | 720p, and no segment of lite |
| hls.js, capped and freed | follows, with its subtitles | the same |
| Shaka | four rungs in its menu | the same |

`TestEveryVariantIsTrueOfWhatItServes` draws ladders, and failed at its first draw. `TestListedCapsBindOnlyAPlayerThatIsToldOne` has the three players.

One wrong guess: I took it for a fault that Shaka ignored the test's cap. The test's segments of colour bars are too small for it to measure a line by, and without a measure it never switches.
