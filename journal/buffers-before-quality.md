# What gives way first when real video fills the slots

## The problem
At 33 viewers on 24 cores, wick gave 63% of the wanted bitrate while viewers fetched 1.35 times what they watched. A lower rung must still decode the source, so 30 points of bitrate saved a tenth of the CPU. By calculation, fetching 1.08 times what is watched, and giving up only the best steps, would carry about 42.

## The model
`test/evening` runs the real scheduler against the bench's players. It gained measured prices, lead-ins, standby rungs, and quality that is counted as it is played. A trial of 24 slots takes a tenth of a second.

Each cell below is the mean over eight seeds of the most viewers that kept the [floors](capacity.md). These are the scenarios on which the constants were tuned. *Adapting* players are half hls.js and half Shaka, and *fixed* ones keep their rung. Nine in ten obey steering, unless the column says otherwise.

| | adapting, Zipf, 2 minutes | adapting, Zipf, 4 minutes | adapting, no sharing | fixed, no sharing | the same, unsteered |
|---|---|---|---|---|---|
| before | 38.5 | 46.1 | 35.5 | 35.6 | 35.9 |
| one price for a bit, in two stages | 38.2 | 47.9 | 36.0 | 40.8 | 40.9 |
| and deadlines by the quality at stake | 42.1 | 50.4 | 36.9 | 40.7 | 40.7 |
| and a wait is pressing after 2 s | 40.8 | not run | 37.0 | 40.2 | 40.5 |

The next rows have the quicker encoder's prices, and a cost of 15% for a second slot.

| | adapting, Zipf, 2 minutes | adapting, Zipf, 4 minutes | adapting, no sharing | fixed, no sharing |
|---|---|---|---|---|
| all of the above, and a switch takes back its lookahead | 45.7 | 53.3 | 38.6 | 41.1 |
| and one slot a segment while requests queue | 47.0 | 57.9 | 41.2 | 45.8 |

Taking back the lookahead gave adapting players 1 to 4 points of bitrate by itself, and cost fixed ones 2 in one scenario. [Measuring the viewers](capacity.md) has the real runs, which do not yet confirm these gains.

## What was wrong with the calculation
- **A wait costs quality too.** The only way to keep a player from filling its buffer is to answer slowly, and it takes that for a slow line. In the model, Shaka leaves its rung below about 1.4 times the pace of play. Fixed players came down to 1.11 to 1.14 fetched over watched, but adapting ones hardly below 1.2. Most of the lost bitrate was their own stepping down, with 94% of ladders still whole.
- **No step of the ladder is much better than another.** From 1080p down, the three steps save 0.30, 0.25 and 0.25 CPU seconds for each Mbit/s. What differs is the title, and whether a rung is saved: that step saves 1.2.
- **Slots never idle while a buffer has room.** So whatever a lower rung frees is fetched, and giving up quality early buys nothing.

## The rules
**One price.** Ladders and steering compare each rung's bits with its cost, and a saved rung costs nothing. The price of a bit follows the catalogue's lowest rungs. So the stand-in, whose 360p costs a quarter of its 1080p, gives up quality as soon as requests queue, and real video only when buffers have given way. Before, the bound on bookings fell once buffers were under 24 s, and viewers got the lite rung while the slots were 80% busy on average.

**Deadlines.** With the emptiest buffer first, viewers with full buffers were squeezed down to 360p so that newcomers could fill theirs. But a full buffer at a high rung is the cheapest quality that there is, and a viewer at 360p has nothing to lose by waiting.

**Long waits.** That left 5 to 12% of some evenings' requests waiting for over 4 s, after which Apple's player is reported to give up. Making them pressing after 2 s left none, for up to 3% of the viewers.

**One slot.** A 360p segment of a 1080p master took 1.51 to 1.56 slot seconds on one slot, and 1.75 to 1.84 on two, in three runs on a busy machine.

## What lost
| idea | result |
|---|---|
| Two segments of lookahead, to ride out bursts | 2 to 6 points of bitrate lost |
| No lookahead behind a request that waits | 2% more fixed viewers, and no more adapting ones. Not worth a rule. |
| The same short deadline for everybody | no gain, and fixed players stalled for 0.25 to 0.55% |
| Lowering the price when players are seen to step down | no better than the queue's own saturation, and needs tickets |
| A cliff in the price with no hysteresis | viewers flapped, and a tenth more segments were made |
| Counting what steering could save as room for newcomers | no gain |
| Pausing a player by holding a steered playlist, which it does not time | Not built. A seek would wait for it too. |
| Steering up, so that a player can't step down | Not built. It could then not protect itself from a slow line. |

## Floods
A viewer who waits for its first segment now counts as an empty buffer, and one who has stood in line is judged again before it goes in. A tenfold flood of 8 slots went from 0.89% of stalls to none, and one of 24 slots at real prices from 1.7% to under 0.1%. Fewer are refused as well:

| refused, in % | no tickets, before | after | unsteered, before | after |
|---|---|---|---|---|
| 30 viewers flood 3 slots | 67 | 55 | 62 | 49 |
| 650 fixed players come to 80 slots | 8.1 | 3.4 | 6.7 | 0 |

It has a price. Unsteered players that adapt get short ladders sooner, and on that last evening 55% of their bitrate where they had 57%.

Counting every start as empty until it plays on was a little better in floods. It would give short ladders to a tool that only times one start after another.

Nodes of one slot still fail some first segments in a flood. A margin of 60% on their price changed nothing.

## The loss of one host of three
Players that neither adapt nor obey stall for about 1% of a run in which a full cluster loses a third of its slots. Bookings of 100% become 150%, and with sessions of five minutes that takes over 30 s of everybody's buffer to work off. Booking only 77% while viewers are being refused brought the stalls to 0.13%. But it would turn about a quarter more of a full cluster's viewers away, on every evening without a loss, so it was not kept.

## The source rung
It got 5 to 8% of the play time, and half went to the lite rung. There were two causes.

- A title had one learnt factor for all its rungs. A copy takes several times its tiny list price, so every encode then looked as much dearer.
- A copy waited in the queue behind encodes. Its player took that for a slow line, and stepped down to an encode.

In the model, 55 viewers first met 10 to 24% of refusals. Adapting players now reach about 89 at the floors, and play the source for 30% of the time, where 40% have the screen for it. Admission still prices a ladder as if nobody took the source. That lasts only until the viewer's first request.
