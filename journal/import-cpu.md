# The CPU of an import

## The problem
The goal for a ten-minute title is 10 core-seconds. One of 1080p30 H.264 at 10 Mbit/s, with keyframes 10 s apart, took 22.4 to 22.6 on a quiet machine. In a profile, 60% was decoding and only 17% x264.

## What changed
A sample is now the nearest to a keyframe of the first eight parts that would do. A glimpse ends after 6 pictures, in place of 16, if it is plainly progressive. The two were not timed apart. With [the lite rung's test](lite-rung.md#recipe-6) added, and [a quicker x264](quick-x264.md), the title takes 19.6 to 19.9. **The goal is missed.**

## Where the rest goes
These are core-seconds in single runs, on a quicker but busy machine.

| threads for | **4 slots** | 2 | 1 |
|---|---|---|---|
| reading it all, and decoding its audio | 1.8 | 1.8 | 1.6 |
| the opening and eleven glimpses | 3.5 | 3.1 | 3.0 |
| the search for unmarked interlacing | 3.4 | 3.2 | 3.2 |
| three samples in four rungs | 8.0 | 7.5 | 7.3 |
| the lite rung's test | 0.4 | 0.4 | 0.4 |
| wall seconds in all | 9.3 | 10.7 | 14.5 |

Fewer threads save 9% at most, and make a user wait. To reach 10, an import would have to give up the search and one of its three samples. Both guard against wrong pictures or bitrates, so they stay.
