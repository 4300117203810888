# A new coordinator turned a viewer away for disks that had recovered

`TestCommitsRecoverAfterEveryTimeout` freezes every disk for 35 s. In one run of five, a viewer was turned away for want of room 130 ms after the last disk said that it took copies again.

**Cause, by the logs and the code.** The new coordinator's first reports still said that the disks were stalled. An origin that sees full disks in its own view lets the viewer wait, because that view may trail the recovery. But this origin's view was older and showed room, so it asked the coordinator, and passed on that refusal at once. The refusal came 60 ms after the request.

**Fix.** A verdict of no room now starts the same wait as a view of no room. The viewer is judged afresh at each tick that shows room, and is refused only when its usual patience has run out. `TestACoordinatorsWordOfFullDisksTurnsAViewerAwayOnlyIfItLasts` covers both ends.

The first guess was that the read lease had held the viewer until its patience was spent. The request's own times ruled that out.
