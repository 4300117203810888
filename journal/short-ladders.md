# Who gets a short ladder

An empty fleet faces about twice the work that its slots can do, and 8f390b0 answered that with 503s, on which players give up. The price list is fixed, so the only way to carry more viewers is to encode cheaper things for some of them. The question was for whom, and how to keep that steady.

Unless a row says otherwise, figures are from `test/evening`: the real admission rules and the bench's viewers, against ideal slots on a simulated clock. The evening is the standard one, with 2,000 slots, 25,000 viewers, half hls.js and half Shaka, and seed 1. Quality is over the last 20 minutes. The losers were first small edits to the rules of commit 0092c46, when the model had a fixed order of prewarm. The two rival policies were built again at commit f36f11c, where `EXPERIMENT=one-limit` or `never-shorten` chooses them for `benchmarks audiences --seed 1`. With the real planner, the kept policy gives 73.6% of the bitrate, one limit 44.1%, and never shortening 73.1%, or 23% refused if players don't adapt. The other losers were only other constants.

## For whom

| policy | refused | whole ladder | bitrate got |
|---|---|---|---|
| One limit for every title | none | 0.4% | 45.2% |
| By what the viewer would add (kept) | none | 59.7% | 74.5% |
| The same, and players that don't adapt | none | 59.6% | 74.6% |
| Never shorten, and players that don't adapt | 28.6% | 71.4% | 75.9% |
| Never shorten, and players that adapt | none | 100% | 73.4%, with 0.04% of stalls |

Choosing by title is worth 29 points. Cutting a viewer of a saved title saves nothing, and the top few hundred titles have most of the viewers.

Two rows surprised me. Refusing has the best mean bitrate, because 360p has the dearest bits of all. So the mean can't be the only goal. And players that adapt do nearly as well with no policy at all, since a slow segment is a dear one, and they step down exactly there. But they do so only when they wait for seconds, and players that don't adapt are then refused. The policy keeps the backlog under a second for both kinds.

Because each further bit above 360p costs nearly the same, the best ladder for a cold title jumps from whole to 360p over a narrow range of limits. All cold titles would jump together, so each title's cost is scaled by a fixed factor within 5%.

## What a viewer's cost needs to know

I expected the sharing between future viewers to matter most, and first modelled it for four stretches of each title.

| cost | bitrate got |
|---|---|
| Unsaved share, with sharing over the next 30, 10 and 3 minutes, by stretch | 74.2, 74.6, 74.8% |
| The same with no sharing | 74.7% |
| One unsaved share a rung, weighed by where viewers watch, with one factor for sharing (kept) | 74.4% |

What is saved already says how popular a title is, and so a shuffled popularity column costs only the 2 points that prewarm loses. Sharing stays for crowds alone, whose titles are unsaved and yet nearly free. Even the first of a crowd gets the whole ladder: a viewer of an unranked title who is about to be cut waits 40 ms to see whether others follow. Telling the rules the audience's true mix gained 0.2 to 0.4 points, for all-1080p viewers and for phones, so they assume the standard one.

## How full

| pressure held at | slots busy for viewers | whole ladder | bitrate got |
|---|---|---|---|
| 0.85 | 84.9% | 56.1% | 69.4% |
| 0.95 | 95.4% | 59.7% | 73.8% |
| 1.03 (kept) | 99.9% | 59.7% | 74.5% |
| 1.10 | 100% | 58.8% | 73.3% |

The top is flat, because idle time goes to prewarm, and a backlog makes players step down. A value above 1 has a second use: with no backlog the budget always rises, so a download that fills idle slots can't keep ladders short.

A viewer keeps its ladder for minutes, so I feared swings. They did not come, with gains from 2 to 5: bitrate moved by 0.6 to 0.8 points from minute to minute on 400 slots. A new viewer fills its buffer at once, so a part of the load answers in seconds. And feedback sets a budget, from which the limit is solved on the last 512 arrivals, so it never meets the jump between ladders.

## When to refuse

