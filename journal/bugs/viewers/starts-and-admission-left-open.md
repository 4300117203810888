# Late starts and stalls that are left open

**Found by** independent tests, and a check of the manual against the promises, by models. The packet loss, the 200 nodes and the flood ran again as real processes, on 5 cores of a busy machine. The other figures are from their tests. The README's known issues name the tests.

| bug | how it shows now | why it stays |
|---|---|---|
| The player is ffmpeg, and a start's own encode takes over 3 s. | It is late, and not refused. | ffmpeg skips a segment that gets 503, so a late opening would become a missing one. See [the fix for other players](a-slow-encode-made-a-start-late.md). |
| One of five nodes loses a quarter of its packets. | It was ready for 17 of 40 pairs of starts. Of those, 5 warm ones were late, and 14 cold ones got 503, 4 of them late. | Nothing bounds the fetch of a saved segment, and a stricter `/readyz` would take every node out in an election. No fix was tried. A refusal at 2.5 s would still miss a warm start's 1 s, and one at 1 s would hit starts that a new encode saves. |
| 200 nodes run on 5 cores. | They were not ready in 150 s. | The machine is too small. A start whose node did not run at its deadline is [refused once it does](a-start-that-missed-its-deadline-was-held.md). |
| A CDN holds the openings. | 60 viewers get the whole ladder on slots for 24. | For a minute they send what a crawler of playlists does. Holding slots for them would let such a crawler shut the door. |
| Real video floods 3 slots. | Those who were watching stalled for 21 of 351 s. | A small cluster is allowed a backlog of 8 s over the root of its slots, so that chance shortens no ladder. On 3 slots that is 4.6 s. |
| A crawler fetches cold segments. | In the model, 16 of 47 viewers on 12 slots get a short ladder. | Its requests look like seeks, which must rank before lookahead. |
| A viewer scrubs behind the shipped cache. | In two runs no watcher stalled, where all 20 had. Of 30 new viewers, 5 got a short ladder and 1 was turned away. | nginx hides its hang-ups, so it counts as a crawler. |
| The disks are full. | Viewers who are watching [wait for 30 s](full-disks-refused-viewers-who-were-watching.md), and then get 503. | A 200 means that a segment is saved, and nothing can be. |

## Not reproduced
- **A warm start of 1.6 s just after a power cut.** In six cuts of three nodes, 72 starts as soon as a node was ready took at most 76 ms.
- **One of twelve viewers of real titles got 503 on a segment.** In three rounds of twelve, on 6 slots, 3 were turned away at the door and all 396 requests for segments were served.
