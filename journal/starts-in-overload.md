# Keeping starts in time when the cluster is overloaded

P3 broke in five ways that had nothing to do with the speed of an encode. All runs here are emulated.

## A burst: forecast, or wait and see

Admission let a whole burst in at once, on a forecast that all its encodes would end in 2.5 s. `TestBurstOf120ColdStarts` failed about one run in seven. Three at a time on a busy machine, 4 of 24 runs were late, by up to 0.8 s. I expected slots that idle between jobs, and the traces showed almost none. The forecast left out the viewers' own way: it took up to 0.8 s until they asked for a segment, while the slots waited. And reservations lapsed after 0.4 s, so a second lot was let in behind the slow ones, up to 110 s of work for 35 slots.

A lower limit can't cure that, since the test also wants every slot used for 2 of the 3 s. So the forecast became short instead. A viewer of a title with nothing saved waits in line at `master.m3u8`, and goes in when the starts before it would keep the slots busy for well under a second. One whose time runs out there is refused, which is still possible. Whatever the forecast leaves out, such as rescued viewers, a wrong price or a slow coordinator, then shows as a line that moves more slowly. The viewers' way is measured, and counted twice, since the way to the coordinator can't be seen.

| 6,857 starts at once, on 200 nodes at 80% load | played in time | late | slowest | other viewers late |
|---|---|---|---|---|
| forecast, at bfa8204 | 1,855 | 848 | 5.2 s | 5, up to 3.4 s |
| line, from 6e23c2a; two runs | 2,326 and 1,667 | none | 2.8 s | none |

The coordinator's goroutine was a third busy in the first row, so it was not the limit at that load.

- **My first version ranked a start by when its viewer came.** Those from the line then went before starts that were already running, and a 1080p start was suspended for 2 s. The rank is now the order of admission, and only the width goes by the time that is left.
- **The test's own client was a part of the slow way.** It parsed 120 playlists of 1,350 entries under the race detector. It now reads only the first entry.
- **A viewer of a title that is partly saved can't wait in line,** since its start may be warm and have only 1 s. It is still judged by the long forecast.
- **A saved opening counted as a free start,** and prewarm saves them all. Yet a third of viewers resume. When 200 did so at once on 35 slots, all were let in, and the last waited 15 s. Such a viewer now reserves a cold segment until it asks for its first, unless its title is nearly all saved or shared with a crowd. Then 74 played, within 2.8 s. With a third resuming, all 200 played, within 2.1 s.

## Half of the nodes lost

Requests name no viewer, so one who moves from a dead node looks like a seek, and so does one who steps down. Thousands did so at once, all ranked as starts, and true starts waited 4 s behind them. They can be told apart well enough: such a viewer has just played the segment before, so that one is saved, or is being streamed in another rung. These requests now get half of the time that unadmitted starts may fill. Lost segments were also made again on 16 slots each, which wastes over half of the slot time, so a flood of them now runs narrow. On 40 nodes, 17 late starts became none (96893ea).

A true seek that lands at the very end of a saved stretch in those seconds is still taken for a viewer who moved. Only a player that sends CMCD rules that out.

## The seek that took 3.7 s

It came back with the same seed, always at the same segment. I took it for a seek that landed behind a viewer who had left, and had followers forgotten after 5 s. It came back. A trace showed one viewer who asked every 4.00 s, and then after 3.43 s: it had sought to its own next segment, as one seek in 1,350 does. A request that breaks the pace of a full buffer now counts as a start.

## Repair in step

After two machines of eight were lost, commits stood still for 3 s, every 40 s. Each node rested between its batches of moves so that repair would take a bounded share of the log, but 150 nodes began together and stayed in step. Random rests were not enough, and made 38 starts late where there had been 9: the last batch of a round skipped its rest, and 150 batches of 512 were too much in any order for 25 nodes on 8 cores. With that rest kept, and at most 16,384 moves in one turn of all nodes, no start was late.

## The coordinator falls behind

All of the above was found with 6,000 viewers or on 40 nodes. The one run with 25,000 viewers and faults broke far worse. At that peak the coordinator's goroutine has little time to spare, and a third of its work is reading the ledger. Importing one title, which makes the coordinator read the whole catalogue twice, was followed by 3 s of lag. Its pause cost 15 s. After the burst it did not recover for two minutes, until a third of the viewers had left: 862 starts were late, and watching viewers got 170,000 refusals.

I have no profile from those minutes. As I read it, origins take a lag of 1.5 s for an outage and refuse their viewers. Those come back at other nodes, where they look like starts, and every waiting start was restated eight times a second. With 10,000 of them that is 80,000 asks a second, where the peak brings a few thousand.

To reproduce it, I ran `long-evening --scale 0.2 --viewers 2800` with a rise of 140 s, and made the goroutine sleep so that each step took several times as long. Each cell is one run, and counts the other viewers' breaches of P3 and then of P5. Each row adds to the one before.

| | 7 times as slow | 9 times | 11 times |
|---|---|---|---|
| as it was | 44 and 4,466 | 47 and 4,063 | 62 and 4,378 |
| an origin with many waits restates them less often | 1 and none | | 57 and 4,297 |
| a coordinator that is behind only renews a restated request (kept) | none | | 55 and 3,897 |
| it also holds new cold viewers, and reads nothing for lookahead (f5f9a52) | none, but 431 of the burst were late | 81 and 3,646 | 61 and 3,275 |

So the collapse comes later, and is not cured. I don't know which column the fleet is in. About 45 viewers were also refused at the pause in nearly every run, which I did not trace. The catalogue is now read more slowly for its encoders, which is a guess and unmeasured.

`wick check` also reported P1 17 times in that run: one machine had seen a premiere's first segment when a node told another that it was unsaved. The eight reports that I read lay within 35 ms for each segment, and no machine's own record that I looked at had one, so I take it for the machines' clocks. The check now [measures their offsets](clocks-of-shards.md).

The cause remains: one goroutine does work for every segment of every viewer. [The inbox](inbox.md) cured it, and [fewer rules](fewer-rules.md) replaced most of those above.

## Machines

Eight machines had carried the evening once. Eight others reached 96% of their CPU at 20,000 viewers in a later run, and I stopped that run. Viewers were being refused by then, and the slowest start that I saw took 1.9 s. The final run had 14 machines.
