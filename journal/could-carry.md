# How many viewers a cluster could carry

## The problem
An operator who had let prewarm run for a day could not tell whether that was enough for the evening. Status gave only the load of those who were watching.

## Options
| option | why not |
|---|---|
| Scale the present audience up by its share of the slots | It says nothing on an idle cluster, which is when the question is asked. It also ignores that a larger audience shares more encodes. |
| Run `wick estimate`'s drawn viewers against the ledger | That takes seconds of CPU for each answer. |
| Use the planner's own progress through each title | It stands still while prewarm is off, and starts from nothing at each election. |
| **Read 64 titles, drawn by demand, and solve for the audience** | Chosen. Each unsaved segment counts with the chance that nobody has asked for it yet. |

## How good it is
These are single runs of `test/evening` at a twentieth of the fleet, with 25,000 viewers' worth of audience, at commit 159e7b4a. The real prices were 1.4, 1.55, 1.9 and 2.6 s, with 0.75 for `lite`.

| cluster | said: whole ladder | said: none refused | what 25,000 got |
|---|---|---|---|
| 200 nodes, the stand-in, empty | 7,500 | 35,000 | Nobody was refused. The slots were full at about 10,000. |
| 220 nodes, real prices, empty | 5,000 | 21,000 | Ladders shortened from about 5,500, and refusals began between 17,000 and 21,000. |
| 200 nodes, real prices, twelve idle hours | 21,000 | 103,000 | All got the whole ladder, and the slots were 97% busy. |

So the first figure is 10 to 25% low, which is its margin of 15%. Nothing was tuned on these runs. It goes by list prices, and does not use what the queue has learnt of single titles.

## `wick_slots_wanted`
It overshot after a shortage, because it remembered short ladders for five minutes. It now also forgets them as fast as the bookings show that their viewers have left.

200 viewers with sessions of a minute came to 24 slots, and 110 more slots joined after 100 s. By the price list they need 81. From then on the gauge read 78 to 99 before the change, and 72 to 85 after it, in one run each.

## Against real runs
Before the emulated first evening, status said 7,600 viewers with the whole ladder. Ladders were first shortened between 8,400 and 10,900. On 128 cores of real video with 600 short titles it said 1,100, where about 80 kept the floors of quality. Two things explain that.

- **Those viewers came in 45 s.** Given 20 minutes, the model carries 400 on that catalogue with the whole ladder, at the prices that `wick estimate` measured there. So the line now names its 20 minutes.
- **The prices were too low.** Given the measured ones, the same calculation says 271. Status took those in the titles' plans, which are for a reference core. The queue now averages how long its last encodes of video took over those prices, and status divides the slots by that. A unit test checks this, and the run on 128 cores was not repeated. A new coordinator goes by the plans until its first encode of video.
