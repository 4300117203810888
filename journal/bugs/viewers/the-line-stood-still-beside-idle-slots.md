# A burst of new viewers was turned away while slots were idle

**Found by** CI, in which `TestBurstOf120ColdStarts` failed about one run in seven.

**How it showed.** The more viewers were given 1080p before the line formed, the less work was let in. A trace showed 24 of 35 slots in use for a second, with 107 viewers waiting.

**Cause.** The line went by the work of the starts in hand, spread over all slots. Thirteen starts in 1080p are 26 s of work, which looks like a backlog, but take only 26 slots. Also, a viewer for whom no rung fitted behind that backlog kept the whole ladder, and so fitted nowhere.

**Fix.** A viewer who can wait goes in when a slot is idle and its first segment would be made in time on it, in the longest ladder for which that holds.

**Test.** `TestTheLineMovesWhileSlotsAreIdle`.

**Cost.** None measured.

The test of the burst asks for about 87% of what the slots can do in 2.5 s. On three cores that are shared with other work it still fails, since a viewer's round trips then take 200 to 450 ms each.
