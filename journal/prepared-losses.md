# Prepared ladders in a great loss

## The problem
With no archive, the loss of half of the nodes takes both copies of a quarter of the segments. A prepared segment costs seven times a quick one, so each of its viewers then cost 1.75 times a wholly cold viewer. In the simulation they stalled for 35 to 51% of the next three minutes, and 99% of newcomers were refused. Without preparing, the stalls were under 0.5%.

## The options
A segment's URL is cacheable, and a player that obeys no steering asks for nothing else. About 70% of viewing is on such players. So a viewer of a prepared ladder must get those very bytes.

| option | verdict |
|---|---|
| Steer viewers to a pathway of quick rungs | Of the players that were tried, only hls.js changes its playlists for one. Not built. |
| List the quick rungs as failover variants | A player fails over only after an error, which no watcher may get, and it may also choose them unasked. Not built. |
| Redirect a lost segment to a quick one with its own parameter sets | One URL would then lead to two contents, and AV1 has no quick form. Not built. |
| Prepare only with an archive | It is safe, but no cluster of five nodes or more would gain anything without one. Not built. |
| **More copies** | No player can tell, and the ledger already took any number of holders. It costs disk. |

## The runs
These are simulated, one run each: 40 slots, 800 titles of 90 minutes, no archive, and half of the players steered. The figures are for the three minutes after the loss of half of the nodes. Each copy is lost with that chance, as in a cluster of 200. A cell has the stalls, and the newcomers who were refused. Each row adds to the one above.

| viewers, idle hours | 80, 12 | 160, 12 | 160, 168 | 325, 168 | 650, 168 |
|---|---|---|---|---|---|
| nothing is prepared | 0, 0 | 0, 22% | 0, 2% | 0.04%, 66% | 5.6%, 96% |
| two copies | | 35%, 99% | | | |
| five copies | 0, 16% | 0, 67% | | 4.3%, 68% | 16%, 54% |
| prepare only when ready for the loss | 0, 12% | 0, 22% | 0, 61% | 1.4%, 87% | 16%, 86% |
| the model's origins order ahead, as real ones did | 0.04%, 23% | | 3.7%, 53% | 17%, 57% | 11%, 52% |
| book such an order as one slot | 0.05%, 7% | | 3.5%, 39% | 16%, 57% | 11%, 51% |
| order only as far ahead as an encode takes | 0, 5% | | 0.2%, 34% | 17%, 62% | 14%, 52% |
| six copies | 0, 0 | | 0, 16% | 0.1%, 56% | 14%, 41% |
| seven copies | 0, 0 | | 0, 3% | 0.01%, 44% | 13%, 42% |
| **admission learns of losses from quick segments alone** | 0, 0 | 0, 22% | 0, 7% | 0, 50% | 2.5%, 89% |
| the price is eight, as the finished encoder has it | 0, 0 | 0, 22% | 0, 7% | 0, 52% | 6.5%, 95% |
| the share of viewing that was then prepared | 50% | 0 | 55% | 63% | 69% |

The fourth row also counted a lost prepared segment as seven in admission, which I then dropped. In the end two figures are worse than without preparing: one evening refused 7% against 2%, and the one that is far past its slots stalled for 6.5% against 5.6%, at 62% of the wanted bitrate against 39%. With five copies, the loss of a quarter already stalled and refused nobody.

On five real nodes, hls.js, Shaka and dash.js each played a prepared ladder in Chromium, with a seek and two switches, and two nodes were killed after the first segments. Those had the first two copies of a sixth of the ladder. Each player kept its ladder and reached the end with no gap, and the ladder stayed on offer. Under hls.js, 0.7 s of slot time went to an encode for playback, and under the others none.

## What I got wrong
**Five copies should have been enough,** since 7 × 1/32 is under 1/4. The commit "Give a prepared segment a copy for each doubling of its price" has that. But viewers of the quick ladder meet a loss in every fourth request, so they are steered down or step down, and then cost a quarter as much. A prepared viewer meets one in thirty, and keeps its rung. Two more copies make up for that.

**I blamed the newcomers' cold quick rungs.** Making the quick ladder whole beside each prepared one changed no figure, since popular titles had theirs already. Nor did it help to go on offering a ladder that had lost a few segments: 78% were refused against 72%. The cause was the other titles, which prewarm had left for the ladders. So the planner now counts the quick segments that the loss would take, when it asks whether the cluster is ready. The evening of 160 viewers after 12 hours then prepares nothing, where it had prepared half of its viewing.

**Ordering ahead did harm.** The model had left it out. An origin ordered up to a minute ahead in every rung that a player touched, and those encodes held slots for up to 14 s each. Each was also booked at its whole price again in every 4 s that it was open.

**Admission saw too few losses.** Origins estimate the lost share from the requests that they serve, and prepared hits diluted it. But after a great loss newcomers get the quick ladder.

## What it costs
A cluster of 13 nodes or more with no archive keeps seven copies of slow H.264, which is 2.5 times the disk of the quick ladder's two. From 15 nodes, AV1 has eight. A smaller cluster keeps one more than its largest minority, so one of three or four nodes keeps two, and no loss that it outlives takes a prepared segment. An archive needs no extra copies.

Repair adds the extra copies a few seconds after each save, so a worker needs to know nothing of the archive. It removes none when an archive is added later, but a crowded disk evicts them.
