# Tickets, bookings and steering

## The problem
No request named its viewer. Admission judged by the backlog, and the queue gave every request a deadline of 2 s. So a flood was let in before its need showed, a CDN hid viewers, and a player with minutes of buffer ranked beside one that was about to stall. Seven viewers of real video on three slots stalled for a third of their time.

## Carrying a name
| option | for | against |
|---|---|---|
| `EXT-X-DEFINE` with `IMPORT` | Media playlists stay cacheable. | ffmpeg and simple clients carry no ticket. |
| **The ticket written into each media playlist** | Every client that follows playlists carries it. | A CDN shares no media playlist, and the origin compresses one for each viewer and rung. That cost was not measured. |

The viewer's playlist needs a path of its own. A cache ignores queries, so one shared copy at the old path would take everybody's tickets away.

Behind a balancer only the coordinator sees all of a viewer's requests, so its inbox follows the playheads. Origins run the same function, and their estimates restore the table after an election.

## Results in simulation
Cells are stalls / viewers refused / share of the wanted bitrate, in %, from `test/evening`. Players keep to their rungs. "Steered" ones also obey their caps. The slots were 99 to 100% busy in the second half of every run. These are the scenarios on which the constants were tuned.

| scenario (seeds) | before | no tickets | tickets | steered |
|---|---|---|---|---|
| 30 viewers flood 3 slots (6) | 11.6 / 49 / 26 | 0.09 / 67 / 24 | 0.01 / 62 / 25 | 0.03 / 42 / 19 |
| 240 flood 8 slots, a quarter with deep buffers (4) | 2.8 / 82 / 8 | 1.2 / 83 / 8 | 0.80 / 82 / 8 | 0.43 / 78 / 6 |
| 1,500 flood 80 slots (1) | 0.06 / 70 / 13 | 0 / 75 / 14 | 0 / 73 / 14 | 0.002 / 59 / 12 |
| 65 on 16 slots, a quarter deep (4) | 0.01 / 4.9 / 48 | 0 / 4.2 / 53 | 0 / 2.3 / 58 | 0 / 0 / 57 |
| 85 on 16 slots, a quarter deep (4) | 0.02 / 16 / 42 | 0.001 / 17 / 48 | 0 / 19 / 52 | 0 / 0.4 / 48 |
| a CDN holds the openings (1) | 42 / 42 / 62 | 32 / 42 / 44 | 0.02 / 60 / 24 | 0 / 46 / 21 |
| four crawlers on 12 slots (1) | 3.9 / 0 / 79 | 0 / 0 / 100 | 0 / 0 / 96 | 0 / 0 / 96 |
| 2 of 5 nodes lost (1) | 0.26 / 10 / 84 | 0.13 / 27 / 84 | 0 / 13 / 83 | 0 / 0.5 / 77 |
| 1 of 3 lost, at three times the load (3) | 1.3 / 47 / 25 | 0.33 / 55 / 25 | 1.4 / 52 / 26 | 0.08 / 31 / 21 |

So the bound on bookings removes most stalls by itself. Tickets add the CDN's case and some bitrate. Steering removes refusals. Without steering, more viewers are refused than before in most rows.

## How much may be booked
| rule | stalls with tickets: 3 slots, 8 slots, 80 slots |
|---|---|
| 115%, falling to 85% as requests lag | 1.5, 3.8, 1.4 |
| 115%, falling to 85% with the buffers | 0.05, 0.28, not run |
| 120%, falling to 60% with the buffers, while no slot idles | 0.005, 0.09, 0 |
| **the same, but a viewer's buffer counts only once it plays on** | 0.01, 0.80, 0 |

I first took ample buffers for granted until requests lagged. In a flood nobody has any, so the right to overbook must be earned. The third rule stalls least, but on real processes a burst of 120 viewers who each fetched one segment let only 89 in, and kept ladders short after it had passed. The last lets 118 to 120 in. Ending the booking of a viewer who does not play on within a second might give both, and was not tried.

## Wrong guesses
- **Ranking by buffer makes waits long.** On a full cluster nearly every request waits about 4 s, by design. A seek that lands on the very next segment then looks like playing on, and is late. So a hang-up makes the next request a start. The simulator reports every hang-up in mid-reply, but a real origin misses one whose bytes all fitted into the socket.
- Those long waits were restated every second, which overloaded a slow coordinator. A viewer who has time is now restated half as often.
- A new coordinator first added its predecessor's total to what it had heard, and refused viewers. It now takes the greater.
- A pause of 2 s took a node's slots out of the sums, and four viewers were refused. A node that has just gone silent now costs only quality.

## Steering real players
`PER-VARIANT-URIS` must be absolute for hls.js, and an origin does not know its public URL. A clone with `PARAMS` needs none, since the viewer's own playlist can list another rung.

- Shaka ignores a steering tag without `PATHWAY-ID`, and stops polling at a relative `RELOAD-URI`. Under real load it stepped down by itself, which hid both faults. The test's crowd now books slots and uses none.
- dash.js reports an error at a relative steering URL, so DASH is not steered.

In Chromium, one run each, with no stall: hls.js went down in 4.9 s and came back 11.8 s after the crowd left, and Shaka in 7.0 and 16.3 s. Six seconds of the way back are the crowd's bookings lapsing.

## Real video
One run, on a machine with a load average of 80: 30 viewers of 1080p masters on three nodes of one slot. Those let in stalled for 1.1% of their time, and the slots were 99% busy. Some of the first burst took 3.4 s to start or were refused their first segment, and the longest wait was 10.4 s. It needs repeating on a quiet machine.

## Ranking requests without a ticket last
`--ticketless-last` treats them like a `HEAD`: no booking, no lookahead, and a deadline after all viewers'. It is off, since a client that drops its ticket would stall on a busy cluster. Without it, four crawlers on 12 simulated slots cost viewers 0.001% of stalls and no ladder, so few should need it. Its own gain was not measured.

[Later changes](buffers-before-quality.md) replaced the bound on bookings and the ranking by buffer.
