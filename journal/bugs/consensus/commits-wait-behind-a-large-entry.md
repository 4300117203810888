# Commits wait behind a large entry

- **Found by:** a run of 200 nodes, before imports went in steps.
- **How it shows:** In simulation, with 200 nodes on eight hosts and a gigabit for each node, a small commit waits 0.3 s behind an entry of 1 MB, 0.6 s behind 2 MB, 1.6 s behind 4 MB and 3.8 s behind 8 MB. It was not tried again on real processes. A step of 2,000 stand-ins takes under 0.1 MB, but each real title has a plan of its own.
- **Cause:** The log commits in order, and a majority must have the whole entry.
- **Not fixed:** Smaller steps would end it, but an import of up to 2,000 titles would no longer be all or nothing. Both need an import that is staged in small entries and takes effect in one.
- **Test:** `TestASmallCommitDoesNotWaitBehindALargeEntry` is expected to fail.