The first rule was 8f390b0's, with a minute's grace: refuse when viewers need 94% of the slots, or when segments come late. On 40 real nodes, with the evening squeezed into ten minutes, it refused 1,259 of 11,783 viewers while stalls were 0.001%. Up to 6% of segments looked late with no stall to show for it; a switch of rendition makes the coordinator forget the viewer's buffer. A long backlog alone was no better a sign. With 5.5 s of it, viewers needed only 83% of the slots, and the rest was buffers filling.

| refuse at a backlog and need of | refused, of 2,687 with 40-minute sessions on 200 slots | stalls on 24 slots at twice the evening, with fixed players |
|---|---|---|
| 5.5 s, 95% | 622 | 0.06% |
| 6 s, 98% | 382 | 0.17% |
| 6.5 s, 100% | 48 | 0.24% |
| 7 s, 105% | none | 0.89% |

I first chose 6.5 s, and went back to 6 s and 95% when a lasting overload stalled fixed players for 1.1% of their time, against 0.36%. Long sessions remained the weak case, and have [a section](#long-sessions) below.

Those runs also broke P3, four times in 14,700 starts. A seek that landed just behind another viewer's segment was taken for that viewer moving on, and waited in the backlog. With spare slots that mistake had cost only a slower encode.

## Two collapses that the model missed

**A flood.** 1,200 fixed players came to 80 real slots within a minute, most in its first seconds. Those who were let in stalled for 20% of their time, and 185 starts were late; 8f390b0 stalled for 17%. There were three causes:

- A viewer counted only from its second request, by when seconds of others had been let in. It now counts from admission, and more while it has no buffer. That alone changed nothing.
- Viewers of the top titles were let in as if free, since so many would share their encodes. But those who resume share nothing for minutes. A full cluster now counts on a twentieth of that sharing. With more weight on new viewers too, stalls fell to 0.02%.
- Viewers about to stall ranked 5 s ahead, so with many of them every start waited over 3 s. At 3.4 s no start was late, and stalls were 0.002%.

**Half the nodes lost at the peak.** Short ladders let in more viewers than 8f390b0 did, and they can't step down from 360p. Rescues of viewers about to stall then held every slot, and starts waited for up to 24 s: 118 were late on 40 nodes, against one for 8f390b0. When viewers need more than every slot, no order can save them, so there are now no rescues then. On 20 nodes that left 13 late starts, all just after the election. A new coordinator that inherits short ladders now assumes the worst for 4 s, which left one. A longer run on 40 nodes still had 16, of up to 4.2 s. [The cure](starts-in-overload.md#half-of-the-nodes-lost) was elsewhere.

## Long sessions

With sessions of 40 minutes, 6.0% were refused. I had put that down to the audience: those who come early keep the whole ladder, and nobody leaves. But the same viewers at 360p need a third of the slots, and nobody was stalling. A trace showed that the early players step down together and come back up together, once a minute. Their need swings between 65 and 107%, and the refusals came at the top of each swing.

The coordinator can see them step down, since a request takes up a stream in a lower rung. While 5% of streams have done so in 30 s, it judges by averages. Each row adds to the one before, at full size and seed 1.

| while players step down, the cluster is full | commit | refused, with 40-minute sessions | stalls, with half of the slots lost |
|---|---|---|---|
| as at any other time | before 5ef4d3c | 6.0% | not run |
| from a need of 110% | 5ef4d3c | 1.4% | 0.44% |
| and neither a switch nor a step up counts as a stall or a newcomer | 1b6bd75 | 0.23% | 1.06% |
| from an average need of about 103% instead | 6976d87 | none | 0.39% |
| or from an average backlog of 6.8 s (kept) | 282804e | none | 0.03% |

The last row matters in a lasting overload, where some players always step down. On 100 nodes it refuses 7.6% rather than 5.4%, and stalls fall from 0.80 to 0.02%. At a fifth of the size, an average backlog of 6.2 s still refused 3.4% of the long sessions, and one of 7 s let stalls rise to 0.14%.

Players that don't adapt are still refused when sessions are long, 17% of them. Only shorter ladders before the slots are short could make room for those, and below 90% load everybody is to get the whole ladder. Prewarm's small gain there is no fault of the planner: a fluid model that knows the true demand gets 0.88, against its 0.89.

## Viewers who are already watching

Eight unmodified players in Chromium each watch a cold title on five nodes of one slot. Two nodes are killed for 170 s. The steering server is a front that knows of the loss at once, and moves everybody to a pathway that ends at 720p. There was one run of each, on a busy machine, with `go test ./test/adapt -run NodesAreLost -lose` at commit 86b8047.

| Mbit/s played, and time stalled | hls.js before | in the loss | a minute after | Shaka before | in the loss | a minute after |
|---|---|---|---|---|---|---|
| The redirect alone, with players held at 1080p | 5.00 | 4.35, 13.0% | 5.00 | 5.00 | 4.33, 13.5% | 5.00 |
| The players' own adaptation (kept) | 3.92 | 3.42, none | 4.98 | 2.34 | 2.28, none | 5.00 |
| Content steering, on top of that | 4.84 | 2.86, none | 5.00 | 2.41 | 2.28, none | 4.98 |

Steering works in hls.js with unequal pathways, and gains nothing: the players find a fitting mix by themselves, and a better one than a server's single step. Shaka had already stepped down before the loss, so its rows say only that steering did no good. Steering would also cost a request from every viewer every few seconds, and change the playlist of every title that exists. So wick does nothing to those who are watching, and the redirect makes room around them.

## Size matters

I planned to tune on a fifth of the fleet, and took it for the same problem. It is a harder one, since a title's viewers are a fifth as many and share less. The model gives 61% of the bitrate there, against 74% at full size. With time squeezed as well, even 360p does not fit. So the goals are measured at full size, and smaller runs only compare versions.

## What came of it

The first run at full size, on eight machines, gave 56.7% the whole ladder and 72.7% of the bitrate, where the model said 58.3% and 73.3%. One warm start took 1.06 s, and its record was not kept. [Starts in overload](starts-in-overload.md) has the runs that followed.

Before them, these ran at a fifth of the size, on seeds 11 to 13, alternately with 8f390b0. The evenings were squeezed into five minutes.

| scenario | then | 8f390b0 |
|---|---|---|
| `evening` | 0, 0 and 72 of 4,900 refused; 61 to 63% of the bitrate | 1,821 to 1,962 refused; 55 to 57% |
| `evening-premiere` | 0, 0 and 82 refused; every rendition for 98.7 to 100% of the crowd | 1,728 to 1,897 refused; 94 to 95% |
| `whole-ladder` | every rendition for all; cold p99 313 ms | the same; 311 to 313 ms |
| `evening-kill-half` | 2,120 to 2,190 play, and stall for 5 to 10% | 1,390 to 1,490 play, and stall for under 0.3% |

The refusals on seed 13 came in the 3 s in which most players stepped down, and each switch looked like a stall. The rule for long sessions ended them.

For comparison, 8f390b0 on the warm fleet held a cold p99 of 347, 355, 419 and 411 ms at 60, 80, 90 and 95% offered load, and turned 161 viewers away in 30 s at 130%.

## The rule that came out of this

[A simpler one](fewer-rules.md) has since replaced the budget and the tests for a full cluster.

New viewers are admitted at `master.m3u8` and `manifest.mpd`, and after that nothing is refused for load. When slots run short, prewarm gives way first, then new viewers' quality, and then new viewers.

| when | a new viewer gets |
|---|---|
| Viewers' work waits for less than about a second, or a few on a small cluster. | The whole ladder. |
| More waits. | A redirect to a shorter ladder, unless its title is mostly saved or shared with a crowd. |
| So many start at once that first segments would take over 3 s. | The ladder with which they all fit, or else 503. |
| Even with the shortest ladders, those who are watching need every slot. | 503, unless what it would watch is saved or shared. |

The coordinator keeps the slots just full by setting a *budget*: the share of their whole price that new viewers may add. It spends that on the titles where a bit costs least. Origins know the resulting limit, so they go on without a coordinator and hand it to the next. A viewer keeps its ladder, and within it the player steps down by itself when segments come late.
