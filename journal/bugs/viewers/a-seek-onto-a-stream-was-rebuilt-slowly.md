# A saved segment with no holder in reach took 1.3 s

**Found by** CI, in `TestClusterThroughKillsPausesAndLostFolders`.

**How it showed.** A start took 1.337 s against a limit of 1 s. Its encode ran on one slot a part, in an idle cluster.

**Cause.** By the timings, the origin took the start for a viewer who played on. Such a rebuild got the fewest slots that keep up.

**Fix.** A rebuild that a viewer waits for may use slots that are spare.

**Test.** `TestARebuildThatSeemsToContinueUsesSpareSlots`.

**Cost.** None measured.
