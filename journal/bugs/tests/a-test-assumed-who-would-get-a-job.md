# A test assumed which nodes would get a job

- **Found by:** CI, in `TestFileThatOneNodeCanReadBlamesItsTitle`.
- **How it showed:** The status never named the title that only one node could read. With four copies of the test on four cores, 3 runs of 24 failed so.
- **Cause:** The test was wrong. In those runs the scheduler gave the viewer's start, and the run that follows it, to the one node that had the file. No log had a failed read, so wick had nothing to report.
- **Fix:** The test still plays that title, and requires the report whenever a node has failed to read it. It then starts eight viewers of a second such title at once, which the reader's four slots can't take, and requires the report for that one always.
- **Test:** the same one.
