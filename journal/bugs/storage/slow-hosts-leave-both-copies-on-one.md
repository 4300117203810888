# Slow hosts leave both copies on one

**Found by** a test under load, by a model: 26 segments, and later 2, had both copies on one host while others were up. The cause was found by reading.

**Cause.** A save for a viewer waits 2 s for another host, and not at all for nodes that refuse. It then takes a second node of the same host. That keeps P1, and breaks the manual's "on different hosts while two hosts are live".

**Not fixed.** A host that is merely slow looks like one that has just died, and the viewer gets nothing until the segment is saved. To wait longer would give up P3 and P5 for it. Prewarm does wait.

**Repair mends it** at the next survey, though no node comes or goes: `TestCopiesOnOneHostSpreadThoughNoNodeComesOrGoes`. Surveys are 30 s apart, and a minute for every 3,600 copies on a larger disk.

**Now sooner.** A holder remembers up to 4,096 copies that it stored for viewers, looks up each one's record within half a second, and moves it if the other is on the same host. It tries again at least every 7.5 s, plus the time that a try takes (`TestAViewersCopiesOnOneHostSpreadWithoutASurvey`). That costs a lookup or two for each copy. To watch every record of the ledger instead would have cost every node a lookup for each save.

**Test.** `TestAViewersCopiesShareNoHostWhileAnotherIsLiveButTakesNone` is expected to fail.
